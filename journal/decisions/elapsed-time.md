# Elapsed time: retention and the processors' clock

The rules for a reboot of every host were replaced: see [bug 82](../bugs/bug-082-clocks-ahead.md) and [bug 83](../bugs/bug-083-clocks-behind.md).

## Problem

Retention counted the uptime of one primary, in sixteen marks. With 6.5 hours of trading a day, 24 hours was five trading
days, and each failover restarted the current interval. Processors had no clock at all, so a mark never aged.

The two users need opposite errors. An execution id that expires early books a resent fill twice, so retention needs a
lower bound of the elapsed time. A mark that looks young passes an order at yesterday's price, so its age needs an upper
bound. No single clock gives both once a wall clock has stepped.

## Options

| Option | Why not |
| --- | --- |
| The primary's wall time in each entry | One wrong clock expires every row. It also changes the entry's layout. |
| The median of the replicas' wall clocks | All hosts follow one time server, so they step together. |
| One clock that never goes back | After a step forward and its correction, it is useless for dates, and it has already expired the rows. |
| Time in the cluster state | It needs a consensus round for each reading, and a partition's rows could not be aged from its own log. |
| **Two clocks for each partition, continued from a record in its log** | Chosen. |

## Design

Within an epoch, both clocks follow the primary's monotonic clock. A system row holds a reading of each, together with the
boot id, monotonic time and wall time of every replica's host. Backups add such a sample to an acknowledgement once a
second. The next primary compares each host with itself, so a constant offset between hosts cancels out.

| Since the record | Lower clock (retention) | Upper clock (`getPartitionTimeMs`) |
| --- | --- | --- |
| Some host has not rebooted | The least monotonic difference. Wall clocks are ignored. | The greatest monotonic or wall difference |
| Every host has rebooted | The least wall difference of at least two hosts, read once the process has run for 10 minutes; otherwise nothing | The greatest wall difference, at once |
| A wall clock steps while running | No effect; the record is rewritten | The primary's forward steps count, because a suspended host looks the same |

The 10 minutes (at most a sixteenth of the shortest retention) cover hosts that boot with a wrong hardware clock, such as
one in local time, until NTP corrects them. What remains cannot be decided by any protocol: every host reboots, and every
clock stays ahead.

A mark alone does not date the rows that follow it, so the last 1.5 hours before a stop would have aged from the next
morning. Each mark therefore carries a deadline, and the primary writes the next mark before any entry beyond it. The check
uses the clock reading that each call already makes.

No file format changed: the records are rows of the system table, in ordinary maintenance entries. The marks row keeps its
first word, the expired version, and its length tells the two versions apart. The old marks have no times and were made
under an unknown retention, so they are dropped.

## Wrong guesses

| Guess | Counterexample | Now |
| --- | --- | --- |
| Rewriting the record after a step makes the step harmless | All clocks step back 30 days, and a reboot corrects them. Rows of 23 hours were 31 days old. | The lower record ignores backward steps within a boot. If the step was itself a correction, the next reboot's downtime is undercounted by that much, once. |
| The first samples of an epoch suffice for the upper clock | All hosts boot 30 days behind, and a backup is corrected. A night of 13 hours measured 3 s. | After a reboot of every host, each later sample of the epoch can raise it. |
| A set of one replica has only one clock to trust | One of three hosts returns alone, 30 days ahead, and expires every row. | One wall clock counts only if the record has one sample too. |
| A table without a retention has no marks | A retention is removed, and set again 3 days later. The old deadline dated every row, so a row of 1 s expired. | Every replicas-only table of the catalog has its deadline withdrawn. |

The mirror image of the first case remains: all clocks step forward, data is written, and a reboot corrects them. The upper clock then
misses that downtime. Ignoring forward steps in its record would count each of them again at every failover, including each correction at boot.

## Sweeping

The sweep visited 6 slots for each entry, whatever the entry wrote, and 256 slots per 100 ms when idle. It now visits 6 for
each written row. A visit finds 0.77 rows, so expired rows settle at no more than 1 / (6 x 0.77) = 22% of a table. A steady
budget of 1,024 slots a millisecond stays with an idle replica while most of its rows are expired. With 50,000 rows/s, 100
in each update, and a retention of 1 s, the rows take a constant 3.8 MB, and 7 KB 2.5 s after the load ends.
