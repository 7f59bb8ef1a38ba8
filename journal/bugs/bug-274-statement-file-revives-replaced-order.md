# Bug 274: a statement file revived a replaced order that had ended

**Found by.** Independent, model-run testing.

**Symptom.** A new row reserved 5,000 for good.

**Cause.** The command looked for an order's first id only among the open orders.

**Fix.** `Reconciler.resolveOrderIds` also reads the orders that have ended since the file.

**Cost.** A scan of the partition's closed orders for each 4 KiB of their ids, for a file only.

**Test.** `CutoffAndStatementTest.fileDoesNotReviveReplacedOrderThatHasEndedSince`.
