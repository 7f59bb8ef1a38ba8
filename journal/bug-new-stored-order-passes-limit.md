# A stored order was sent before the venue's queued reports were booked

**Found by** a model's reading of the gateway, and a test that reproduced it.

**How it showed.** An order that was granted during a disconnection was sent, although a fill from before it had used up the limit.

**Cause.** QuickFIX/J answers a `ResendRequest` ahead of its own gap, and a resend checked only for a halt.

**Fix.** Behind a gap, an order that was never transmitted is gap-filled, and sent anew once the gap is booked and `CHECK_ORDER`
passes. Otherwise it is released. After a restart, the gateway cannot know that an order was never transmitted, and resends it as
before. Refusing orders while disconnected was rejected, because the manual promises to store them.

**Cost.** One update for each stored order, and a further processor.

**Test.** `GatewayGapTest.sendsStoredOrderOnlyIfItFitsAfterQueuedReports`.
