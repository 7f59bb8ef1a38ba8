# A restarted voter leaves before its predecessor's vote has moved (open)

- **Found by:** the seeded simulation: seed 40076 at `2530851`. It was not run on real processes.
- **Symptom:** A voter's host started a new process, which closed at once. The coordinator removed it while the predecessor was still one of
  three voters. Another voter was cut off 20 ms later, and then restarted. No coordinator was elected again. No answer was wrong.
- **Cause, from reading:** `MembershipPlanner.removeUnusedMembers` keeps a leaving member only if it is a voter itself, not if it answers for one.
- **Fix:** None. Untried: also keeping a member that answers for a voter's node id.
- **Test:** None; a seed repeats only at its commit.
