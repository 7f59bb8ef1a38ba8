# N17: with two hops, a forwarder's bad link stopped updates between healthy hosts

- **Found by:** independent model-run testing of the core.
- **Symptom:** with `fan_out=two_hop`, one host without replicas lost 30% of its packets, or all above 1,400 bytes. Updates between the other
  hosts failed for 12 to 13 s at a time, for as long as that lasted. Nothing was lost or answered wrongly. With `direct`, none failed.
- **Cause:** every host forwards, and counted as working while its small heartbeats passed. Requests, results, frames and their retries all take that hop.
- **Fix:** each packet carries how many short and how many long packets its source has sent to its target. From the gaps, `LossMeter` finds a
  link that loses more than about 6% of either kind. Both ends announce it to their neighbours, which take another forwarder until 5 s after
  the last loss. A host with many lossy links takes no detours, because an overload looks like that, and each detour duplicates broadcasts.
- **The same mistake elsewhere:** with direct fan-out, one link that dropped long packets failed the long updates between its two hosts, in
  the simulator. A host's only lossy link now gets a detour too (`DegradedHostTest.longUpdatesBypassSingleLinkWithSmallMtu`).
- **Rejected:** the probes of [bug 91](bug-091-degraded-link.md). Only owners send them, and they cannot blame a single link. Sending retries
  directly would not repair the frames.
- **Cost:** 8 bytes in each packet, which changes the wire format. The first eight long packets over a link with a wrong MTU are still lost and retried.
- **Test:** `ReroutingTest.routesAroundForwarderWithLossyLink` and `DegradedHostTest.longUpdatesBypassForwarderWithDegradedLink`.
