# Bug 275: a statement file without order ids left the book unreconciled for good

**Found by.** Independent, model-run testing.

**Symptom.** Complete statements kept reporting that the order lacks its executions.

**Cause.** A trade that was booked without an order was a duplicate from then on.

**Fix.** The trade records that, and the first statement that names its order credits it.

**Cost.** None.

**Test.** `StatementCheckTest.laterStatementCreditsTradeThatFileListedWithoutOrder`.
