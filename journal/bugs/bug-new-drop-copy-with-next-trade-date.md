# Bug N33: a flagged drop copy with the next `TradeDate` halted its book

**Found by** an independent model-run retest of the gateway's fixes.

**How it showed.** Each fill of an evening session halted its book.

**Cause.** The fix of [bug 55](bug-055-drop-copy.md) required equal days, but the trading day can differ from the calendar day.

**Fix.** Such a copy is accepted.

**Cost.** None.

**Test.** `GatewayIdentityTest.booksDropCopyOnSecondSessionOnce`.
