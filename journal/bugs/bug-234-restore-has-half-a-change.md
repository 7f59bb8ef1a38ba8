# A restored cluster showed a desk's limit or the firm's halt, and granted orders past it

**Found by** independent, model-run testing of release 0.4.

**Symptom.** A book was added to a desk, or the firm was halted, during a backup. After the restore and `--confirm-loss`, `limits` showed the change, and `RESERVE_ORDER` ignored it.

**Cause.** The firm's rows are saved last, so they had the change and the book's did not. An accepted loss of the book's partition gives the same state.

**Fix.** No order of saving helps an accepted loss, so the repair is part of the step that every book awaits anyway. `Reconciler.confirmLoss` first publishes [the firm's guard](../decisions/firm-guard.md), and flags the book if the hierarchy lists it.
A listing that began before a loss is repeated.

**Cost.** Two more updates for each confirmed book. The firm's `accept-loss` halt now also stops `RESERVE_ORDER` in unlisted books, as `limits` has always said.

**Test.** `PrefixTest.confirmedLossIsSafeWithEachPairOfPrefixes`.
