# Bug 372: the trade processor keeps no account of legs

**Found by** independent, model-run testing of the fix of bug 203.

**How it showed.** The fill of a spread's own instrument freed its declared legs before they were booked, and accepted orders reached twice the gross limit. Booked legs stayed reserved, and undeclared ones reached 96 times the limit without a halt.

**Cause.** Only reports told `LegReservations` of a leg.

**Fix.** The trade processor records the own instrument's fills and each declared leg. A leg is reserved for the open and the filled quantity, less what is booked, and the order stays open while a fill lacks its legs.
An undeclared leg halts the book past a gross or a position limit.

**Cost.** A program that books only the own instrument of a declared spread must call `ACCEPT_ORDER_QUANTITY`. A trade does not say whether it is the last leg, so undeclared ones are not compared with the net limit, and free headroom until the next arrives.
The next order in that spread [must fit on both sides](bug-203-spread-passes-leg-limits.md), so it cannot add to an excess.

**Test.** `SpreadOrderTest.tradeProcessorKeepsDeclaredLegsReservedAfterOwnFill`, `tradeProcessorReleasesEachBookedLeg` and `undeclaredLegOfTradeProcessorHaltsBookPastGrossLimit`.
