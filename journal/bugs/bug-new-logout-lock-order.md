# A Logout for fallen sequence numbers could deadlock the gateway

- **Found by:** independent model-run review of the gateway. The deadlock itself was not reproduced.
- **Symptom:** By the code, the session would hang until a restart.
- **Cause:** QuickFIX/J calls `toAdmin` under its send lock. That callback lowered the expected number, which resumed trading, and so
  waited for the monitor of `sendDeferredOrders`. Another thread can hold that monitor while it waits for the send lock.
- **Fix:** A lower expected number no longer counts as progress. The next message, or the poll once a second, resumes trading.
- **Cost:** None.
- **Test:** `SequenceGuardTest.lowerExpectedNumberDoesNotResumeTrading` shows the callback, not the deadlock.
