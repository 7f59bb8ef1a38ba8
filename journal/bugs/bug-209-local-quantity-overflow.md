# Bug 209: `tryReserve` accepts a quantity that overflows

**Found by** independent, model-run testing.

**How it showed.** Two buys of 50 billion of a token with eight-place quantities were accepted from an allowance. The second could not be recorded, which blocked all later records, and its fill was rejected.

**Cause.** The local check bounded only an order's value. The owner also sums quantities.

**Fix.** An allowance accepts at most 2^44 encoded units in one order, and only while the position and the open quantity are below 7/8 of the range. No copied row has the open
quantity, but the open amounts divided by the mark's unit value bound it. While a book has allowances, its owner leaves the last eighth free, which is 256 unrecorded orders of each of 256 holders.

A bound on the single order alone, as first suggested, fails after the owner has granted an order near the end of the range. A bound from the allowance's amount alone would refuse the first buy too.

**Cost.** Such orders are `OWNER_REQUIRED`: with eight-place quantities, those above 175,921 units.

**Test.** `OrderRulePropertyTest.ownerDecidesQuantitiesThatCouldOverflow` and its seeded runs.
