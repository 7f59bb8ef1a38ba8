# Bug 26: a host with several processes that received nothing kept its roles

- **Found by:** independent model-run testing of membership.
- **Symptom:** After 20 s without inbound packets, the host still had a vote and replicas, and a further crash stopped the
  cluster.
- **Cause:** Its processes answered each other's heartbeats, which reset the timer that reveals one-way isolation.
- **Fix:** That of [bug 23](bug-023-unreachable-joiner-takes-vote.md).
- **Cost:** As for bug 23.
- **Test:** `MembershipCasesTest.hostWithTwoProcessesThatReceivesNothingLosesItsRoles`.
