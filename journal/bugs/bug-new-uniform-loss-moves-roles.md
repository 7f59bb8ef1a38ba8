# Equal packet loss on all links took roles from hosts in turn

- **Found by:** independent model-run testing of the core.
- **Symptom:** With 2.5 to 3.5% loss on every link, roles left hosts in 4 of 4 runs. Three hosts fell to two voters, and a crash then stopped
  updates until the crashed host returned.
- **Cause:** `FailureDetector.detectDegradedLinks` counted only the hosts that were degraded at that moment, and each crosses the threshold
  at another time. A blamed host also lost its vote although no host could take it, and stayed unusable for 10 s after its link, or 5 s
  after its disk, had recovered.
- **Fix:** Hosts that were degraded in the last 10 s count too, unless a link stays degraded for 5 s, and never more than a quarter of the
  hosts, or one, are blamed at once. A slow link never shrinks the voters to 2, and a stalled disk does so only while no other voter's stalls.
  If the other hosts would not tolerate a crash, a blamed member is usable again as soon as its report ends, or a commit needs it.
  A coordinator that keeps its vote with a degraded link resigns. Late saves are counted by host, so that two owners on one slow disk no
  longer excuse each other.
- **Failed attempt:** Keeping the degraded host of three as a backup. With 30% loss it became the only backup of some partitions, which stopped for 10 s.
  Taking its vote after 5 s, so that a restart need not wait for it: independent model-run retesting found that another voter's crash then
  left no coordinator even after the link's repair (`clusterOfThreeResumesWhenLossyLinkIsRepairedAfterAnotherHostsCrash`).
- **What remains:** If one of three hosts really loses most long packets and another crashes, updates stop until either is repaired: no second replica can be reached.
- **Cost:** A link that fails within 10 s of another host's loses its roles after 6 s instead of 2 s. With three hosts, the restart of a voter then
  [waited for one whose link dropped the cluster state](bug-new-restart-awaits-small-mtu.md).
- **Test:** `DegradedHostTest.equalLossOnAllLinksLeavesClusterThatSurvivesCrash`, and the tests after it. With three processes in network
  namespaces and 3% loss, a crash stopped updates for the 15 s observed before the fix, and for 0.1 s after it.
