# Bug 210: `CHECK_ORDER` ignores the largest order and the collar

**Found by** independent, model-run testing.

**How it showed.** After `set-limit --max-order`, or a tick that left the order outside the collar, an equal new order was refused and `CHECK_ORDER` approved the waiting one.

**Cause.** It had its own list of checks. The collar also needs the order's signed price, and only the reserved one was stored.

**Fix.** `CHECK_ORDER` and `verifyOrder` call `OrderProcessors.checkReservation`, which runs the checks of a new order. An order stores its limit price. One from release 0.4 is compared at its
reserved price. An order that can no longer be filled is `UNKNOWN_ORDER`.

**Cost.** With the fields of bugs 203 and O36, an order's state grows by about 20 bytes.

**Test.** `BookControlsTest.checkOrderAppliesLargestOrderAndCollar`; `OrderRulePropertyTest`.
