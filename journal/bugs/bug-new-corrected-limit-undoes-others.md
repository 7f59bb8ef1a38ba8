# A corrected limit undid other limits, or failed after a tick

**Found by** independent model-run testing of the operator's commands.

**How it showed.** A file that differed from the completed one only in book 1's limit also set book 2's back from 2,000 to 50,000, undoing a
`SET_LIMIT`. After one tick, the same import was refused, and left its name incomplete.

**Cause.** [The earlier fix](bug-new-corrected-limit-not-loaded.md) had one digest for all limits, so it corrected each that differed from the
cluster's. The day's ticks and fills still counted as obstacles.

**Fix.** A book's [claim](bug-031-overlapping-imports.md) records the limit that its name last loaded, and only a limit that differs from that
is set. If anything else differs, the import loads only limits. That completes the name only if no other positions have begun to load under it
since its completion; otherwise it could complete a mix of two files.

**Other options.** Deriving the changed books from the digest is a subset sum, and fails if both the file and `SET_LIMIT` changed one book.

**Cost.** For a name that an earlier release completed, or that was last imported over 7 days ago, the correction is refused. The message gives
the alternative: a file with only those limits, under another name.

**Test.** `RepeatedImportTest.correctedLimitKeepsLimitOfOtherBook`, `correctedLimitCompletesNameAndKeepsFill`,
`correctedLimitDoesNotCompleteNameOverPositionsOfOtherFile`.
