# `safe-to-stop` approved the host that carried the only detour

- **Found by:** independent model-run testing of the operator's tools.
- **Symptom:** With three hosts and a wrong MTU between two of them, `status` showed no warning and the third was called safe to stop. Without
  it, a third of the partitions stayed unavailable.
- **Cause:** The detour kept every backup up to date, and no member reported a single faulty link.
- **Fix:** `LinkProbe` counts unanswered probes for each host. After five in a row, the member warns and names that host to commands.
  `StopSafety` refuses if the link joins two surviving hosts, and no further one with replicas remains.
- **Cost:** A list in each member's reply to a command, and with it protocol version 7. A fault shows after about 4 s with three hosts.
- **Test:** `DegradedHostTest.bothEndsReportSingleLinkWithSmallMtuUntilItsRepair`; `ClusterSurveyTest.hostThatCarriesTheOnlyDetourIsUnsafeToStop`.
