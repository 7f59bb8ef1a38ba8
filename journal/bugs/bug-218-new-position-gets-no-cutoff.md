# Bug 218: a plain import gave a new position no cutoff

**Found by.** Independent, model-run testing.

**Symptom.** A second file added -900 to an imported book. The first statement made it -1,800, and a buy of 27,000 passed a limit of 10,000.

**Cause.** A new quantity got its own cutoff only in a book with trades and a source, or one that was suspended. Otherwise it inherited the first file's.

**Fix.** Each new or corrected quantity gets its own cutoff, unless the book's is that of the same load. That covers a traded book without a source, a gateway whose lease
has not expired yet, `LOAD_POSITIONS` and `CORRECT_QUANTITY`. A new book is suspended until its file is loaded, so a newer file can tell an interrupted import from a complete one. See [the decision](../decisions/cutoff-of-a-position.md).

**Cost.** One row for each position that a later file adds, and one more update for each new book.

**Test.** `ImportCutoffTest`; `PositionCutoffTest.plainImportGivesNewPositionItsOwnCutoff`, `interruptedPlainImportSuspendsNewBookUntilNewerFileGivesItsCutoff`.
