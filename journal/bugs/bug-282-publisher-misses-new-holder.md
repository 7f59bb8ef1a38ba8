# `PricePublisher.close` missed a holder that preceded the tick

**Found by** independent, model-run testing of release 0.4.

**Symptom.** One thread called `addInstrument`, `publishPrice` and `close`. For 15 of 1,079 ticks the book stayed without a mark.

**Cause.** The publisher knew the holders from a subscription, which promises no freshness, and was idle once it had served those.

**Fix.** A flush that follows a publication first scans the positions, on a thread of its own, so ticks keep flowing. A scan is as fresh as a read.
Waiting for the subscription to reach a version would be cheaper, but needs a barrier through the core's feeds, overflows and snapshots.

**Cost.** That scan, for each `awaitDelivery` after a publication. It returns false while any partition is unavailable, because that may have a holder.

**Test.** `DelayedPublisherTest.deliveryIncludesHolderThatSubscriptionHasNotShown`.
