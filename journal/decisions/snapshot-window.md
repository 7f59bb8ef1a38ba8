# Snapshots at the speed of the link

## Problem

At the firm's load, a restarted host took 11 to 28 s to read locally. In `medium-maintenance`, two leaves lasted for 58 and 75 s, nearly until
the load ended. In bug 97, a partition of 97 MB was unavailable for 4 s. A snapshot got one response for each round trip, of one
chunk for a copy, and the source sent every new entry a second time with it.

## Where a restart's time goes

Each member logs these steps if its start takes over 2 s. The figures are from `medium-faults` on 32 cores, with only the window built.

| Step | Time, s |
| --- | --- |
| Until the member opens its directory | About 3, by subtraction |
| An empty directory | 0.5 to 1.0 |
| An owner's directory | 2.4 to 8.1; 14 to 16 in `medium-maintenance` |
| Admission | 0.4 to 0.8 |
| The copy of 2 million rows (189 MB) | 3.4 to 5.4 |

**A wrong guess:** that round trips were the limit. With the window, the receiver's CPU time was. It inserted rows at about 1 µs each with cold
code, half of that in growing its segments by a quarter at a time. Sending a row costs its source 40 to 90 ns for the scan, so one copy costs each of five
primaries under 0.1 s. That is why copies still load from the primaries, and not from another host's copy.

## What was built

1. **One window for each receiver.** A request names the missing chunks by a mask, so a loss repeats only those. The window is halved when all chunks of a
   round have waited over 2 ms in the network. That delay comes from the clock bounds, at the receiver's previous poll. A round-trip time would include
   the wait for two saturated agents, and shrink the window when it is needed most.
2. **Time slices** after the live work, at both ends. A snapshot that an epoch waits for gets three quarters of a saturated agent instead of one.
3. **The source is a backup, and outlives a change of primary.** Every such change had restarted the load, and the second crash of bug 97 is one.
   The snapshot counts only if both the source's log and the new replica's end in the current epoch.
4. **A chunk announces the size of its table.** Segments split while they are short, and then grow by a factor of 4.
5. **The pushed entries are replayed,** so nothing is sent twice, and the log tail is needed only for gaps.
6. **A first checkpoint uses the idle time,** instead of a fixed 80 MB/s.

Passive loading of a sibling's chunks is deleted: a standby waits for the leader and imports its rows. Private copies now load one by one.

## Results

Bug 97: six JVMs with only the first-tier compiler on 4 shared cores, an MTU of 1,500, and 1.5 s between the crashes. Each pair of builds alternated.

| Build | Outage, s | The old build, s |
| --- | --- | --- |
| 1, 5 and 6, and slices without urgency | 3.40; 4.52 | 4.17; 3.71 |
| All | 1.75; 1.56; 2.09 | 4.79; 4.41; 5.28 |

So the window alone gains nothing there, as an earlier attempt had found too (commit `75b97e03`: 3.2 to 3.4 s, and 1.8 to 2.5 s with a faster checkpoint).
**The target of 1 s is missed.** The replacement starts 0.6 s after the first crash, loads for 1.4 to 2.0 s, and then writes its checkpoint.
Items 2, 3 and 4 were not measured apart in this test. Item 4 alone, for 2 million rows in one JVM, alternating:

| | Without | With |
| --- | --- | --- |
| First load, ns for each row | 536; 418; 435 | 367; 292; 386 |
| Third load | 374; 400; 407 | 192; 243; 235 |
| One chunk in the third load, p99, µs | 716; 751; 853 | 530; 636; 621 |
| One chunk in the first load, p99, ms | 1.6; 1.2; 1.3 | 7.4; 1.3; 7.4 |

The last row is its cost, and misses the aim of 1 ms. **A wrong guess:** that all segments grow within the same few chunks. Varying their steps at random lowered
the p99 of later loads from 2.6 to 3.1 times the median to 1.7 to 2.0 times, but a process's first load kept 5 to 7 ms. That cause is untraced.

One book at 130,000 updates/s saturated four JVMs on 4 cores, and a backup left and restarted. The builds alternated.

| Build | From the restart until it has joined, s | Unwritable, ms |
| --- | --- | --- |
| Old | 25.5; 23.8, both after the load had ended | 168; 222 |
| With buffered entries | 11.6; 15.0 | 141; 251 |
| Final | 14.0; 13.5; 14.7 | 301; 301; 248 |

In the simulator, an empty host on a link of 255 to 732 Mbit/s is healthy 100 to 190 ms after its bytes could have arrived, and the
others' updates take at most 31 ms (`TransferTest`).

## Entries ahead of the chunks

The first version buffered each entry until no older chunk was left. In `medium-maintenance`, on a machine that lost much time to other tenants, the hot
partition's new replica then did not finish for 45 s, and the leaves waited for it. Its members repaired up to 1,054 gaps. The probable cause: 2 MB of buffer hold a fraction
of a second of that partition, a saturated receiver's chunks wait longer, and fetching the overflow falls behind the log tail. Four cores did not reproduce it, and show no gain from the change.

A replica now applies entries at once. A chunk replaces no newer row, and each delete is repeated once no older chunk is left. Copies and patches still
buffer: a copy's changes are conflated, and a patch is short. **This has not been run at full size.**

An exhaustive model of two keys covers both ways to replay, patches, and chunks from a lagging or divergent member. Its 570,734 cases hold, and each of six
mutations fails. It has no expiry marks and no fencing, and a review found two bugs there: a restart that fetched from a primary that had only fenced, and a load across a skipped epoch.

## Not solved: an owner's restart

Replaying the disk log takes about 1 µs for each entry, and the log is up to four times the replicas. The member cannot read before that ends. At the
full load the result is then useless: the primaries' log tails cover only a few seconds, so it loads snapshots anyway. A pause or a light load does catch up from the log.

| Option | Result, for a log of 800 MB |
| --- | --- |
| Replay in batches of 56 KB for each partition, and read only the chunks in the first pass (commit `9f9eefc8`) | 7.0; 6.7; 9.2 s of CPU time against 8.7; 6.8; 8.9. The profile is flat. Removed. |
| Compact at twice the replicas | Not tried. By estimate it halves the time, and triples the checkpoints of every owner. |
| Join first, and replay in the background | Not built. It is the only way to 5 s. Admission, fencing and `accept-loss` all assume that a running member has read its log. |

## A day's execution ids

One run on 32 cores, with 6 hosts of 2 processes. It made 51 million fills, and killed a host at 200,000 fills/s before and after most of them.

| Execution ids | Unwritable, ms | Unreadable, ms | Rejoin with an empty disk, s | One partition, MB |
| --- | --- | --- | --- | --- |
| 3 million | 256 | 166 | 5.0 | 9 |
| 51 million | 108 | 66 | 5.6 | 73 |

They do not slow a failover, but restoring all replicas had not finished 30 s later, against about 6 s. An id takes about 150 bytes on each of three replicas,
21 GiB in all. The compact set for each trade date is not built.

## Failed updates of a large book

They are marks that their caller refuses, because its requests have waited for the send window for a second. One book at 60,000 updates/s, half of them from
one caller, had none at a round trip of 3 ms. At 40 ms, that caller alone refused 5% of all marks, with the same load on the owner. The runs on 60 VMs had a fixed
window of 32 KiB, an eighth of this one, so that is their likely cause; they were not repeated. A cap of 1 MiB instead of 256 KiB was rejected: results that
grow without warning then overflow the caller's socket. In `medium-maintenance`, failed marks coincide with saturated owners instead.
