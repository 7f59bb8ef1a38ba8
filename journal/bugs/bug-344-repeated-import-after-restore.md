# Bug 344: a plain import that was repeated after a restore dropped the day's fills

**Found by.** Independent, model-run testing.

**Symptom.** A position of 100 was imported after the backup, and 800 were bought. After the restore the import was repeated, as the manual says, and the reconciled book had 100.

**Cause.** The repetition took its own time as the cutoff. The restore had removed the first import's.

**Fix.** While a book's loss is unconfirmed, an import that would give it or a new quantity an assumed cutoff is refused, and asks for `--as-of`. So is `--as-of now` for a file that is older than a minute.

Loading the file with a cutoff of one retention ago, and halting at each execution since, needs no option. It was rejected: it doubles every trade that the file includes, in each book.

**Cost.** One check for each book of a plain import. `LOAD_POSITIONS` is not refused: its caller states that the quantity is current.

**Test.** `BackupCommandTest.importAfterRestoreNeedsCutoffUntilLossIsConfirmed`.
