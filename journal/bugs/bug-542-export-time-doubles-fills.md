# Bug 542: the import of an export doubled the fills of its first moments

**Found by.** Independent, model-run testing, which followed the manual's "If only an export is left".

**Symptom.** An export during trading was imported as of its printed time. The venue's statement then booked 225 for 220 and 303 for 295, and the books traded.

**Cause.** The export prints its start, and reads each book later. An execution in between was in the file and after the cutoff. Without `--as-of`, the cutoff was the file's modification, and such executions were dropped instead.

**Fix.** `FILE.marks.json` has the export's start and end. An execution between the cutoff and that end is added and halts its book, whether it is logged already or arrives later. This is the rule that a file without `--as-of` already had.
Without `--as-of`, the cutoff is the export's start. That start now precedes the command's join, so that an execution in transit falls inside the interval.

A time for each book would halt fewer books. But it is the time of the booking, and a statement has the venue's, so an interval would remain. Nearly every book that trades also has open orders, which halt it in such an import anyway.

**Test.** `ExportStateTest.executionDuringExportHaltsImportedBook` and `overwriteHaltsBookWhoseExportMayIncludeLoggedExecution`. The tester's script required the status `APPLIED` of each statement; it passes with `HALTED` allowed.
