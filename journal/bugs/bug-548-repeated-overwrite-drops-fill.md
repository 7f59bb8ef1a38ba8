# Bug 548: a repeated `import --overwrite --as-of now` dropped a fill

**Found by.** Independent, model-run testing.

**Symptom.** The import was killed, a working order filled, and the command was repeated as typed. The book held 100 instead of 180, and granted 900 with 200 of headroom.

**Cause.** A repetition kept the first run's time only if that run had confirmed the file, which an overwrite never does. So `now` moved past the fill.

**Fix.** While a name is incomplete, each run "as of now" with the same positions has the time of the first. That also covers a first run that was refused.

**Bug 641, which that fix caused.** I had assumed that the executions between two files with the same positions add up to nothing. Further testing showed that this fails just when an overwrite is needed: the cluster has a wrong execution, which was then kept.
A file that was written after the first run is either a copy or a newer statement. An execution between the two times is now added, and halts its book.

A refused run with other options in between discarded the first time (648). The row now keeps it until a run confirms or completes the file.

**Bug 742, which it also caused.** A refused run fixed `now` for good. An operator who then overwrote a book with a prepared flat file, after a sale of 60, got -60 and exit code 0.
Taking the second run's time would drop a fill that arrives while the operator adds `--overwrite`, and the two histories look the same. So unless the first run has confirmed the file or left a book suspended, an execution between the runs is added, and halts its book.
Such a repetition reads the suspension of each of its books.

**Bug 862 remains of it.** If that second run is interrupted, the third takes the first for the interrupted one, and halts nothing. Halting after every interruption would break the promise that an interrupted import can be repeated after fills.
The second run would have to store its time in the import's row, which was not built. `repeatedOverwriteAsOfNowHaltsForFillSinceRefusedRun` is expected to fail.

**Test.** `ExportStateTest.repeatedOverwriteAsOfNowKeepsFillThatFollowsItsFirstRun` and `overwriteAsOfNowHaltsForFillSinceRefusedRun`. The tester's script of 548 passes on real processes.
