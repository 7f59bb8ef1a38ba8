# Bug 23: processes that other hosts could not reach were given the votes

- **Found by:** independent model-run testing of membership.
- **Symptom:** A second process on each host, behind a firewall, was admitted and took its host's vote. Its join failed, and the
  cluster had no coordinator.
- **Cause:** An answer from a process of the same host counted as proof that a member can be reached.
- **Fix:** Only an answer from another host counts, unless the own host has a majority of the voters. Such a process is never
  admitted, so it gets no replica either. See also [bug 24](bug-024-failed-join-takes-vote.md).
- **Cost:** Members on the coordinator's host send each heartbeat to a second voter. An admission takes one more round trip.
- **Test:** `MembershipCasesTest.processesThatOtherHostsCannotReachGetNoVote`.
- **Simulation:** the seeded runs now have failed and repeated joins, renamed hosts, a lasting one-way isolation and closes during a
  pause. On the code of 1d28820, 7 of seeds 1 to 200 fail: one for this bug, one for bug 4, two for bug 19 and three for bug 26.
  Bugs 20 and 24 need longer outages than those runs have, and are covered by scripted cases.
