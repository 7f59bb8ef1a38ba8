# Bug 73: open orders at different prices counted less than the rule

**Found by** independent model-run testing of the risk model and the gateway.

**How it showed.** Buys of 100 at 10 and 100 at 30, at a mark of 20, counted 4,000 instead of 5,000.

**Cause.** The value was the greater of two totals, not the sum of each order's greater value.

**Fix.** The price levels of [bug 58](bug-058-mark-effect-not-reserved.md) give the exact sum.

**Cost.** A tick takes time in proportion to the number of distinct prices of its instrument's open orders.

**Test.** `MarkEffectTest.valuesEachOrderAtGreaterOfItsPriceAndMark` and `keepsOrdersAtManyPricesApart`.
