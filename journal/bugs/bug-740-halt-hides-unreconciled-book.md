# A halted book was exported as reconciled

**Found by** independent, model-run testing.

**Symptom.** A gateway was killed, its venue filled 400, and the operator halted the firm and exported. After the import into another cluster and the firm's resumption, the book traded without that fill.

**Cause.** The export took any status of `CHECK_BOOK` but `UNRECONCILED` for a reconciled book, and that processor returns `HALTED` first. `reconcile` hid an expired lease or an unconfirmed loss behind a halt in the same way.

**Fix.** `CHECK_RECONCILIATION` returns `UNRECONCILED` first. The export, the import's comparison and `reconcile` use it. Changing the order in `CHECK_BOOK` was rejected, because programs of 0.4 read its status.

The export also skipped the check once a partition had run no update, and took each later book for reconciled (760). That was found by reading, and is shown only by a test: with full disks, the export could not join. Such a book now counts as unreconciled if it has a source, or if the cluster has ever accepted a loss.

The gateway's `RiskClient.checkBook` has the same order, but each of its orders also needs the status `APPLIED` or a valid allowance.

**Cost.** One more processor. An export that ran no update may need `--drop-orders-and-executions`, and then halts books that were reconciled.

**Test.** `ExportStateTest.haltDoesNotHideExpiredLease` and `bookWithSourceIsExportedAsUnreconciledIfNoUpdateRuns`.
