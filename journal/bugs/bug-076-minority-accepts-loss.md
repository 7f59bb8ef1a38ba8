# Bug 76: after `accept-loss` by a minority, two clusters each granted the whole limit

- **Found by:** independent model-run reproduction of the documented limits (K8).
- **Symptom:** The old majority resumed, or kept running, beside the recovered minority on an intact network.
- **Cause:** The recovery forgot the absent addresses, and an admitted member ignored a foreign cluster id.
- **Fix:** That of [bug 75](bug-075-outdated-voter-majority.md).
- **Second fix:** If both sides had accepted a loss, neither was the other's former cluster, and with different seeds both served on
  an intact network. A review of the first fix found that, and the simulator showed it. An answer now names the ids that its cluster
  has replaced, and a cluster ends another that has replaced the same one. Both may end, since no member can choose between them.
- **What remains:** Both serve during the split. The majority cannot tell it from the minority's crash, which it must survive, and
  the minority cannot tell it from the majority's loss, from which `accept-loss` must recover.
- **Cost:** As for bug 75, and a field in `CLUSTER_REPORT`.
- **Test:** `SplitBrainTest.majorityEndsOnceItReachesMinorityThatHasAcceptedItsLoss` and `atMostOneOfTwoRecoveriesServesOnceTheyReachEachOther`.
  `onlyOneSideOfSplitServesAfterMinorityHasAcceptedItsLoss` is expected to fail.
