# A restored directory is a moved directory

## Problem

Three members were stopped and copied with `cp -a`, acknowledged a quantity of 900, and were restored. They served 100, and `status` exited
with 0 ([bug 74](../bugs/bug-074-old-directories.md)). A sole member (K12) and the replicas of one partition (N136) had the same fault.
We had called this unknowable, because the restored bytes equal those of an ordinary restart. That was wrong: the file system's metadata differs.

## Decision

A node id belongs to its files, as it does to its address. A directory without a valid stamp takes the existing path of a moved directory,
so no quorum rule changed: one is tolerated, and more need `accept-loss`. It never regains its former id; otherwise a start at a wrong
address and then at the right one would give an old copy its full vote.

| Identity of a file | Result |
| --- | --- |
| Inode number | A prototype on ext4 missed a restore, because the number was reused. |
| Change time | The prototype gave a false alarm after `chmod -R`. |
| The JDK's `creationTime` | Silently becomes the modification time without birth times, and `cp -a` preserves that. |
| `statx` birth time, with the inode number on local file systems | Chosen. FUSE and network file systems may renumber inodes at a mount. |

The first two layouts below were rejected on paper.

| Layout | Result |
| --- | --- |
| The stamp's identity in the `node` files | Each replacement must be ordered with the votes, which then wait for a file system journal commit. |
| The identity in the name of an empty file | A live copy that lasts over a second finds the name gone, and has no stamp with which to overwrite the original's. |
| Two files that each hold their own identity | Chosen. They have their own thread, and `node` records only that a stamp exists. |

The stamps are replaced because `rsync` or `cp` over the original can keep inodes. One valid file suffices: after a power loss, a new file
may expose the block of its predecessor. A start first syncs the file that it keeps, since a killed process may have left it in the page cache.
A copy is recorded in `node` before it gets a valid stamp. Without birth times the member runs, and reports `RESTORE_UNDETECTABLE`.

The cost is one thread, and a file sync and a directory sync a second. With two voters and no witness, one restored directory now needs an operator.

## What no member can know

Each case has two runs with equal inputs, one of which must be served.

| Case | The run that it equals | What we do |
| --- | --- | --- |
| A volume snapshot of a quorum (rest of 74) | A power loss at the time of the snapshot, and a late restart: data and metadata are the same. | An assumption. Deleting `stamp-*` declares the restore. |
| A minority accepts a loss during a network partition (75, 76) | For the minority, the majority's destruction; for the majority, the minority's crash. | Only an operator can fence, so `accept-loss` requires each absent host by name. Restored voters no longer count as a majority. |
| A second `init` on erased seeds (77) | A first installation. | `cluster_id` puts the missing input into the configuration. It is not compared, or each recovery would lock out new members. |
| A guest is frozen with all its clocks (14) | A read just before the freeze: the same memory and clock reading. Only a round trip could differ, and a local read has none. | An assumption. |
| Every host of a partition reboots (82, N80) | A short reboot with wall clocks that are ahead, in which rows must stay. | A limit. Rows expire late and never early, so no duplicate is applied. |
| A port rejects packets (N68) | An exited process. | `stop` reports it as unconfirmed, unless `--assume-exited` names it. |

## The loss epoch

A processor must be able to distrust its rows after an accepted loss. A counter would repeat when one backup is restored twice, so the cluster state
holds a random value. The state that lets a partition open without proof also replaces it, so no update runs in between. One value for the whole cluster
also alerts intact partitions, but adds only 9 bytes to the state.
