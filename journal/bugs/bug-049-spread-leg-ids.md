# Bug 49: spread legs were dropped or booked twice

**Found by** independent model-run testing of the risk model and the gateway.

**How it showed.** A second leg with the same `ExecID` was dropped, and a resend with the next `TradeDate` was booked again.

**Cause.** Legs were compared without their order or their `CumQty`.

**Fix.** A leg with a higher `CumQty` is another trade, and the day is ignored for the gateway's own order. A leg that is neither a
copy nor new halts the book.

**Cost.** None.

**Test.** `GatewayIdentityTest.booksLegsThatRepeatExecIdButNotTheirCopies`.
