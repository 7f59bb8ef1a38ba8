# Online backup, and restore at any size

## Problem

A backup needed a stop of the cluster, and fitted only the same addresses and partition count. An export lacks open orders and execution ids. In a trial, a copy of the live
directories started only after an accepted loss.

## Reading

| Option | Result |
| --- | --- |
| Scan the local copy | It has no replicas-only tables and no ages. |
| Copy the owners' disk logs | It needs file access on every host, and ties the backup to the directory format and the partition count. |
| Store the fuzzy snapshot and the log entries as they arrive | Cheapest for the command, but the log's encoding would become a stored format. |
| **Load each partition as a learner would, then write its rows** | No new message. The command holds six partitions at a time, and the format is only rows. |

A replica's snapshot includes entries that may never commit. The command is a member that copies no table, so the change stream already tells it each partition's epoch and committed index.
It keeps a snapshot once that stream shows the snapshot's index in the same epoch, and a closed timestamp after its start, which excludes a deposed primary. A new epoch starts that partition again.
Without this wait, `OnlineBackupTest.omitsAnUpdateThatNeverCommits` restores a deposit that was never committed. A no-op update would prove the commit too, but fails on a full disk, when a backup matters most.

The catalog is fetched after the last row, so it describes every row. The caller names one routing key to be read last: a name is registered before any book stores its id.

## Writing

| Option | Result |
| --- | --- |
| Write data directories offline | It needs the placement in advance, and a second implementation of the log. |
| One put for each row | A log entry, a result and a completion record for each row, and no way to pass an age. |
| **Ordinary updates, each with up to 16 KiB of one routing key's rows** | Replication, order, retries and back pressure are those of any update. |

**Closed until complete.** The creation record's catalog has the backup's id, and `Grid.join` waits while it does. Setting it after the creation would let an application in first.
That catalog also has the tables, so a wrong layout is refused by the usual admission. It omits the processors, or a build that has dropped one could own no partition.

**Two restores at once.** My first plan relied on idempotent writes. It had two faults. A slow attempt could overwrite rows after the other had opened the cluster; a check of the catalog on the
primary does not prevent that, because a new primary may hold an older state. And one attempt's age could cover the other's young rows, which would expire early. So each partition has a system row
with the current attempt, combined with the loss epoch. The last step empties it, and from then on every step is ignored.

**Retention.** Rows expire by version, not by a stored time, and a new partition mixes rows of many old ones. So the backup groups rows by a lower bound of their age, the restore writes the oldest
first across all files, and after each group it adds a backdated point to the partition's append history. Ages keep six leading bits, so that the partitions share few groups.
One caller's updates apply in order, so nothing waits between groups. The time between backup and restore does not count, because only wall clocks could measure it.

**Partition times** continue from the highest, as after a reboot of every host, so stored marks are invalid rather than too young. The cluster starts with a loss epoch, which
leaves every book unreconciled without the core knowing what a book is.

## Two faults after the snapshot protocol changed

Snapshots then got a window, and began to replay the entries that the primary pushes. All backup tests still passed; reading the new follower showed two faults.

- A snapshot could now complete outside the handler that stopped the export's follower. If the follower's next response came late, it applied further entries while the rows were being written, so a file could mix versions.
  An almost simultaneous reply nearly always stopped the follower in time: the test had to lose that one first.
- An export gets no pushes, so it fetched its entries only after the last chunk. If a snapshot outlasted the log tail, it started again for ever, and each new chunk counted as progress. The export now shows
  the follower each chunk's log position as an empty push, and only a new highest chunk count resets the timeout.

## Figures

Three members, the load (20,000 updates/s on 2.2M rows) and the command shared three cores of a busy machine, so the command's own CPU time delayed the updates. The two rows ran one after the other, not alternately.
The firm's load on its own cores was not measured here.

| Compiler of the command | Backup, s | Its CPU time, s | Update p99 before; during, ms | 20M rows without load, alternating, s |
| --- | --- | --- | --- | --- |
| Default | 13.2, 10.9, 13.2 | 14.3, 12.4, 13.2 | 38; 145, 191; 200, 65; 172 | 18.7, 17.6 |
| **C1 only** | 9.0, 9.1 | 8.2, 8.4 | 24; 73, 50; 73 | 29.0, 26.9 |

The launcher selects C1, because the usual size matters more. `STATEGRID_JAVA_OPTIONS=-XX:TieredStopAtLevel=4` undoes that for a large cluster.

With 2M rows on real processes, a member was killed during the backup, the first restore was killed, and a member was killed during the second, into 17 partitions instead of 60. All positions were equal afterwards.
