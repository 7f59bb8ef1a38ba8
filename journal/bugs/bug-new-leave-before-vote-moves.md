# N135: a voter's moved directory left before its predecessor's vote had moved

- **Found by:** the seeded simulation: seed 40076 at `2530851`. It was not run on real processes.
- **Symptom:** A voter restarted on a moved directory, so with a new node id, and closed at once. The coordinator removed it while the predecessor was still
  one of three voters. Another voter was cut off 20 ms later, and then restarted. No coordinator was elected again. No answer was wrong.
- **Cause:** After a restart, a quorum needs all three directories, of which one may have moved. `MembershipPlanner.removeUnusedMembers` kept a
  leaving member only if it was a voter itself, not if it answered for one.
- **Fix:** `VoterPlanner.hasVote` counts the former node id too. It decides both the removal and whether the member has a handover to wait for.
- **Cost:** Such a `close` waits until the predecessor has been silent for 600 ms.
- **Test:** `DepartureTest.movedVoterLeavesOnlyAfterItsPredecessorsVoteHasMoved` fails without the fix. The seed passes with it.
