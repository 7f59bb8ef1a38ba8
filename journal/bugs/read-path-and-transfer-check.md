# An independent check of the direct read path and windowed snapshots

Independent model-run testing of the core's changes since `fb9d6500`. Each change was first read for a way to break one of these promises.

| Promise | Changes that could break it |
| --- | --- |
| An acknowledged update is never lost, and a replica catches up before it counts | Windowed snapshots, a backup as their source, entries that overtake chunks, batched row writes, the election's copy of an older proposal |
| An update applies once and in order, and returns its first result | Requests that wait for a lease or outlive an epoch, renumbering at the caller, omitted completion records, reused handles |
| A read is fresh, monotonic, whole and of one version | A slot that is located before the clock or remembered, answers from the overlay, promotion with one lookup, the native `timespec` table |
| A deleted or expired row never returns | Repeated deletes of a loading replica, expiry by logged deletes |
| A release's directories open whole, and mixed versions refuse each other | Cluster record format 7, protocol version 11 |

## Findings

Both are in `LogFollower`, were found by reading, and are fixed. A unit test shows each. Neither was shown in the simulator or on real processes.

**1. A fenced replica could replace its log with a shorter one.**

- **Cause:** A download survives a new primary's fence. If the cluster state then drops the chunks' source, the follower started again at once, from
  the new primary. That member answers fetches before it has adopted the best log. If the follower held that log, a patch or a snapshot removed
  committed entries after the fence reply had promised them.
- **Fix:** A restart fetches only if the source has pushed in this epoch, or the follower's owner has asked for a fetch.
- **Rejected:** Refusing fetches during a recovery. A superseded recovery ends without a primary role, and would answer again.
- **Test:** `CatchUpTest.restartedTransferTakesNothingFromPrimaryThatHasOnlyFenced`.

**2. A snapshot could complete with the rows of discarded entries.**

- **Cause:** A download continued unchecked if the new epoch had the same primary. A follower that misses an epoch cannot know that another primary has
  replaced that member's last entries meanwhile. Chunks that were written before then passed, because the replay only had to reach their index.
  Before the window, each response was checked against the current epoch.
- **Fix:** After a skipped epoch, the replayed log must end in the epoch of the last chunk. Otherwise the transfer starts again.
- **Test:** `CatchUpTest.chunkWithDiscardedEntriesCompletesNoSnapshot`.

**Untested code.** No test reached the effect of `ReplayedDeletes`' repetition directly. `ReplicaStateTest.olderChunksRestoreNoDeletedRowAndReplaceNoNewerOne` now fails
without it, and so do 8 of 20 seeds of the new `TransferFaultsTest`. That test overlaps long snapshots with failovers, and lets writes time out, so that no retry hides a discarded entry.
Its first version passed 200 seeds and proved nothing: a wrong condition had suppressed every write during the faults. Only the mutation showed that.

No seed of the seeded simulation refuses a low priority. `OverloadFaultsTest` does that under pauses, kills and one-way cuts. It fails in 4 of 4 seeds if sent requests are refused too.

**A missed bound.** With `--faults SLOW_HOST`, 3 of 200 new seeds had an update above the limit of 500 ms: 513, 554 and 574 ms, at `e0ed9697`.

## Runs

All ran on 3 shared cores, so their timings say little. The core's sources differ by only one comment in `c1a5e432`, `66c3cf40` and `6b20a4d3`.

| Run | Commit | Result |
| --- | --- | --- |
| Simulation: 1,000 seeds with all faults, 300 with `RESTARTS`, 200 with `SLOW_HOST` | `e0ed9697`, before the fixes | Only the three missed bounds |
| Simulation: 700 with all faults; 500 with `RESTARTS`; 500 with all faults | `c1a5e432`; `66c3cf40`; `6b20a4d3` | No failure |
| `TransferFaultsTest`, 300 seeds; `OverloadFaultsTest`, 50 seeds | `66c3cf40` | No failure |
| The acceptance test with 19 faults, seeds 90211 and 90212 | `083f89ba`; `6b20a4d3` | No violation in 384,038 and 562,916 updates |
| A scenario of 70 s with 300,000 positions: 24 pauses and cuts of a primary around an empty disk, an old disk and a new host, and a kill of all | `509e87ba`; `6b20a4d3` | No violation. In the second run, the five members served again 15 s after the kill of all. |
| Kept rows in two reading processes, with long and string keys. Three tables grow, change their row lengths and empty again; 74 pauses and 3 kills. | `c1a5e432` | 70.8 million reads were right. Without `DirectLookup`'s check of the structure version, 164,034 of 3.6 million were wrong. |
| Two members of `f50aa4d8` beside two new ones, one on a shared host; then all new, after a kill | `c1a5e432` | They refuse each other. The 20,000 positions are equal. The release then refuses the directory, and changes no file. |
| The scripts of bugs 1, 2, 13, 15, 74, 94, 95, 96, 98, 106 and 107, once each | `c1a5e432` | All pass. The other bugs' scripts were not run. |

Copied tables with a retention were read, but not tried on real processes. The election change ran only under the faults above.

## Read without a finding

| Suspicion | Why it holds |
| --- | --- |
| A remembered slot belongs to another row, or to a freed segment | Every removal and every rebuild raises the structure version before the memory is reused. A closed root fails the last check. |
| A promotion writes into a segment that an earlier write of its batch has replaced | After any write outside the common case, the partition's remaining slots are located again. |
| Conflation selects an older occurrence of a key through a bucket of an earlier batch | A key's own bucket is set by its newest occurrence, and a match needs the whole key. |
| Renumbering after a refusal reuses a sequence | Only sequences above the highest one ever sent are renumbered. |
| An omitted completion record is still needed | It is below the awaited sequence of a later entry of its caller, which is always kept. |
| An older proposal, copied from a rejection, commits | Replies carry the current term, so its leader cannot count the copy. |
| An export's filtered snapshot reaches a replica | Only commands export, and they own no partitions. |
| The bytecode steps change behavior | They add padding, and a call that does nothing with `null`. |

## Replaced tests

| Test | Verdict |
| --- | --- |
| `SecondCrashTest.packetsToTwoDeadHostsFitIntoDefaultSendBuffer` | Its replacement never filled a buffer. `UdpEndpointTest.datagramsToDeadHostsDropNoneToLiveHost` now does, through a model of the kernel's queues, and fails without further sockets. |
| `CatchUpTest.snapshotThatTakeoverAwaitsIsFourTimesAsFast` | The replacement had dropped the short snapshot. It is back with 23 steps, **one more than before**, which is the window's slow start. |
| `DeliveryTest.sendsOnePacketPerNeighbourAndTick` | Two more packets for each host are heartbeats that moved from the control plane. |
| `SlowHostsTest`, `LoadBalancingTest`, the counter `shared_snapshots` | They required behavior that was changed or removed. |
| The other changed tests of the core and the system tests | As strict as before. No seed was changed, but `slow_link` is now one of three kinds, so a seed's faults differ. |
