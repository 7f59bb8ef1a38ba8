# Bug 125: closed subscriptions keep their direct memory

- **Found by:** independent model-run testing, which followed a lead from reading the code.
- **Symptom:** with `-XX:+DisableExplicitGC`, the 95th subscription of 4 MiB threw an `OutOfMemoryError`, although all others were closed.
- **Cause:** only a garbage collection freed a subscription's ring.
- **Fix:** the later of the agent and the subscriber frees it; a `close` during a `poll` leaves that to the polling thread.
  The limit of subscriptions is checked before the allocation.
- **Cost:** none.
- **Test:** `SubscriptionMemoryTest.closeFreesBufferOfSubscriptionThatIsStillReachable`.
