# A backup had an import's completion without its positions

**Found by** independent, model-run testing of release 0.4.

**Symptom.** An import completed while a backup ran. After the restore `awaitCompletion` returned true with the old quantity, and the repeated import loaded nothing.

**Cause.** The completion vouches for rows of other partitions, and could be saved after them.

**Fix.** The backup reads the rows of `risk.imports` before any partition, and saves those in place of the later ones. Saving their partition first was the first draft. It fails when that is also the
firm's partition, whose names must be saved last.

**Cost.** One more export, of one small table.

**Test.** `OnlineBackupTest.savesEarlyRowsInPlaceOfLaterOnes`.
