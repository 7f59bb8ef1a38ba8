# Bugs that the simulation found

No random seed has shown a wrong answer from the unmodified grid. Seed numbers refer to the commit at which
they failed; a later commit gives the same seed a different run.

## Fixed

### A replica stayed incomplete for partitions that it did not hold

Seeds 4064 and 7129 of the first 15,000. A power loss or a corrupt file marks every partition of a
directory as incomplete. The mark was cleared only when the member caught up in an epoch that named
it, so it stayed for all other partitions, however long the member ran. When such a partition later
moved to the member and every process was killed during the move, its reply did not count for the
cold start, and the partition needed an operator although nothing was lost.

The mark matters only to replica sets that name an earlier process of the directory. `Partition` now
clears it when there is none. Test: `earlierPowerLossOfNewBackupDoesNotBlockColdStart`.

### Restarted members never found the coordinator

Seed 6935. Members that are not voters save the cluster state at most every 500 ms. The voter roles
moved to processes that were not seeds, and then every process was killed. The voters elected a
coordinator, but the other members' saved states named none of them, and the coordinator contacted
nobody. Both groups waited indefinitely.

The coordinator now sends a notice every 500 ms to each seed and member address at which no member
runs. Test: `memberWhoseSavedStateKnowsNoCurrentVoterRejoins`.

## Found by a review, and fixed

These came from reading the data plane against its invariants. The random seeds had missed the first
four. Each test failed before its fix.

### An accepted loss of voters reused caller ids

This was a wrong answer. The surviving voter and the other members had saved an older cluster state than
the lost voters. The new coordinator assigned caller ids again, for which the replicas still had
completion records. A new caller's first update was acknowledged as `APPLIED` with another caller's
result, and never ran. Epochs could repeat in the same way, which would break log matching; no test
produced that. The random seeds check no answers after an accepted loss.

The state's version already jumped at such an election. Caller ids and epochs now follow it
(`ClusterState.skipLostIds`). They are 32-bit, which allows about 1,000 such elections in a cluster's life.
Test: `acceptedLossOfVotersReusesNoCallerIdAndNoEpoch`.

### A primary stayed closed after its log memory had been full

Unpublished entries cannot be evicted, so a burst of small requests with large writes exhausts the log
memory, and requests are refused. Only an allocation evicted, and only a request allocated. With one busy
partition, the primary refused updates indefinitely. In the random seeds, it is also a backup of busy
partitions. The check now evicts. Test: `primaryResumesAfterUnpublishedEntriesHaveFilledLogMemory`.

### An exception whose `getMessage` throws stopped the agent

The retry would then have stopped every later primary. Test: `exceptionWhoseMessageThrowsFailsOnlyItsCall`.

### Malformed messages had effects

All of these need a defective member, because the transport has a checksum. Test: `MessageFuzzTest`.

- A frame's send time entered the clock bound before the frame was validated. The bound never falls, so
  the receiver acknowledged updates before their release from then on.
- A damaged caller table in a snapshot stopped the agent. The transfer now starts again.
- A forwarded read without keys was answered as oversized, which failed the real read.

### A failed sync was not repaired without `FSYNC`

Seed 2594. The retried sync succeeds, but the dropped bytes stayed missing until compaction, and a kill
of every process before then needed an operator. The fault generator had been changed to count the loss
until the member's restart, which excused this. Storage now replaces every checkpoint once the disk works
again, and the generator counts the loss only until then. Test: `failedSyncIsRepairedWithoutRestart`.

`ReplicaStorageTest` had required the restarted log to be incomplete. It still does for a close before
the repair, and requires a complete log after it.

### Requests that exceeded a ring in one duty cycle were lost on each retry

Seeds 914, 2297 and 2624. A reader that is overrun skips to the ring's end, and the retry repeats the
burst. The send windows do not bound it, because each partition may always send its oldest request. A
member now sends at most 1 MiB of requests per duty cycle, into a ring of 8 MiB. Test:
`burstOfRequestsThatExceedsTheRingIsApplied`, whose updates took about 9 s of simulated time before.

### A row kept its old content after a refused read

A caller that ignored the status read a stale position. Clearing the row would be worse: it would read
as a flat position, and a put of it would be a delete. The accessors now throw. The check is in the
branch for absent rows. Test: `rowOfRefusedReadHasNoContentToReadOrPut`.

### Suspicions that were not confirmed

- A copy that is ahead of the log adopted by an accepted loss reloads itself:
  `copiesThatAreAheadOfAcceptedLossReturnToTheAdoptedLog` passed at once.
- `requiredBackups=0` and `clusterSecret` were added to the random seeds, and failed none.
- `hasNoUnsignalledGapUnderLossPausesAndCrashes` had been changed to wait for each leave. Its assertions
  were as strict, but no other fault overlapped a handover any more. It now injects one; 60 seeds passed.

## Open limits

**A forwarded read returns at most 60,000 bytes.** Seed 1492 read five large rows and got the
`GridException` that names this limit. The workload now stays below it.

## Two stalls that only 100,000 seeds found

- **Seed 80383: a pause stretched every retry timer.** A member paused for 6 s just after it had sent its first clock
  probes. Its only round-trip samples were 6 s long, and its first fetch, which was lost, had a timeout of four round
  trips. The transport now reports at most 50 ms.
- **Seeds 54695 and 79381: a snapshot never finished on a link that reorders.** A response of eight chunks advanced only
  as far as they arrived in order, and the rest waited for a retry with backoff. By then the log tail had moved on and
  the snapshot restarted. The follower now keeps chunks that arrive early.
- **Seed 50828 and others: a provable log was called unproven.** A second crash hit the new primary after it had adopted the
  log, but before its epoch was recorded as active. The next primary demanded a fence quorum of the older set again. An
  entry of a later epoch already proves that the older sets were fenced, and now counts, with a wait for the longest lease.

## The last four seeds of that run

| Seed at `6aadf5e` | Cause | Change | Test |
| --- | --- | --- | --- |
| 44886 | A voter's disk was full for 390 ms. Its role moved to a second process of another host, and that host then lost both disks. | A stalled voter is preferred to two voters on one host. | `VoterPlacementTest` |
| 66617 | A voter's old disk predated its first saved state, so it knew no cluster id and ignored vote requests. The other voters had not saved their commit flag, so they sent it no state. The first guess, an earlier node id, was wrong. | It adopts the cluster id of a vote request if a member that it asked has the same. | `coldStartCountsVoterWhoseOldDiskKnowsNoCluster` |
| 46671, 55967 | The old disk of a cold start was copied while its log was marked incomplete. | The oracle; see below. | `UnprovableLogCheckTest` |

In the last two, the other replicas see the same replies as after a power loss on one host and an old disk on
another, where opening could lose an update. I14 therefore requires unavailability. A history of each directory's starts
would tell the cases apart, but only helps with a backup taken in the short time between a loss and its repair.

The oracle injects the same faults and waits the same 20 s. Only then, and only if the generator itself knows that the copy
had lost data, it requires the exact status, accepts the loss once, and goes on to require every acknowledged update. Two
first versions of that check failed on correct states: the incomplete replica can be in an older set only, and the
stalled proposal can name a backup that has restarted since.

The RTT cap, the early chunks and the stalled voter now have scripted tests too:
`pauseDuringFirstProbesDoesNotStretchRoundTrip`, `SnapshotReorderingTest` and `stalledVoterStaysIfNoMemberCanReplaceIt`.
Each system fix in this and the next section was removed in a scratch copy, and its test failed.

## Found with `--faults RESTARTS`

That profile first failed in 4 of about 23,000 seeds. Two of them had causes from the table above.

- **The incomplete mark returned at each restart** (seeds 17035, 23412). It was cleared in memory for partitions that the
  member did not hold, but the record needed a checkpoint. When such a partition was proposed to the member and it crashed before
  its first checkpoint, a loss from any earlier time blocked the partition.
  Test: `earlierPowerLossOfBackupWithoutCheckpointDoesNotBlockColdStart`.
- **An accepted loss could not end a joint configuration** of which one half had no directory left (seed 50833). That half
  is now dropped. Test: `QuorumTrackerTest`.
- **A sole voter's old disk reused a term** (seed 109258). A member kept a ballot of the forgotten term, and refused its
  vote in the next cold start indefinitely. A restarted sole voter now skips 1,024 terms. Two restores of one copy can still collide.
  Test: `restartedSoleVoterSkipsTermsThatAnOldDiskMayHaveForgotten`.
- **A sole voter's old disk could roll back the partition table.** Reading the code for the previous seed showed this, and
  a scripted test confirmed it. The seeds reported their committed version, which is 0 until the commit flag is saved, so
  voters of a later group seemed to have no newer state. They now report the accepted version.
  Test: `oldDiskOfSoleVoterDoesNotResumeBesideVoterOfLaterGroup`.
- **A member that had just left reported a copied directory** (seed 118462), because its predecessor's last heartbeat was still
  fresh and was admitted. Test: `memberThatHasLeftIgnoresLateAdmissionOfItsPredecessor`.

## A silent voter's role doubled up on one host

I first left this case by choice, guessing that it was too rare. Seed 41607 at `2a02b45` then showed it: with three hosts, a
paused voter was replaced after 600 ms by a second process on another host, and that host lost one disk and corrupted the other.
A silent voter is now preferred to a second voter on one host for as long as it is a member, which is at least 5 s.
Test: `pausedVoterIsNotReplacedBySecondVoterOnAnotherHost`.

The cost: if a second voter crashes in that time, the coordinator needs the silent one back. After the removal the role still
doubles up, so that two hosts survive a process crash, and the loss of both disks of that host then needs an operator.

## Found after the slow agents were added

- **The first version of the primary shifter stopped the coordinator** (seed 284 and others). Agrona's boxed `get` returns
  null for the map's missing value, which was a count of 0.
- **A member that had left got a vote** (seed 29607 of 100,000, at `192847e`). Its delayed heartbeat admitted it again, the
  planner made it a voter, and one restart then ended the quorum. No answer was wrong. A vote now needs a heartbeat that confirms
  the admission. The departed member can still be listed for up to 5 s.
  Test: `delayedHeartbeatOfMemberThatLeftDoesNotMakeItVoter`.

## Do the seeds find the bugs that independent testing found?

Each fix was reverted alone, and seeds 1 to 200 were run. Those are the seeds of `mvn verify`.

| Bug | Failing seeds at 1aea36e | With the two faults below | Check that fails |
| --- | --- | --- | --- |
| [1](bug-001-late-frame-corrupts-copy.md), a late frame | 3 | Not run | A copy differs from its primary |
| [2](bug-002-failed-sync-hole.md), a failed sync (only the rewrite at a start was reverted) | 0 | 6 | Recovery |
| [4](bug-004-replicas-on-one-host.md), renamed hosts | 0 | 1 | Placement |
| [19](bug-019-close-stops-cluster.md), a close during a pause | 1 | Not run | A stop without a request |
| [26](bug-026-one-way-isolation-of-host.md), one-way isolation | 4 | Not run | The host is shown as up |

Bug 2 needs failed syncs, a restart and a power loss on every replica, which independent faults did not combine. One fault now does
all three. For bug 4, renaming whole hosts was not enough, so two directories now exchange their names. The first 1,000 seeds
with these faults found [a flapping placement](bug-new-ring-order-flaps.md) and
[a needless `accept-loss`](bug-new-moved-directory-counts-as-copy.md).
