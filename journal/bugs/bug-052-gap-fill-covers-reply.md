# Bug 52: a gap fill that covered a status reply hid a fill

**Found by** independent model-run testing of the risk model and the gateway.

**How it showed.** The position was 0 for 100, with no further request.

**Cause.** An unanswered request suppressed the next one until a logon.

**Fix.** `StatusRequests` repeats each request whose reply a gap fill may cover, and each rejected one.

**Cost.** None.

**Test.** `GatewayGapTest.statusRevealsFillAfterGapFillThatCoversReply`.
