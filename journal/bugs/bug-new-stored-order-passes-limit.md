# A stored order was sent before the venue's queued reports were booked

**Found by** a model's reading of the gateway, and a test that reproduced it.

**How it showed.** An order that was granted during a disconnection was sent, although a fill from before it had used up the limit.

**Cause.** QuickFIX/J answers a `ResendRequest` ahead of its own gap, and a resend checked only for a halt.

**Fix.** Behind a gap, an order that was never transmitted is gap-filled, and sent anew once the gap is booked and `CHECK_ORDER`
passes. Otherwise it is released. Refusing orders while disconnected was rejected, because the manual promises to store them.

That first fix left out orders that the venue may have: those from before a restart, and those that were transmitted into a broken
connection. Such an order is now gap-filled too, and its status is requested. If the venue denies it, it is checked and sent anew.
Recording "never transmitted" in a file was rejected, because it covers only the restart. Several requests may be outstanding, so as
many later denials as there were requests only cause a further request.

**Cost.** One round trip for each such order. One update for each stored order, and a further processor.

**Test.** `GatewayGapTest.sendsStoredOrderOnlyIfItFitsAfterQueuedReports`, `resendsUndeliveredOrderOnlyIfItFitsAfterQueuedReports`;
`GatewayRandomTest.bookEqualsVenueOrRefusesOrdersAfterOutages`.
