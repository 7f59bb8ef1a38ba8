# An export's end ignored a venue's clock that was ahead

**Found by** independent, model-run testing of the fix of 542.

**Symptom.** With a venue 30 s ahead, a fill that was booked 3 s before the export had a time after its end. The new cluster's statement booked it again without a halt: -100 for -50.

**Cause.** The end came from the exporting host's clock alone.

**Fix.** After its scan, the export asks each book with a source for the measured lead and its newest trade's time, and moves the end by the largest, at most 60 s. Always adding 60 s would halt each book that trades in that minute, also with exact clocks.

**Without `FILE.marks.json`** the end was the file's modification time. The export now has the column `venue_lead_seconds` if a clock is ahead, and the import adds it. The lead is rounded up to seconds, so that a steady one keeps two exports equal.

| Other option, not built | Why not |
| --- | --- |
| Add 60 s whenever that file is missing | It halts each book that trades in the minute after the export was copied, also with exact clocks. |
| Delay the export until its end, or set its modification time to that | Without `--as-of`, that time is the cutoff, so the trades in between would be dropped. |

**Remains.** An export of 0.4 has no lead, and nothing can recover it. Trades that no source reports measure none. Their times are only in the log of each position, which replicas alone hold:
a scan of those in a processor would stop a large book's partition, and a maximum for each book would add a write to each trade. Neither was built. `exportEndsAfterTradeOfNoSourceWhoseTimeIsAhead` is expected to fail.

**Test.** `ExportStateTest.exportEndsAfterTradeOfVenueWhoseClockIsAhead` and `exportWithoutTimesEndsAfterTradeOfVenueWhoseClockIsAhead`.
