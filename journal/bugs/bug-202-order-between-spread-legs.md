# Bug 202: a spread's first leg frees its desk's headroom

**Found by** independent, model-run testing.

**How it showed.** A desk had a net limit of 1,000,000. One book booked the first leg of a calendar spread, a sale of 2,495,000. Another book was then granted a buy of 3,000,000,
and the second leg left the desk at 3,005,000.

**Cause.** Between the legs only the spread's own book refused orders. Its half-booked totals entered the sums of its desk and the firm as they were. A bust of one leg did the same.

**Fix.** `LegReservations` reserves a booked leg's quantity on the opposite side until no leg is missing, and a leg's bust or correction until the next statement. Those are ordinary
price levels, so every sum includes them, and a tick revalues them. See [spread-legs.md](../decisions/spread-legs.md).

**Cost.** One lookup of an absent row for each write of an order. Between the legs, the first one counts in full on its own side, as before. The legs of an order that the book has
never seen are held until a statement if an allowance may have accepted it. Otherwise they are unreserved trades.

**Test.** `SpreadOrderTest.undeclaredLegFreesNoHeadroomWhileOtherLegIsMissing`, `bustOfOneLegFreesNoHeadroomUntilStatement` and `statementSettlesBustOfLegAfterLiveReportOfOrder`; `OrderRulePropertyTest`.
