# A stored order was checked on its own side only

- **Found by:** a model's reading of `CHECK_ORDER`, and a test that reproduced it.
- **Symptom:** Without a tick, queued fills raised a position to 100 at 10 under a limit of 1,000. A stored sell of 1 at 12 still passed, although its fill makes the exposure 1,188.
- **Cause:** Only `RESERVE_ORDER` checked the side that an order raises through the mark.
- **Fix:** `CHECK_ORDER` checks it too.
- **Other options:** Comparing the amount with and without the order, as `RESERVE_ORDER` does, passes each of two equal stored orders. So the comparison leaves out the order's whole side.
- **Cost:** Such an order is released.
- **Test:** `MarkEffectTest.checksStoredSellThatRaisesMarkOnBuySide`.
