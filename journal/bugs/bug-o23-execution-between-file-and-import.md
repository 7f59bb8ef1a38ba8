# O23: an execution between a file's production and its plain import was ignored

**Found by.** The manual and the journal admitted it; independent, model-run testing listed it as a wrong answer.

**Symptom.** The position lacked it, in a reconciled book.

**Cause.** The cutoff was the import's start.

**Fix.** The cutoff is the file's last modification. An execution between that and the import is added, and halts the book. See [the decision](../decisions/cutoff-of-a-position.md).

No fix exists for an execution before the last modification that the file lacks. Take a file with 100, copied at 06:00, and a trade of 30 at 05:00. If the back office closed at 17:00, 130 is right;
if at 05:30, 100 is. The file and the venue's reports are the same in both histories, and the second is every correct use, so only `--as-of` tells them apart.

A date in the file, such as `As of Date`, was considered too. It has no time and no zone, and may be the day for which the file is meant. Halting for each execution that could follow it would stop most plain imports.

**Cost.** A file whose modification time is too early halts the books that traded since.

**Test.** `PositionCutoffTest.executionAfterLastModificationOfFileIsBookedAndHaltsBook`. `addsTradeBetweenProductionOfFileAndItsCopy` is expected to fail.
