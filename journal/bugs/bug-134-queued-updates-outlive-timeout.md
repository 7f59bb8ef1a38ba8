# Bug 134: queued session updates are applied after `update_timeout`

- **Found by:** independent model-run testing of the API.
- **Symptom:** of 290,000 puts during an outage, 28,000 were applied up to 15.7 s after their submission.
- **Cause:** beyond 262,144 pending updates, the agent left further ones in its queue, where they had no deadline.
- **Fix:** the agent always empties its queue, and `trySubmit` returns false while that many are pending.
- **Not chosen:** a deadline from the submitting thread, which costs a clock reading for each update.
- **Cost:** back pressure begins at about 262,000 updates instead of 295,000.
- **Test:** `BackPressureTest.everyAcceptedUpdateEndsAtItsTimeout`.
