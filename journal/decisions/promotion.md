# What a copy spends on an update

## Problem

Every writer and standby applies every update. With real agents, sockets and rings in one JVM, that was 56% of a writer's time: 470 ns for each update, of which promoting took 255, appending to the overlay 130, and decoding 85.
Sixty copies on one machine need about 250 ns including the transport. The prototype applies a row in 125 ns, and an update has 1.2 to 1.4 rows after conflation.

## Method

A variant of `ApplyBenchmark` keeps two or three copies of 2M rows, evicts 1.3 MB before each duty cycle, and times the three steps. It loads several builds into one JVM, and alternates them every 20,000 updates.
The figures are medians of 60 such slices, in ns for each update. *Medium* has 6 primaries and 400 updates a tick, and *packed* 60 and 1,920. The machine's speed changed by up to 60% between runs, and equal builds in one run differed by up to 4%.

## Kept

| Step | Medium, before | After | Packed, before | After |
| --- | --- | --- | --- | --- |
| Decoding: `InliningLimiter` had kept the decompressor's small methods from being inlined | 62, 74, 64 | 52, 59, 56 | 55, 43, 47 | 46, 38, 41 |
| Appending: no decoded key object, and the rings' heads in fields | 81, 89, 91 | 78, 89, 88 | 78, 61, 59 | 74, 55, 59 |
| Promoting: one lookup whose segment and home slot are kept, a group's lines loaded together, and copies without a loop | 199, 230, 200 | 155, 173, 167 | 190, 161, 168 | 157, 128, 135 |
| All | 338, 397, 352 | 284, 326, 311 | 325, 266, 278 | 277, 219, 235 |

That is 12 to 18%, and no factor. The overlay's rules and the reader's layout are unchanged, so the model is too.

Promotion now follows the flush, because no message waits for it. With three hosts of three members, 200,000 updates/s and a release delay of 10 ms, update p50 went from 15.4, 15.3 and 15.8 ms to 16.5, 14.5 and 14.8. The first pair was disturbed by another load.

## Tried

One run each, unless noted.

| Option | Medium | Packed | Result |
| --- | --- | --- | --- |
| No undo record, to find its cost; two runs | -6%, -7% | -7%, -11% | Not built. A scan in another process would have to ask the writer for undo records, and a read that a promotion overtakes would start again. |
| Rings of 2 and 1 MiB, to find the cost of their misses | +4% | +1% | None. In the packed case this also promotes each write while it is cached, as a standby could. |
| Three lines of each home slot, then five more for displaced rows | +4% | -1% | Removed |
| Load the slot of the twelfth next row within the loop that writes | +53% | +62% | Removed. A load that misses stays in the reorder buffer, which holds only a few rows' instructions. |
| Batches of 48 or 512 rows instead of 128 | -6%, -10% | 0%, -2% | Not kept: the unchanged steps of the medium case moved as much. |
| Promote only every 20 ms, as a standby could; three runs on a disturbed machine | -9%, -9%, -6% | | Not kept: 0.1 cores for six standbys, against bursts of over 1 ms in processes that also submit updates. |
| One load of a row's tag, and no branch for its routing key; two runs | -2%, +5% | -2%, -3% | Removed |

**My wrong guess was that whole passes dominate, so that removing one would halve the cost.** The profile is flat: waiting for slots takes 21%, for the overlay's own lines 11%, and for the tables' roots 4%. No other method exceeds 5%.

## Not built

| Option | Estimate |
| --- | --- |
| A standby that promotes every 40 ms, and skips replaced writes | It halves the rows, but keeps those that miss the cache, and still decodes all. About 0.2 cores for six standbys, and bursts of 4 ms in a process that also submits updates. |
| Frames in the overlay's own layout, which a host copies in one piece | Four times the bytes to decrypt and forward, and one hash seed for all hosts. No gain. |
| Decoding straight into the overlay | About 10%. Gaps, listeners and fetches would need a second decoder. |
| A successor whose mapping only overlays the old writer's | It would replace the standby, about 1.1 cores in `medium.yaml`, but every read would need a second proof. |

In `medium.yaml` at `4b2aa8bf`, a writer took 0.46 cores, a standby 0.31, and a process that only submits 0.12. So a copy costs 0.19 cores there, or 475 ns for each update, and relaying 0.15.
Sending takes 13% of a writer, sleeping 7%, and the cipher 7%, mostly in the fixed cost of its five calls for each section.

**At full size the gain did not show.** Writers and standbys together took 4.3 cores before, 4.3 to 4.6 at `4b2aa8bf` with a trace, and 4.7 at `66c3cf40`. Those runs were on different machines, did not alternate, and include other changes.

## The batch by itself, with real processes

`d79d2764` and its child `2779eb15` ran `budget update --load-factor 3.33` with a shortened warm-up, at the same time on 8 vCPUs each, three times. The relays' agents took 5.1, 3.7 and 4.6 us for each update before, and 4.4, 3.4 and 5.0 after.
No run held the rate, and the first two were disturbed. The expected gain, 0.2 us for four writers, is below that noise, so **only the figures from one JVM show it.**
