# Bug 129: with hundreds of processors, `status` reported a healthy cluster as failing

**Found by** independent model-run testing of the limits and guards.

**How it showed.** With 600 processors that had each had a slow call, a member no longer answered `status`.

**Cause.** The reply had a counter for each, outgrew one message, and was dropped.

**Fix.** The reply has at most 200 counters, and those of slow processors go last.

**Cost.** `status` may omit some of those. The member's own meters have all.

**Test.** `ManyProcessorsTest`.
