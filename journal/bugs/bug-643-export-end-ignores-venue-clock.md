# An export's end ignored a venue's clock that was ahead

**Found by** independent, model-run testing of the fix of 542.

**Symptom.** With a venue 30 s ahead, a fill that was booked 3 s before the export had a time after its end. The new cluster's statement booked it again without a halt: -100 for -50.

**Cause.** The end came from the exporting host's clock alone.

**Fix.** After its scan, the export asks each book with a source for the measured lead and its newest trade's time, and moves the end by the largest, at most 60 s. Always adding 60 s would halt each book that trades in that minute, also with exact clocks.

**Remains.** Without `FILE.marks.json` the end is the file's modification time, and trades that no source reports measure no lead.

**Test.** `ExportStateTest.exportEndsAfterTradeOfVenueWhoseClockIsAhead`.
