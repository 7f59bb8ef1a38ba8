# Bug 77: after a second `init`, two clusters each granted the whole limit

- **Found by:** independent model-run reproduction of the documented limits (K18).
- **Symptom:** The seeds returned empty during a network split, and `init` ran. Ten seconds after the split, both clusters still
  served, and neither reported a problem.
- **Cause:** A cluster with a coordinator did not examine its seed addresses.
- **Fix:** The checks of [bug 75](bug-075-outdated-voter-majority.md) cover the seeds. A cluster that runs at a seed with the same
  list of seeds is a duplicate, and its members terminate. One with other seeds has only taken over an address, and is left alone.
  During the split, `init` still cannot know.
- **Rejected:** A `cluster_id` setting that `init` refuses to run with. It would protect only those who set it.
- **Cost:** As for bug 75.
- **Test:** `SplitBrainTest.clusterOfSecondInitEndsOnceTheFirstReachesIt`.
