# `stop` exits with 0 while a member runs behind a rejecting firewall (open)

- **Found by:** independent model-run testing of the operator's tools. A variant of [bug 128](bug-128-stop-with-silent-member.md).
- **Symptom:** A `reject` rule cut one member off. `status` said that it had exited, and `stop` that every member had saved its replicas.
  It still ran. No data was lost: it can commit nothing without the others.
- **Cause:** A closed port counts as an exit, and such a rule answers with the same ICMP message as a closed port.
- **Fix:** If the coordinator still hears the member, `stop` exits with 1: its last sync is unconfirmed. If it is cut off from all, there is
  none for the exit code; `stop` names it, and says what to check.
- **Rejected:** Exiting with 1 for every closed port. The command cannot tell the two apart, so each stop after a crash would fail.
- **Why no fix exists:** With a rule that rejects both directions, no packet of the member arrives anywhere, and each packet to it gets the
  ICMP message of a closed port. The command and all other members then receive the same as after its crash, so any exit code is the same
  in both cases.
- **Test:** `FailedClusterCommandsTest.stopNamesMemberOfWhichItKnowsOnlyTheClosedPort` and `stopFailsIfCoordinatorHearsMemberThatTheCommandCannotReach`.
  `stopFailsWhileMemberRunsBehindRejectedPort` is expected to fail.
