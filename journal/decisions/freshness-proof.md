# The freshness proof

## Problem

Each read must prove, in the reading thread and in about 100 ns, that its copy is at most 1 ms behind
the primary. Reads must never go backwards within a process. Clocks are not synchronized.

## Options

| Option | Result |
| --- | --- |
| A flag that a background thread sets when frames arrive | Proves nothing after a pause of either thread, or when a frame waited in a queue. |
| Wait for every copy before the acknowledgement (Ignite) | One paused process stops all writers. It had the lowest update rate of the three peers. |
| Heartbeats with a send time | Needs every frame to be applied within 1 ms of being sent. On shared cores or a 1 to 3 ms network, few reads qualify. |
| **Closed timestamps with timed release** | The primary promises ahead of time, so the copy has `releaseDelay` more slack. Updates pay that delay. With a zero delay it is the previous row. |

## A section stands alone

The first plan was one sequenced stream per primary, with records that open and close partitions, a
retransmit buffer, and one closed timestamp. Instead, every frame has a 24-byte section for each open
partition: epoch, log position and closed timestamp. With 128 partitions that is 3 KB per tick for the
whole cluster, whatever its size. In exchange:

- there is no stream state to lose, so a relay that drops, repeats or delays frames cannot make a copy
  look fresh;
- a lost packet affects only the partitions that had entries in it;
- a partition whose lease runs out stops alone;
- a gap, a failover and a join are all the same repair (`state-transfer.md`).

The closed timestamps are in one dense array (16 cache lines), because each heartbeat invalidates them
in every reading core.

## Monotonic reads without a lock

The read time is `max(high - staleness, min(low, closed), floor)`. `high` falls when a better clock
sample arrives, so a later read could use an earlier time.

1. A seqlock around the clock bound, whose writer raises the floor. The writer must read the clock
   inside its critical section, so a paused agent would block all readers. Rejected.
2. Every read raises a shared floor. That is a contended write on each read. Rejected.
3. **Only a read that returns a version released after `low` raises the floor**, to that version's
   release time. `low` and `closed` never fall, so no other read can be contradicted. This happens only
   when the clock bound is wider than 1 ms, and only for rows that changed in that window.

All lower bounds have the same slope, and so do all upper bounds. Each is therefore one volatile long.

## Forwarded reads

Answering "as of the caller's read time" needs old versions at the primary, so every primary would
need a full copy, also of replicas-only tables. Answering as of now raises the caller's floor beyond its
copy, so each forwarded read causes the next. Instead the primary returns its newest rows with *their*
release time, and the caller delivers them when that time has passed, like an acknowledgement. A row
that has not changed lately has an old release time: no wait, and no effect on the floor. A hot row
waits for up to one release delay. Meanwhile the read is retried locally in every duty cycle.

While a copy is late but advancing, the read is not sent at all. It is answered locally, as of the start of
its call, once the closed timestamp gets there (`real-machines.md`).

## Early reads on a fast link: found by the checker

The first run of `lan.yaml` on an overloaded machine had 1,990 `stale` violations, all of one kind: a
read lacked a write that *another process* had read 1.0 to 1.9 ms before. No read was behind the owner.
The other process was early. Clock samples include the wait for the receiver's next poll, saturated agents
polled every few milliseconds, the bound grew wider than 1 ms, and `high - staleness` passed the true time.

On a slow link that is unavoidable for hot rows, and bounded by the round trip. On a link with a 50 us
round trip it is a wrong answer. A read that would return a version released after `low` is now refused if
the bound has ever been narrower than half the staleness limit. Rows that did not change in the uncertain
window are still read locally. Kernel receive timestamps would remove the polling delay, but they are on
the wall clock, which can step.

## Early reads on a packed machine

Sixty hosts on eight cores had 10 `stale` violations of the same kind, by 1.1 to 1.5 ms. The only path to
an early read is a link that counts as slow, so the likely cause is that saturated agents never took a
sample below 0.5 ms in their first 10 s. A member that is bound to a loopback address now treats no link
as slow. Two more runs without the change and two with it had no violation, so the runs do not confirm the
cause; `EarlyReadTest` covers the rule. Real hosts that are saturated from their start can still mistake a
fast link for a slow one.

## The lead is a setting

Both rules above chose a consistency level from timing, and the second exempted the only environment that the tests
used. An independent checker then found 2 to 31 early reads in each run with busy CPUs and non-loopback addresses,
and 36,607 with a one-way delay of 3 ms. All three checkers had an allowance for exactly that.

| Option | Result |
| --- | --- |
| A better estimate of the idle round trip | A process that is saturated from its start has no idle sample. Any estimate can be wrong, and then so is a read. |
| A boolean `early_reads` | The distance between two processes is then the width of the bound, which has no limit. No checker can enforce it. |
| **`max_read_lead`** | A version released after `low` is returned only if its release time is at most `low + max_read_lead`. True time is at least `low`, so the lead is proven by each read, like the staleness. |

The check is in the branch that only a recently changed row takes, so other reads execute what they did before.

With the default of 0 on a slow link, a refused read was sent to the primary at once, because the copy counted as
fresh. That answer needs a round trip, while the copy can answer after the width minus `max_staleness`, which is
always less. Such a read now waits (`SlowNetworkReadTest`: no read forwarded or refused at a round trip of 6 ms).

To show that the checks can fail, the reader was given 8 ms more lead than configured. The oracle failed 8 of 60 seeds, and
the history checker failed a scenario with a one-way delay of 3 ms. Unchanged, that scenario had 89% local reads with the
default and 99% with `max_read_lead=8ms`, and no violation in either (one run each).

`ReadLeadMonitor` samples the widest bound four times a second and reports after 12 equal samples. It cannot tell a
slow link from a saturated host, which is why it only warns.
