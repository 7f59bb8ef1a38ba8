# Overload: a short queue at the primary, and no old marks at the caller

## Problem

After five times the sustainable rate, the backlog outlasted the load. Six processes on 4 cores still had an update p50 of 7 s three seconds later.

- A caller accepted every low-priority call during the first second of a backlog, and sent all of them. Fills waited behind them for seconds.
- A primary's queue was the sum of all send windows: 160 to 250 ms in a successor with cold code. No priority applies there.
- A backlog was served for up to 4 ms in one piece, during which no heartbeat left.

## Method

Three hosts with one process each on 4 shared vCPUs, untuned: 80,000 updates/s, then 1.5M/s with 97% marks for 5 or 6 s, then 80,000/s again, beside 100,000 reads/s.
The figures are of the last 3 s of the overload. The load threads take almost half of the cores, and the machine was busy: **the acknowledged rate of one build
varied from 110,000 to 340,000/s, so no step shows a change of it.** Rows of one group alternated. None of this was run at full size.

| Step | Fill p50, ms | Fill p99, ms | Local reads, % |
| --- | --- | --- | --- |
| Before | 354, 487, 919 | 2,332, 2,348, 4,596 | 95, 93, 89 |
| Unsent low priorities are refused; scaled windows; the service of 4 ms had arrived meanwhile | 241, 193, 172 | 1,275, 981, 885 | 49, 50, 59 |
| The same without the refusal; one run | 294 | 3,053 | 60 |
| The same without the scale; one run | 170 | 1,052 | 53 |
| The same without the long service; one run | 390 | 2,130 | 82 |
| **Heartbeats interrupt a long service,** and close the current time | 204, 333 | 1,124, 2,147 | 89, 83 |
| **The queue time is averaged over 200 ms** | 150, 118 | 726, 671 | 84, 91 |
| **An overload counts for 3 s, and for all partitions of the window** | 127, 119 | 363, 520 | 93, 92 |

In the first second after the overload, the fill p99 was 220, 380 and 470 ms before, and is 92 and 69 ms. In the next one it is 42 and 16 ms, against 124 and 19 ms
before the overload in the same runs. Duplicates were about one for each request timeout, 1,200 in a run of 2M updates.

`OverloadTest` is deterministic: a normal call waits for 24 others, for 88 without the scale, and for 172 without the refusal.

## Design

The primary estimates how long its queue takes, and each result message scales the caller's window by 5 ms divided by that. A queue that whole windows would make
`W` long settles at the square root of 5 ms times `W`, and the scale is below 1 only while a queue exists. A window that grows until the caller's latency rises
[had been rejected](request-repair.md), because a pause looks like a queue; the primary sees the queue itself.

An unsent request has shown its sequence to nobody, so the caller can remove the low priorities and renumber the others. It does so only while the primary is
reachable: the marks that wait through an outage are still applied.

## Wrong guesses

With an unsmoothed scale the p99 stayed at 1 s, and I changed the caller twice before I printed the windows. The scale alternated between 1/16 and 1: an empty
queue admitted all windows at once, and then most partitions had one request in flight. It had shown no gain in real processes until then.

| Attempt | Fill p50; p99, ms | Result |
| --- | --- | --- |
| Under overload, low priorities use half of the window | 168, 109; 1,283, 952 against 216, 184; 973, 1,149 | Removed. It was a few lines in a test build. |
| Sharing the overload, with a memory of 1 s and the unsmoothed scale | 127, 197; 839, 965 | No gain by itself. |
| A share of up to 1 MiB, for a hot key on a slow network | Not timed | Reverted. When results grow to 4 KB without warning, that burst is lost until the calls time out (`LargeEntryTest`). |

## What is left

The memory of 3 s and the estimate of the queue time were [later replaced](refusals-with-capacity.md), and sessions now refuse on the submitting thread.

A fill still takes 120 ms under this overload, and the first second's backlog is accepted by design. Refusing a call costs the agent a visit; a session could refuse it
on the submitting thread. A successor's first burst is still one whole window from each caller.
