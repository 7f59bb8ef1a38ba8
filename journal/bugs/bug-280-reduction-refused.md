# Bug 280: a replacement that only reduces an order is refused

**Found by** independent, model-run testing.

**How it showed.** After a lower largest order, or a tick, a replacement with the same price and half the quantity was `ORDER_TOO_LARGE` or `PRICE_OUTSIDE_COLLAR`. The larger order kept working.

**Cause.** A replacement was exempt from the totals if it held no more, but never from the checks of its terms.

**Fix.** A lower quantity at the same price passes both, once the venue has acknowledged the order. "Holds no more" was not enough: a sale repriced from 10 to 0.1 holds no more, and is what the collar is for.

**Cost.** None.

**Test.** `BookControlsTest.onlyReductionAtSamePricePassesLargestOrderAndCollar`.
