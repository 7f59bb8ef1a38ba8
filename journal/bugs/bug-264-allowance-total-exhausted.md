# Bug 264: an allowance stops refilling after 9.2e14 currency units

**Found by** a model-run review of the design.

**How it showed.** By reading: 1,000 orders/s of 600,000 reach that total in 18 days, and 150 times sooner in yen. Refills then ended silently, and the holder reported without pause.

**Cause.** The granted, consumed and returned totals are cumulative, and were compared by value.

**Fix.** They wrap around, and are compared by their difference, as `System.nanoTime` is. A report for an allowance without a row marks it as lost if it knows of any grant.

**Cost.** A stored total can be negative. The held amount is unaffected.

**Test.** `AllowanceProcessorsTest.refillsContinueAfterTotalsWrapAround`.
