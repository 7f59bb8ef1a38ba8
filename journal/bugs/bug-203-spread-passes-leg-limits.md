# Bug 203: a spread passes every gross and position limit

**Found by** independent, model-run testing.

**How it showed.** Under a gross limit of 3,000,000 and position limits of 40, a buy of 1,000 calendar spreads was granted. Its legs left a gross amount of 499,500,000.

**Cause.** An order had one instrument. The spread's own position is always 0, and its price is the difference of the legs'.

**Fix.** `OrderArguments.withLeg` declares legs, which are reserved and checked as outright orders at their marks, also in a replacement and in `CHECK_ORDER`. Undeclared legs of a granted
order are booked, and halt the book if their complete trade takes it past its net, gross or position limit. See [spread-legs.md](../decisions/spread-legs.md).

**Cost.** A declared spread needs net headroom for each leg, and always asks the owner. A book's owner does not know its parents' limits, so undeclared legs that pass only those
halt nothing; the parent then refuses orders, as after any unreserved trade.

**Test.** `SpreadOrderTest`; `OrderRulePropertyTest`.
