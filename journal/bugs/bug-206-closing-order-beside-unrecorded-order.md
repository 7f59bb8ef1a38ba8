# Bug 206: an order counts as closing beside an unrecorded one

**Found by** independent, model-run testing.

**How it showed.** A book was long 400. A holder accepted a sale of 800 and was killed before the record. Under a new gross limit of 50,000, a further sale of 400 was exempt as closing.
The fills left 80,000.

**Cause.** Halts asked whether an order is closing even with unrecorded orders. The gross limit, in two copies of its rule, asked only about the recorded ones.

**Fix.** `OrderLimits.compareWorstCases` is the one comparison for books, desks and the firm. It exempts an order only if the book's allowances hold nothing, and otherwise answers
`ALLOWANCE_UNCONFIRMED`. The Spin model `closing_order` of [silent-allowances.patch](../models/silent-allowances.patch) finds the old rule's violation in 13 steps, and none in the new one's 4,880 states.

**Cost.** Past a gross limit, a closing order waits until live holders have returned their allowances, about 100 ms, and until a dead holder's is released.

**Test.** `AllowanceProcessorsTest.closingOrderPassesGrossLimitOnlyWithoutUnrecordedOrders`; `OrderRulePropertyTest`.
