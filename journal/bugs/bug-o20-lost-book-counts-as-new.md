# A book that was lost entirely counted as new

**Found by** the project's own list of known issues; independent, model-run testing ranked it as a wrong answer.

**Symptom.** After an accepted loss, an application created its book again at its start. The book needed no `--confirm-loss`, and traded without its positions.

**Cause.** A book's first limit confirmed the loss. Nothing under the book's routing key tells a lost book from a new one, and a processor saw nothing else.

**Fix.** The confirmation for new books is a cluster value (see [the firm's guard](../decisions/firm-guard.md)), which `reconcile --confirm-loss` sets. Until then every new book is unreconciled.
The command first marks and names each book that the hierarchy or a name shows to be lost, and that book needs its own confirmation whenever it returns.
A lost book with neither, which is created only after the operator has confirmed that everything was repeated, is still new: no member has a trace of it.
After the restore of a backup that precedes the book, the cluster equals one in which it never existed, so no rule can treat the two differently. Only a confirmation of every later book, for good, would cover it, and a plain import would then need an operator.

**Cost.** A cluster that accepted a loss or was restored under an earlier release needs one more `reconcile --confirm-loss` before its new books trade. So does a program that calls only `Reconciler.confirmLoss`.

**Test.** `FirmControlsTest.bookThatWasLostEntirelyNeedsConfirmation`. `lostBookWithoutNameOrParentNeedsConfirmationWheneverItReturns` is expected to fail.
