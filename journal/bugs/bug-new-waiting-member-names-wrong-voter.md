# A waiting member named a decommissioned host as the absent voter

- **Found by:** independent model-run testing of the fix of [N70](bug-new-running-member-hides-restore.md), which had caused it.
- **Symptom:** Members that had exited before a change of the voters named the former voters, and advised `accept-loss`.
- **Cause:** A restarted member adopts no later state without a coordinator, and describes its own.
- **First fix:** If another member reports a later version, the message says that the voters may have changed, and refers to `status`.
  It still named the former voter.
- **Fix:** The member requests the later state, and names its voters without adopting it.
- **Cost:** An outdated member without a coordinator receives one more state.
- **Test:** `RestoreDetectionTest.waitingMemberWithOutdatedStateSaysThatVotersMayHaveChanged` and `waitingMemberWithOutdatedStateNamesOnlyCurrentVoters`.
