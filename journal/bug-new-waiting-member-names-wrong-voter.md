# A waiting member named a decommissioned host as the absent voter

- **Found by:** independent model-run testing of the fix of [N70](bug-new-running-member-hides-restore.md), which had caused it.
- **Symptom:** Members that had exited before a change of the voters named the former voters, and advised `accept-loss`.
- **Cause:** A restarted member adopts no later state without a coordinator, and describes its own.
- **Fix:** If another member reports a later version, the message says that the voters may have changed, and refers to `status`.
- **What remains:** That member's log does not name the current voters. Untried: send them in the reply to a heartbeat.
- **Cost:** None.
- **Test:** `RestoreDetectionTest.waitingMemberWithOutdatedStateSaysThatVotersMayHaveChanged`.
