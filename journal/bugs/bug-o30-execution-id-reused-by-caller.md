# Bug O30: a reused execution id with an equal quantity passed for a duplicate

**Found by.** The project's own reading; independent, model-run testing listed it as open.

**Symptom.** The new trade was not booked, and its caller took it for booked.

**Cause.** Only the quantity was compared.

**Fix.** Partly. The trade processor stores a hash of the order id, and a trade of another order is `EXECUTION_ID_REUSED`; that order stays reserved. Its time is not compared, because a retry may pass a new one. With the same order, or through the fill processor, the call equals a resend in every argument, so no function of the calls can book one and not the other. `booksSecondFillOfOrderThatReusesExecutionId` is expected to fail.

**Cost.** None.

**Test.** `TradeTimesTest.executionIdOfAnotherOrderIsNoDuplicate`.
