# Bug 141: a resolved halt of all books halted a new book later

**Found by** independent model-run testing of the risk model and the gateway.

**How it showed.** The first order of a book halted it.

**Cause.** The halt ended only when a book was added.

**Fix.** Each granted order, and a poll each second, end it once a book has been resumed.

**Cost.** None.

**Test.** `GatewayGapTest.resolvedHaltOfAllBooksHaltsNoFurtherBook`.
