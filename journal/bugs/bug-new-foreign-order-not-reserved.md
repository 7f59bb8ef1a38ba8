# Three kinds of working foreign order reserved nothing

**Found by** independent model-run testing of the clients.

**How it showed.** An order was granted beside a pending order, a market order at an expired mark, or one without a `SecurityID`.

**Cause.** The first and last were ignored, and the second was valued at 0.0001.

**Fix.** A pending order is reserved, and a market order is valued at the last mark. An order that cannot be valued halts its book.

**Cost.** None.

**Test.** `GatewayIdentityTest.reservesPendingForeignOrder`, `GatewayIdentityTest.haltsBookForWorkingOrderWithoutValue`,
`ReportProcessorTest.valuesForeignOrderWithoutPriceAtExpiredMark`.
