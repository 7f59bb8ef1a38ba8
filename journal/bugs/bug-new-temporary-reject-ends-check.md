# Bug N30: a temporary reject ended the check of a closed order

**Found by** an independent model-run retest of the gateway's fixes.

**How it showed.** A bust that a reset had discarded stayed unnoticed if the venue throttled the status request.

**Cause.** Every reject counted as "unknown order".

**Fix.** The request is repeated after `BusinessRejectReason` 4 or 8. Other reasons still count as the answer, because a venue need not
know an order that has ended.

**Cost.** New orders wait 5 s for each repetition.

**Test.** `GatewayResetTest.asksAgainForClosedOrderAfterTemporaryReject`.
