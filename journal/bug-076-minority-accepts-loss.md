# Bug 76: after `accept-loss` by a minority, two clusters each granted the whole limit

- **Found by:** independent model-run reproduction of the documented limits (K8).
- **Symptom:** The old majority resumed, or kept running, beside the recovered minority on an intact network.
- **Cause:** The recovery forgot the absent addresses, and an admitted member ignored a foreign cluster id.
- **Fix:** That of [bug 75](bug-075-outdated-voter-majority.md).
- **Cost:** As for bug 75.
- **Test:** `SplitBrainTest.majorityEndsOnceItReachesMinorityThatHasAcceptedItsLoss`.
