# `--overwrite` could not load a corrected limit

**Found by** independent model-run testing of the fixes of the import.

**How it showed.** A file that differed from the completed one only in a limit was refused, and the name stayed complete with
9,000,000 instead of 9,000.

**Cause.** The fix of [bug 30](bug-030-overwrite-after-refused-import.md) identified a file by its positions alone, and turned off
the whole overwrite. That cost had been accepted, wrongly: it leaves a wrong limit in force.

**Fix.** A completion also records a digest of the limits. Other limits make the name incomplete, and `--overwrite` sets them.
Quantities and marks stay protected.

**Cost.** One more component in the import's row.

**Test.** `RepeatedImportTest.overwriteLoadsCorrectedLimitUnderCompletedName`.
