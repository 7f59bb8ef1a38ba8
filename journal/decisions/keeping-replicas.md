# Keeping the replicas that exist

## Problem

Three hosts hold 8 million rows at 9,000 updates/s. One owner pauses for 1 s, and another host crashes 2 s after it has resumed.
About 54 of 60 partitions then stopped for 8 to 12 s. There were two causes, and the first hid the second.

1. After 600 ms of silence the owner left the placement, and the planner rebuilt the learners from the target alone. The resumed
   owner deleted all 60 replicas, just before it was assigned them again.
2. With that fixed, an isolation instead of the pause still cost 17 to 20 snapshots. An isolated primary executes its own host's
   updates until its lease ends, and one conflicting entry made it load the whole partition.

## Results

The longest stall on the healthy host. Three untuned JVMs shared 3 saturated cores of a busy machine, and the builds alternated.

| First fault | Build | Stall, ms | Snapshots |
| --- | --- | --- | --- |
| Pause | Before | 11,673; 9,025; 8,370 | 60; 60; 63 |
| Pause | Replicas kept | 709; 205; 367 (a compilation shared the cores in the last) | 0 |
| Isolation | Replicas kept | 2,777; 3,361; 2,406 | 20; 19; 17 |
| Isolation | Kept and patched | 468; 398; 261 | 0 |

The target of 300 ms is missed in four of six runs. In the one that was traced (468 ms), the crashed host was the coordinator, and its
successor proposed the new primaries 280 to 330 ms after the crash.

## Keeping a replica

A member discards an unassigned replica only when the partition has all its backups, **counting its own host as available**. The
obvious rule, `hasAllBackups`, fails: while one of three hosts is down, one backup is all that the hosts allow. A grace period would
have been another threshold. The planner also keeps a former replica as a learner until the partition has a spare backup, because
with more hosts the new target need not name it. A primary sends nothing to a learner that is down.

## Dropping conflicting entries

Only the last option was built.

| Option | Judgment |
| --- | --- |
| Reload the own checkpoint and log | A checkpoint may contain the conflicting writes, and all partitions share one log, which would be read whole. It needs a new record type. |
| An undo log in memory | It costs every update, and a restart loses it. |
| **A patch from the source** | It costs nothing until logs conflict, and works for backups and after restarts too. |

The source names the last position that the logs may share. The replica sends the keys that it wrote after that, and gets a snapshot
of only those rows and the caller table. It replays the log over that, beside its old state, and merges the result in one step.
[An earlier entry](state-transfer.md) rejected this because the replica would have no valid log meanwhile; loading beside the old state
removes that. To the ownership protocol a patch is a snapshot, so no rule and no disk format changes.

**A wrong guess.** A conflicting expiry mark lets a replica remove rows that no entry names. The first version refused any patch with
such a mark. The simulator writes one every 12 ms, so 300 seeds had only 3 patches, all in one seed. A patch now completes if its own
marks have expired those rows too, which gave 24 patches in 15 seeds.

## Limits

A whole snapshot is still needed if the common position has left either log tail (64 MiB for each member), if the conflicting entries
wrote more than about 2,400 keys, or if the replica lacks the epoch that the source names. A patched replica writes a whole
checkpoint before it acknowledges.
