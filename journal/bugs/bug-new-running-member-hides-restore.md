# N70: a member with a later state that already ran at a restore did not reveal it

- **Found by:** a simulated check of a lead from independent model-run testing of the core. The same testing then showed that the first fix held only in the simulator.
- **Symptom:** The servers restarted on copies that had been taken while they ran, 75 s earlier. A client or a voter kept running. Everybody
  then read a counter of 1 that had been acknowledged as 2, or the coordinator admitted nobody.
- **Failed attempt:** A restarted voter asked for no state until it had heard of a coordinator. It then asked the client while the
  coordinator's first commit was being synced. Simulated disks were too fast to show that; the tests now give them 10 to 30 ms.

| Cause | Fix |
| --- | --- |
| The restored members adopted the client's later state, so no history diverged. A leader that did so could never commit again, and an owner without a vote was refused as newer. | Until it is admitted, a restarted member adopts only a state whose lineage ends with its coordinator. Every coordinator commits its term at once. Another member's word for a coordinator counts after 1 s, because it outlasts a crash. |
| If a voter kept its directory, no state diverged. | The state records a version that every replica has synced. If all replicas of a partition restart with an earlier one, the cluster counts as rolled back. |
| The first copy that became a replica lowered that version, which hid the copies that started later. | A directory lowers it only after its first save. |
| A copy that restarted while it waited for the others had saved the current state. | The state lists the replicas whose directories have returned old. |
| A running client showed its state to no cluster that its own had replaced. | It does whenever it has no coordinator. |
| The wait for former leases counts from the start of the process. After a late election, partitions opened before the client's next heartbeat: for 0.46 s on real processes. | A restarted coordinator plans nothing for 250 ms. |
| `accept-loss` without a coordinator did not list partitions whose replicas were all old. | It does. |

- **On real processes:** Before, the three replicas of a partition that started 4 s apart served old values, as did backups from before a recovery
  beside a client that had joined later. With three servers and a client, the client revealed nothing in 6 runs: the synced version or
  a damaged log stopped the cluster in 5, and nobody was admitted in 1. Afterwards, none of these served an old value.
  Independent model-run testing of the operator's tools had 6 of 8 restored owners refused as newer; its case now keeps all 200 books.
- **False alarms:** None in 47 rounds of kills on 3 and 5 real hosts, about half with the loss of the staging rings, nor in 2,000 simulated seeds, which include power losses.
- **Also:** After a recovery of the voters of a rolled-back cluster, the state that revealed the rollback passed for an ancestor;
  `hasUndoneRollbackOf` now excludes its own rollback. A seed with an outdated state no longer learns the voters before an election, so
  restarted voters mark their heartbeats, and still find each other there after a change of their IP addresses.
- **What remains:** A copy from the last 70 s ([bug 74](bug-074-old-directories.md)). Untried: a running member could reveal that too, by
  comparing its copy's log index with the start of the next epoch.
- **Cost:** Up to 250 ms at a restart of the coordinator, one commit for each election, three numbers in each heartbeat, and format version 5 of the cluster record.
- **Test:** `RestoreDetectionTest`; `SplitBrainTest.memberThatRunsAtTheRestoreRevealsIt` and `currentVoterRevealsThatAllReplicasOfPartitionAreOld`;
  `ClusterRecordTest`; `DirectoryCasesTest.votersWithNewIpAddressesMeetAtSeedWhoseStateDoesNotNameThem`.
