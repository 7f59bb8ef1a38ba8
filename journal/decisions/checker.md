# The history checker

## Problem

Check every update and every read of a run with up to 2M updates/s and 20M reads/s, in processes that
are killed at any instruction, with no false alarm and without trusting the grid's timestamps. All
timings below were measured once on a loaded machine (32 cores, load average about 20), so they are
only indicative.

## Checking

A general linearizability checker searches for an order, which is exponential with unknown outcomes.
It was not tried. Each result carries the book's counter and the state after the update, so the order
is given, and a book needs one sort and a few passes.

Unknown outcomes decide how strict the check is. Options:

1. Accept any gap in a book that has an unknown update. One killed process would then hide a duplicate
   on the hot book, at the moment when duplicates are most likely.
2. Compare the number of gaps with the number of unknown updates. The digests do this.
3. Give each unknown update the range of counters that real time and its caller's order allow, and match
   gaps to ranges by earliest end, which is a maximum matching. Also require the row's next value to be
   a subset sum of the candidates (exact up to 12, a range beyond). Chosen for full histories.

At first, matching and subset sums were separate, so a fill that never applied could explain the counter of a mark that ran twice.
The replay now narrows the ranges first. An update that is in every fitting subset needs a counter there. One that is in none, or that a
final read lacks, cannot take one. 5,000 random valid histories at each of three failure rates gave no false alarm. Ambiguous subsets,
and marks that a later write hides, still err towards acceptance.

A synthetic history of 40M updates and 6.5M read samples (24 callers, 2M keys, Zipf, 15% on one hot key,
1,984 unknown outcomes, 3.2 GB) checks in 10.6 s with 8 cores, and in 10.3 s with `-Xmx2g`. Files are
mapped and indexed at 4 bytes per record, and only the books in progress become objects.

## Recording

A mapped file on disk survives `kill -9`, but faults on each new page and again after each writeback. A
mapped file in `/dev/shm` needs 3 GB. Neither was built. Each recorder has a pre-faulted ring and a
table of open updates in shared memory, and a thread drains the ring to disk. An update is written to the
table before submission and to the ring at completion, so the history holds one record for it, not two.
After a kill, the reader appends the ring's rest and the open slots. A kill between the append and the
release of the slot leaves the update in both; the reader compares ordinals with the last record.

Cost per read, in a loop with no grid (Zipf over 2M keys, one read in 8 timed):

| configuration | ns |
| --- | --- |
| History check and metrics, small pages | 100 to 116 |
| The same with `-XX:+UseTransparentHugePages` | 72 |
| The same on 1,024 keys, so with no cache miss | 44 |
| History check alone, on 1,024 keys | 14 |
| Metrics and the sampling decision alone | 20 |

The expectation was that the checksum would dominate. It is the cache and TLB miss on the per-key floor
(4 bytes per key). A floor per book would stay in cache, but cannot see one position regress. The timed
share now falls to 1 in 32 at high rates. Recording an update took 220 to 320 ns, including the test's
encoding of the result. The read loop allocated under 1 kB per 20M reads, for the per-second handover.
The floors are on the heap, and a ZGC heap gets no huge pages unless `shmem_enabled` allows them, so
workers pay the small-page figure. It is outside the timed read. Moving the floors off heap was not tried.

To see whether the samples find real staleness, `small.yaml` ran with `max_staleness=5ms` and
`release_delay=0ms`. Its history had no violation against 5 ms, and 2,490 `stale` reads against 1 ms.

## Several machines

1 MB holds about 25,000 records, of up to 7M per machine. Whole books alone cover only cold books: 4 of
2,000 in the history above, and never the hot one. So half of the sample is blocks of 16 counters that
all machines choose by the same hash. Any subset of a history can be checked soundly by allowing every gap.

One hash sum per book is useless once the book has a gap, and the hot book has one after every kill.
The digest therefore has a count and a hash sum per range of counters. The history above, split over six
machines, gave files of 816 to 850 kB in 3 to 5 s each; merging took 0.7 s.

## Bugs that tests found

- An unknown fill that had explained its position's change was marked as consumed, and then no longer
  explained the exposure's change. This false alarm appeared in the first random history with unknown
  outcomes.
