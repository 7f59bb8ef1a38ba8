# Bug 203: a spread passes every gross and position limit

**Found by** independent, model-run testing.

**How it showed.** Under a gross limit of 3,000,000 and position limits of 40, a buy of 1,000 calendar spreads was granted. Its legs left a gross amount of 499,500,000.

**Cause.** An order had one instrument. The spread's own position is always 0, and its price is the difference of the legs'.

**Fix.** `OrderArguments.withLeg` declares legs, which are reserved and checked as outright orders at their marks, also in a replacement and in `CHECK_ORDER`. Undeclared legs of a granted
order are booked, and halt the book if their complete trade takes it past its net, gross or position limit. See [spread-legs.md](../decisions/spread-legs.md).

A book's owner does not know its parents' limits, so legs that pass only those halt nothing. Past a gross limit, the parent then refuses every further spread. Past a net limit it did not:
a sale of a spread whose legs raise the exposure was checked on the short side, and could be repeated without end. So a book remembers each instrument that has traded legs, and checks an order
without legs in it on both sides. An allowance needs no such row, because it accepts nothing past any limit. A closing order is exempt, so that one misreported trade cannot prevent the close of an outright position.
On real processes, five such orders of five took a desk with a net limit of 500 to 3,000. Now the second is refused, at 600.

**Still open.** The orders that are open when the legs arrive have passed unchecked. For an instrument's first order no fix exists: neither the grid nor its terms have the legs.
Later ones could reserve the ratios of the last trade. But a declared leg decides when a trade is complete, and the trade processor never says that it is, so a wrong guess would keep orders open or a book unreconciled.
Refusing them would stop programs of release 0.4 whose spreads stay far within their limits. Neither was built.

**Cost.** A declared spread needs net headroom for each leg, and always asks the owner. Any other order that is not closing costs its owner one more lookup.

**Test.** `SpreadOrderTest`; `OrderRulePropertyTest`; `FirmControlsTest.undeclaredSpreadMustFitDeskOnBothSidesOnceItHasTradedLegs`. `KnownOrderIssuesTest.undeclaredLegsDoNotTakeDeskPastLimit` is expected to fail.
It replaces one that expected a halt, which would not have prevented the excess.
