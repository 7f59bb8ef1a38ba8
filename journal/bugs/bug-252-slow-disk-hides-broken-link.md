# One host's slow disk keeps another's broken link in its primary roles

- **State:** Fixed.
- **Found by:** independent, model-run testing of release 0.4.
- **How it showed:** Among five hosts, the second host kept 8 to 12 primaries that committed nothing.
- **Cause:** Five hosts have room for one verdict, and the milder one kept it.
- **Fix:** Only the verdicts on links take a link's room. For the whole kind, two new symptoms need no room at all: a primary holds its lease but its backups receive none of its
  entries for 2 s, or most hosts have had none of its frames for 3 s. Both are verdicts on the host, so `status` exits with 1, and the roles stay away for 8 s or more.
- **Wrong guess:** that every severe symptom could ignore the room. Hosts whose links were degraded in turn then lost their replicas at the same time, which
  `DegradedHostTest.hostsWhoseLinksAreDegradedInTurnLoseTheirRolesOnlyOneAtATime` forbids.
- **Second wrong guess:** that the new symptoms cover two hosts with a wrong MTU. On real processes, the long requests never reached them, so nothing was pending there, and only a healthy host
  whose two backups they were got a verdict. A loss that lasts 2.5 s now needs no room either (`SlowHostsTest.twoHostsOfFiveWithLastingLossBothLoseTheirPrimaries`).
- **Not counted:** entries that the backups have received but not saved. Another primary would wait for the same disks, which have their own rules.
- **Test:** `OpenOutagesTest.primariesLeaveBrokenLinkBesideSlowDisk`, `SlowHostTest.primaryThatCommitsNothingIsReplaced` and `SlowHostsTest.primaryIsReplacedOnlyIfMostHostsLackItsFrames`.
  The tester's script and its control pass on real processes; no update failed, and the longest took 2.1 s.
