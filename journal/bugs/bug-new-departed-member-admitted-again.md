# A delayed heartbeat admitted a member that had left

- **Found by:** the seeded simulation: seed 609 of 4,000 with `--faults RESTARTS`, at `21d5fc9`. It was not run on real processes.
- **Symptom:** A member joined, left and exited within 250 ms. It then reappeared in the state, and became a partition's only backup. That
  partition later waited for the absent directory or for `accept-loss`. No answer was wrong.
- **Cause:** A former coordinator had been blocked for 505 ms, and then forwarded the member's first heartbeats. The new one rejects
  old heartbeats by their sequence numbers, but had dropped that number with the member.
- **Fix:** A coordinator keeps the last sequence numbers of 1,024 removed members.
- **Limit:** A coordinator that was elected after the removal does not have them. To it, the member has crashed right after its join.
- **Cost:** One lookup for each heartbeat.
- **Test:** `MemberPlanningTest.removedMemberIsAdmittedAgainOnlyByLaterHeartbeat`.
