# Bug 77: after a second `init`, two clusters each granted the whole limit

- **Found by:** independent model-run reproduction of the documented limits (K18).
- **Symptom:** The seeds returned empty during a network split, and `init` ran. Ten seconds after the split, both clusters still
  served, and neither reported a problem.
- **Cause:** A cluster with a coordinator did not examine its seed addresses.
- **Fix:** The checks of [bug 75](bug-075-outdated-voter-majority.md) cover the seeds. A cluster that runs at a seed with the same
  list of seeds is a duplicate, and its members terminate. One with other seeds has only taken over an address, and is left alone.
- **Second fix:** Only a coordinator checked. If the erased seeds had been a majority of the voters, the first cluster had none, but
  its other partitions still served. A review of the first fix found that, and the simulator showed it. Without a coordinator, each
  admitted holder of a replica now checks. Other members do not, so a forgotten client cannot end a cluster that was created anew.
- **What remains:** Both serve during the split. Erased seeds have the same files, settings and messages as those of a first
  installation, in which `init` must succeed. The other side sees only crashed hosts, which it must survive.
- **First rejected, later built:** A `cluster_id` setting that `init` refuses to run with. It would protect only those who set it, which is better than nobody; see [restored directories](../decisions/restored-directories.md).
- **Cost:** As for bug 75.
- **Test:** `SplitBrainTest.clusterOfSecondInitEndsOnceTheFirstReachesIt` and `clusterOfSecondInitEndsEvenIfTheFirstHasNoCoordinator`.
  `configuredClusterIdPreventsSecondInitDuringSplit` covers the setting.
