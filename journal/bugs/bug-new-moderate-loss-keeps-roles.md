# A host that loses one in five jumbo frames keeps its roles

- **Found by:** independent model-run retesting of [N145](bug-new-adoption-over-lossy-link.md), on real processes.
- **Symptom:** At an MTU of 9,000, one host lost 20% of its long packets and submitted 1,200 updates of 11 KB. Healthy hosts' updates stalled for
  7.6 to 9.6 s in three runs, and for 1.3 s without the loss. `b2d5a27` has it too. Nothing was lost.
- **Cause, by reading:** `LinkProbe` needs about two thirds of its probes to fail. A probe is three such packets, so only half do.
- **Fix:** The transport measures the loss of long packets as a rate, and the coordinator [compares it between the hosts](../decisions/slow-hosts.md).
  Real processes were not retested at that MTU.
- **Test:** `DegradedHostTest.rolesLeaveHostThatLosesOneInFiveJumboFrames` was expected to fail. It showed the kept roles; a burst of 750 updates
  did not stall the simulator.
- **Untried lead:** With 10% loss on one host, two healthy hosts once lost their primary roles while that host kept its own.
