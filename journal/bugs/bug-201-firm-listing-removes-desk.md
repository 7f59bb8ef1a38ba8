# Listing books in the firm removed them from their desk

**Found by** independent, model-run testing of release 0.4.

**Symptom.** `set-limit --firm --add-books EQ-1` printed `Changed firm.` An order of 500,000 then passed the desk's limit of 10,000, and the desk's halt exited with 0 and stopped nothing.
A misspelt `--desk` did the same, and `limits` hid the empty desk.

**Cause.** One operation both added and moved, and overwrote a book's entry without reading it.

**Fix.** Adding only ever adds a constraint: the firm leaves a listed book where it is, and another desk refuses it and names its desk. `moveBooks` and `--move-books` move, and the command prints each move.
A trial of the change precedes every write, so a refusal flags no book and registers no desk name. `limits` lists empty desks, and their `halt` is stored but exits with 1.

**Cost.** A program that moved books with `addBooks` must call `moveBooks`. Adding books takes one more update.

**Test.** `FirmControlsTest.addingBookToFirmLeavesItInItsDesk` and `onlyMoveTakesBookOutOfItsDesk`; `ControlCommandsTest.bookLeavesItsDeskOnlyByMove`.
