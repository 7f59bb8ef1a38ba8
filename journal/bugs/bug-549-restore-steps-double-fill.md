# Bug 549: the steps after a restore booked a fill twice

**Found by.** Independent, model-run testing, which followed the manual.

**Symptom.** After a restore, the operator repeated an import and a `FILL` that its file included. The book held 20 instead of 60, and traded after `--confirm-loss`.
The manual also asked for the lost reservations before that confirmation, which refuses them.

**Cause.** An execution without a time counts from its booking. A repetition's booking follows every cutoff.

**Fix.** While a book's loss is unconfirmed, such an execution has an unknown time. It is added, and halts the book if an import since the loss precedes or follows it. A cutoff stores its loss epoch for that.
A book whose import is not repeated takes its fills as before. The manual has the reservations after the confirmation.

**Cost.** A new fill during those steps halts such a book too. A trade with a time does not.

**Test.** `ImportCutoffTest.untimedTradeAfterLossHaltsBookOnlyBesideRepeatedImport`. The tester's script passes on real processes.
