# A week of execution ids in memory

## The problem

A fill took 131 bytes of row memory for 7 days: 70 for its id's row, and 61 for its entry in the execution log ([bug 262](../bugs/bug-262-execution-ids-fill-memory.md)).
The hot key gets 864M fills in 8 hours, and 4.3G in a week of five days. The retention's slack can add a sixth day. So 48 GiB, the largest default, allow 59 bytes for a day,
11.9 for the week, and 9.9 for six days. The comparison must be exact, and a fill should cost no more CPU time or log bytes than before.

The constraint that shapes everything: **a log entry holds whole rows.** A row has about 60 bytes of overhead, or 153 if it is long. Long rows save memory, but each fill logs the row that it changes.

## The limit

A set of n ids among U values needs log2(U/n) + 1.44 bits for each. A fill's identity also has its side, 1 bit, and its instrument. Ages cost almost nothing in arrival order.

| Ids | Where they occur | Limit, bytes | Reached, with the log |
| --- | --- | --- | --- |
| One counter | A venue's session with one book | 0.13 | 1.33 |
| 240 prefixed counters, of which the position gets 30% | The runner's hot key | 0.5 | 1.35 |
| The same counters over many books of 1,000 positions | The runner's other fills | 3, and 3 for time and quantity | 11.4 |
| Random, 4.3G of 64 bits | Hashed or generated ids | 4.3 | 8.3 |
| Strings, with quantity, time and order | The trade processor, and a gateway's ExecID | about 20; a UUID adds 12 | 200 or more by calculation, unchanged |

So random ids fit 48 GiB within 2.3 times their limit, and no disk is needed for the target. They can never fit a host of 16 GiB: the limit alone is 17 GiB.

## The design

| Part | How | Why |
| --- | --- | --- |
| Streams | Bits 24 to 55 of an id select a stream of the book. An id above the stream's last is appended to a head of 32 bytes, which is flushed to pages. Others search the pages by bisection. | A new id of a counter needs no search. The head's key is an int of the arguments, so the existing `KeyPredictor` prefetches it. |
| Buckets | Each position has a linear hash table over a bijective hash. A bucket stores only the bits that its index does not imply: 6 bytes from 2^18 buckets on. A delta row is flushed to a base row after 16 ids. | With entries of e bytes and bases of S, a fill logs about sqrt(2eS) bytes. One row for each bucket would log S. |
| Which one | A book starts at most 1,024 streams in a window. An id without a stream, or below its stream's last, goes to the buckets. | Random ids would start a stream each. |
| Expiry | Each entry has its window, a 64th to a 128th of the retention. It has expired when the window's row has. | Later ids rewrite a row, so its own expiry says nothing about its first id. |
| Execution log | Varints; one entry for each millisecond; every 16 and 256 pages are merged once, and [summaries](../bugs/bug-440-import-after-many-fills.md) skip merged rows. | A merge copies each entry once, while appending to a long page copies it many times. |
| Earlier releases | Their rows stay in `risk.executions`, are looked up first, and expire by themselves. | No migration. `catalog set-retention` names the same four tables. |

Three rules keep the shortcut "above the stream, so new" exact. Each has a mutant that `ExecutionIdsPropertyTest` detects.

1. An id that goes to the buckets from below a stream renews the stream's head, so that no new stream starts below it.
2. A position that has had an id without a stream searches its buckets for every id, until that window has expired.
3. A stream never takes the key of an earlier release's row.

A window's row is renewed at most once a second. That relies on the 200 ppm by which the grid outlasts a retention; `PartitionTimeTest` now checks it.
Windows follow [the retention in force](../bugs/bug-520-retention-change-doubles-trade.md).

## Figures

One thread ran the real processor, `Invocation`, `EntryPacker` and `ReplicaRows`, with a primary's prefetching and a simulated clock. Log bytes are the packed rows of the entry.
The machine was shared, and times vary by 20%. Each run ended by repeating 1% of its fills, which were all duplicates.

| Fills | Row bytes, before; after | Log bytes | Time, us |
| --- | --- | --- | --- |
| Hot, one counter, 6M | 131; 1.33 | 187; 175 | 2.3; 1.6 |
| Hot, 240 counters, 100M after and 6M before | 131; 1.35 | 190; 176 | 2.5; 1.8 to 2.0 |
| 2M positions, 240 counters, 12M | 135; 45, most of it once for each position | 175; 171 | 2.7 to 2.9; 2.9 to 3.5 |
| 200,000 positions, fills 22M to 30M | about 131; 11.4 | not run; 185 | not run; 3.3 |
| Hot, random, 6M | 131; 17.6 | 186; 197 | 2.3; 4.1 |
| Hot, timestamps, 6M | 131; 17.6 | 192; 203 | 2.6; 4.3 |
| Hot, random, 100M | 8.69 | 233 | 4.9 |
| Hot, random, 200M | 8.31; allocated 8.21 | 259 | 5.4 |
| 2M positions, random, 12M | 135; 86 | 177; 207 | 2.7; 5.4 |

The two long random runs preceded the last two steps below, which do not touch the buckets but add about 8 log bytes. 1,000 hot fills make 1.3 rows, or 15 if random, instead of 1,250.

`FillBenchmark` ran three saturated members on three or four cores. CPU time is the sum of their agents.

| Fills | Runs of each | Disk bytes, before; after | CPU time, us |
| --- | --- | --- | --- |
| Hot, 240 counters, 2M | 3 | 210; 196 | 9.1 to 11.6; 6.7 to 10.2 |
| 200,000 positions, 240 counters, 3M, before the first compaction | 2 | 209 to 211; 200 to 204 | 15.1 to 16.7; 12.8 to 16.3 |
| Hot, random, 2M | 3 | 232; 229 to 250 | 9.2 to 10.5; 12.3 to 14.8 |

The second row's old build also had an older core. A crash of the primary stopped the book for 18 to 27 ms with 2M random ids, and for 33 ms with 15M. No cluster ran with 100M.

**Missed:** random ids cost more time and log bytes than before, and so does a cold position's fill on the primary. A large table has four cache misses in sequence that nothing prefetches, and logs about 110 bytes.
The retention of 7 days with trading on all seven would need 53 GiB for random ids.

## What was tried

| Step | Result |
| --- | --- |
| Only buckets, with bitmaps for blocks of 128 ids (`3713c963`) | Hot counters took 2.3 bytes, and random ids 9.7. But cold positions, which have 73% of the fills, took 5.0 us instead of 2.1, and 12% more log bytes. I had expected the bytes to be the problem; it was the cache misses. |
| Long keys in new tables instead of string keys | 5.0 to 4.0 us. Not enough, and it changes `set-retention`'s tables. |
| Streams, and buckets without blocks (`89cc4756`) | 4.0 us beside 2.9 for the old code, and 7% fewer log bytes than that |
| A prefetched row that says when the window was renewed; heads padded to a constant length | 3.4 us beside 2.7. The window's row had taken 15% of the time, and growing heads kept leaving their slots for blocks. The padding costs 8 log bytes. |
| A page's length in proportion to the ids of a flush | Hot counters: 1.59 to 1.35 bytes. Cold ones: 190 to 185 log bytes. |
| Splitting a bucket when a sampled one is long | It never stops at a constant load, because outliers recur. A model's mean load fell from 6.4 ids to 3.0 in 40 retentions; a second sample only slowed that. The table now counts a sample of each retention's inserts. |

Rejected on paper:

- **A table for each period.** Every fill would search at least eight.
- **Ages by the partition clock.** A step of a wall clock can lengthen them, so ids would expire early.
- **A log record that appends to a row.** It would remove the delta rows and most log bytes. But replay over a fuzzy snapshot, patches and write batches all rely on whole rows.
- **A B-tree.** It adapts to every form, but each fill would copy four or five long rows.

## Tried: trades in buckets

[A prototype](packed-trades/prototype.patch) for `5020c968` gives a bucket's entry a payload: the whole id, instrument, quantity, order hash and time. A repetition or a second leg restores the trade's row from it, so the comparison stays exact.
It covers the trade processor only; busts would restore the row in the same way. The patch also makes `FillBenchmark` send trades: 2M on one position, with ids of 18 characters, to three saturated members on four cores.

| Trades | Runs of each | Row bytes, rows; packed | Disk bytes | Agents' CPU time, us | 48 GiB at 30,000/s last |
| --- | --- | --- | --- | --- | --- |
| Without an order | 2 | 208; 49 | 186; 530 to 640 | 7.9 to 9.5; 13.0 to 15.6 | 2.3; 9.8 hours |
| Each with its own order | 1 | 601; 447 | 265; 610 to 650 | 14.6 to 16.8; 16.6 to 20.5 | 48; 64 minutes |

Every sampled repetition after a failover was rejected. It was not kept:

- It bounds nothing. The retention of a week needs under 12 bytes for each, and the id, the order hash and the time alone take more.
- I had expected the trades to be the problem. A closed order's row takes 390 bytes for 7 days, so real traffic gains a quarter.
- It triples the log bytes of every trade, also where memory is ample, and adds a stored format for good.
- A gateway's trade is rewritten by its next statement, and a statement file scans those rows, so it needs more than this.

A fix must move closed orders and trades out of memory together, which is the disk tier below.

## Not built: trades in streams, and a disk tier

A trade's row has mutable state for busts, corrections and statements, and several processors scan its table. An unamended trade that a statement has listed could move to a stream,
if its id ends in a number, with quantity, time and order hash. It would return to a row at an amendment. The scans must go first.

A disk tier would hold the bases and pages of closed windows, with a filter of about 10 bits for each id in memory. That is 1.3 bytes instead of 8.3, and gains nothing for counters. What stands in its way:

- A processor cannot wait. A filter's hit must park the request and read the page on another thread, without reordering its caller's later requests. At 1% false hits, the hot key parks 300 times a second.
- Checkpoints, snapshots, backups and restores scan rows in memory, and the log is the only file. All need a second, immutable kind of file, with its own damage and full-disk handling.

## O30

The design does not change it. A second fill that equals the first in every argument cannot be told from a resend. Storing a fill's quantity would expose a reuse with another quantity, for at least one more byte; it was not built.
