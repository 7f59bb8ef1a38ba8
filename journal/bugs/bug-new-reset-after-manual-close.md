# A daily reset halted a book whose order an operator had closed

**Found by** independent model-run testing of the clients.

**How it showed.** The book was halted for open orders, and had none.

**Cause.** The gateway's own list followed only reports.

**Fix.** It reads each reservation at the reset.

**Cost.** None.

**Test.** `GatewayResetTest.resetHaltsNothingForOrderThatOperatorClosed`.
