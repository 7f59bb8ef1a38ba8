# A restored book without a limit traded without `--confirm-loss`

**Found by** independent, model-run testing of release 0.4.

**Symptom.** The operator repeated a book's first limit after a restore. The book granted 6,000 on the backup's exposure of 4,000, which was really 9,000.

**Cause.** A book's first limit confirmed the loss, on the assumption that the book was new.

**Fix.** That of [O20](bug-o20-lost-book-counts-as-new.md): a first limit confirms nothing until the operator has confirmed the loss. Testing for earlier rows, as suggested, would have fixed only this case.

**Cost.** See O20.

**Test.** `FirmControlsTest.firstLimitConfirmsNoLoss`.
