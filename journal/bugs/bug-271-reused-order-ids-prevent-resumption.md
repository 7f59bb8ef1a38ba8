# Bug 271: after order ids restarted, orders that ended unseen kept books from resuming

**Found by.** Independent, model-run testing.

**Symptom.** 51 statements in 30 s were all stale.

**Cause.** Each reload put the ended order over the new one in the gateway's index, so each fill contradicted it and suspended the books again.

**Fix.** After a statement, stale or not, the listed orders take their ids in the index.

**Cost.** None.

**Test.** `RestartedOrderIdTest`.
