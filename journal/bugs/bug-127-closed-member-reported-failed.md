# Bug 127: a gracefully closed member was recorded as failed

- **Found by:** a model-run review of the design.
- **Symptom:** After a member without replicas had closed, `status` and `stop` exited with 1 for an hour.
- **Cause:** A removal counted as graceful only after a state that showed the member as leaving, and one plan could both mark and
  remove it.
- **Fix:** A running member is removed only after a committed state shows it as leaving. A member that skips that state counts a
  removal as a failure only if it last saw the member as down.
- **Cost:** One more commit for the `close` of a member without replicas.
- **Test:** `MembershipCasesTest.memberWithoutReplicasThatClosesIsNotRecordedAsFailed`.
