# An upgrade with one absent owner opened no partition

**Found by** independent, model-run testing of release 0.4.

**Symptom.** Five of six owners started with a release that had dropped three processor versions. No partition opened, `status` reported a possible loss, and `accept-loss` timed out.

**Cause.** The absent owner kept the old versions required, so none of the five became an owner.

**Fix.** Once the wait for restarts has ended, a cluster whose owners are all absent, and are fewer than the running holders of replicas, requires what half of the running members have. A cluster without any owner already did.
Retiring the dropped versions in the risk model would have fixed only this release's processors.

**The false loss.** During that wait, `status` still reported a possible loss. That needed no upgrade: it happened in every restart with an absent owner. The reason is derived from the cluster state, which knows no seals; only the coordinator has the replicas' reports.
The coordinator now marks each partition whose repair it only defers, because a running replica can prove the log or has yet to report it. `status` then says that the cluster waits for absent replicas. No plan depends on the mark.

| Option | Why not |
| --- | --- |
| One flag for the whole wait | It hides a real loss for as long as members keep joining, and `accept-loss` would refuse meanwhile. |
| The mark for every provable partition, also after the wait | If the only sealed replica has a failing disk, `accept-loss` is the way out, and would find nothing to accept. |
| No wait for sealed partitions | Every start in which one host is seconds late would rebuild its replicas. |

**Cost.** A third value of one byte in each row of the partition table, and a few more commits during such a restart.

**Test.** `OwnerEligibilityTest.fullRestartOnTheNextVersionNeedsNoAbsentOwner`, `statusReportsNoLossWhileRestartAwaitsAbsentOwner`, and `statusReportsPossibleLossWhileRestartAwaitsOwnerOfUnsealedLog` for the real case.
