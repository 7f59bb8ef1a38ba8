# Sustained overload

## Problem

An overloaded partition did not give back pressure; it gave nothing ([243](../bugs/bug-243-overload-outlasts-load.md), [244](../bugs/bug-244-backlog-expires-in-flight.md),
[245](../bugs/bug-245-long-entries-overrun-backups.md)). [The earlier rules](backlog-at-callers.md) refuse low priorities, and every test of them ended before a backlog
reached `update_timeout`. From then on, each queue that serves its oldest item serves one that is about to expire.

## What the caller does

| Question | Options | Choice |
| --- | --- | --- |
| When is a request too late to send? | With half of the timeout left: a split of 5 to 10 s would then fail calls that used to succeed. With a few smoothed latencies left: an outage raises that mean for many samples. | Four times the lesser of the last two round trips, one measured at a time. An outage prolongs only one. |
| How is it removed? | Renumbering the later ones, as for low priorities, completes it out of order. A cancellation costs a log entry. | The channel stops sending until nothing is in flight, and then skips the sequences, which the protocol already allows. That idles for one round trip in each window. |
| When does a session refuse? | By the age of the oldest unsent update: at five times the capacity, 5 s of work are accepted before that age is 1 s. | By the count that the partition completes in a tenth of the timeout, measured from one result to another. An outage has no results, so its updates are accepted. |
| Whose count? | One for the partition. That was built, and [starved idle sessions](../bugs/bug-362-backlog-starves-session.md). | Each session's own. |

Futures have no such limit. They wait up to their timeout, as documented, and the first rule keeps their throughput.

A primary's window scale lapsed 200 ms after a result. A long queue makes results rare, so it opened the windows that it should have closed. The scale now lasts while requests are in flight.

Even at its floor of 1/16, a window holds 150 short requests, which is 6 s of calls of 40 ms. I first let the scale fall to 1/255 for each partition. [That failed](../bugs/bug-364-slow-calls-fill-window.md),
and throttled a slow partition's fast neighbours too, so it is gone. Instead a backlogged channel has in flight what it completes in three tenths of the timeout.

## What the primary does

**Expiry.** Tracking each caller's lowest awaited sequence would be exact, but needs state for each caller and partition, and does nothing for reads. Instead each message says how long it may
wait: three quarters of its caller's remaining time. To the protocol, a dropped message is a lost one, so no checked rule changes. Time in a socket buffer is not counted.

**Turns.** A turn was 4 KB of requests, which is 870 ms at 10 ms a call. It now also ends after 2 ms.

**Fairness between callers.** A halt must not wait behind the fills that it is meant to stop. A queue for every caller would add a hash lookup and cache misses to each message of the main job.
Serving first the callers with nothing in flight needs no state, but a burst's first message has nothing before it either. So a caller gets its own queue only once its calls have exceeded a turn.

**Unreplicated bytes.** The script of bug 245, with 7 JVMs on 4 cores; one run each unless stated:

| Step | Reloaded replicas | Longest wait of another process, s |
| --- | --- | --- |
| Release 0.4, as reported | 35 to 80 | 3.7 to 7 |
| At most 4 MiB uncommitted | 27 | 3.2 |
| And a queue for each slow caller; two runs | 39, 38 | 2.1, 1.2 |
| The control, whose windows are right, with that code | 10 | 0.5 |
| And waiting for the slower backup, if it lags by under 500 ms | 0 | 1.3 |
| **Waiting only for a backup that repairs a gap;** four runs, on cores shared with other clusters | 0 | 4.2 to 5.7 |

I expected the first step to suffice. But a commit needs only the faster of two backups, so it bounds nothing for the other one.
The next wrong guess was that waiting for any slower backup costs one pause. A distant one never falls 500 ms behind, because the primary waits for it, and so it throttled every burst:
the simulation's bound for slow hosts failed in seed 4. With the last step, 4 of 400 such seeds miss that bound, and so do 4 in release 0.4.

A window that slides instead of emptying keeps long results in a buffer that compacts, so `LargeEntryTest` saw 4.6 MB instead of 2.6. That buffer now grows by half instead of doubling.

## One book at seven times its capacity

Four callers offered 25,000 calls/s of 200 us for 40 s, and repeated each update without a result. A fifth process sent 20/s to that book, and 20/s to another partition of its primary.
The commits alternated on one 32-vCPU machine; the new one was `565d2829`.

| | Release 0.4, three runs | With these rules, three runs |
| --- | --- | --- |
| CPU wait of the whole run of about 115 s, s | 25, 19, 91 | 443, 651, 53 |
| Acknowledged in the worst second; in the median one | 0; 0 | 1,859, 1,919, 3,118; 3,574, 2,646, 3,467 |
| `UNKNOWN` | 501,000 to 508,000 | 0 |
| The fifth process's longest success in that book; in the other partition, ms | 9,900 to 10,000; 38 to 89 | 25 to 34; 20 to 34 |
| Normal service after the load fell | Not within 5 s | In the third second |

In the undisturbed run, the worst second had 84% of the best one. Independent testing halted a book of the risk model beside 450,000 offered fills/s: that took at most 0.4 s from
another process, and 0.9 to 2.4 s from one that was flooding it, whose halt keeps its place behind its own fills.

## When all cores are short

`medium.yaml` offers 400,000 updates/s. The new code was `d39f6eb9`. No run had a violation.

| | Release 0.4 | With these rules |
| --- | --- | --- |
| On 16 of 32 vCPUs, two runs: thousand updates/s | 204, 206 | 193, 203 |
| Their `UNKNOWN` | 99,469, 119,533 | 0, 0 |
| Their median latency from the scheduled time, s | 3.7, 2.4 | 5.8, 5.3 |
| On 32 vCPUs, alternating: thousand updates/s (CPU wait of the whole run, s) | 397 (95), 371 (537), 193 (462) | 395 (66), 113 (452), 76 (1,168) |
| Their primary changes | 0, 0, 0 | 12, 28, 0 |
| The same with `565d2829` | 399 (25), 398 (19), 399 (91) | 400 (53), 118 (443), 173 (651) |

With evenly scarce cores the throughput is nearly equal. **When the hypervisor withholds cores, the new code did worse in all four such runs than the release in its two,** and it changed primaries in a
run with little wait. Neither was traced. The suspect for the former is the runner's single loop: one partition's back pressure stops its updates to all others, as it would in an application written that way.

## On 60 machines

The question, written before the run: does the hottest book of `full-maintenance` still stop on saturated hosts, where each of 240 callers has the smallest window, and do smaller
windows cost throughput there? One machine cannot hold that run.

60 VMs of 4 cores, untuned, with `fsync` and `max_read_lead=4ms`; one run each on the same VMs, the new code first. It had the scale down to 1/255, and lacked the last step above and the fixes of 362 and 364. Neither had a violation.

| | Release 0.4 | With these rules |
| --- | --- | --- |
| Updates/s in the 150 s of faults, of 397,000 | 350,794 | 374,681 |
| Acknowledged fills; marks, % | 92.2; 84.1 | 97.7; 89.3 |
| `UNKNOWN` | 799,326 | 3,057 |
| Longest outage of a key, s | 23 | 7.8 |
| Local reads, %; cores | 68.2; 125 | 71.7; 124 |
| Acknowledged fills; marks in the 20 s after the faults, % | 100.0; 98.3 | 99.7; 95.5 |

The collapse is gone, but **the goals of every fill and 2 s are missed.** Nearly all remaining failures are `NOT_APPLIED`, and after the faults the same four hosts have the most in both runs.
Those had 0.15 to 0.48 idle cores. The outages at the two leaves were not traced. The last row is worse. One run cannot tell whether that is noise or a cost: the runner submits from one loop, so back pressure from
one partition holds up its updates to all, and it drops those that are 5 s late.
