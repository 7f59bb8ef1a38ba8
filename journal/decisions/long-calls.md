# Processor calls that take long, or never return

## Problem

The agent is silent during a call. A call that outlasts the lease (40 to 200 ms) starts a failover, the caller repeats its
request, and the successor blocks too: one call took 3 of 5 owners. Only the blocked process knows which request is at fault,
and nobody else can tell it from a pause or a crash, after which the request must be repeated.

## Options

| Option | Why not |
| --- | --- |
| The caller gives up after a number of failovers | It costs that many members, and drops ordinary updates in a series of crashes. |
| The successor runs repeated requests on a spare thread | The call still runs again, on every successor. |
| The watchdog renews the leases during the call | The member's other partitions stall instead of failing over. |
| Reject the request as soon as its call outlasts the lease | A first call loads classes for tens of milliseconds, and a loaded machine deschedules the agent. Ordinary fills would be rejected. |
| Start a new agent thread and abandon the old one | It would cost no member. But each row access would need a handshake with the new writer, and spinning threads would accumulate. |
| **The watchdog reports the running call to its caller** | Chosen. |

## Design

The watchdog polls every 5 ms. At its second sight of one call, it locks the call with a compare-and-set, which keeps the
agent from returning, and sends a report through the agent's transport. The agent pays one release store and one uncontended
compare-and-set for each call. The report announces no relay, or other hosts would route through the blocked process.

The caller does not send a reported request to a newer primary. If the reports end, it repeats the request after 500 ms. If
they add up to 500 ms, over all primaries, it sends a cancellation under the same sequence. That is an ordinary request: it
returns the recorded result if the call was committed after all, and otherwise commits a failure. Order and exactly-once thus
need no new rule. A caller in the blocked process reads the reports from its loopback queue before it sends anything.

The watchdog counts at most 50 ms for each poll, so a pause of the whole process is not held against a call.

Nor is [the wait for a core](starvation.md#a-starved-processor-call).

With five members in one JVM and default settings, spinning calls of 1 s, 2 s and for ever each ran once. Another member's
caller had `REJECTED` after 513 to 610 ms. Calls of 100 and 300 ms ran two to four times, and ended as applied or cancelled.

## Several calls

At first only the caller knew of a blocked call, and refused an identical one. Another caller, the same application after it had joined again,
or other arguments each cost another member, until no owner was left.

| Option | Why not |
| --- | --- |
| Suspend the processor after one lost member | One bad argument would stop every fill. |
| Reject the processor for that routing key | The book could not trade, although other arguments work. Other books still cost a member each. |
| Run a suspect processor on a spare thread | It would cost one member instead of two. But each further call leaves a spinning thread on a healthy member, and good calls pay two thread switches. |
| Retire the processor in the catalog | It needs a quorum just when members are lost, and an operator to undo it. |
| **Every owner hears of the call, and primaries decide** | Chosen. |

From 10 ms on, the watchdog also reports to 16 owners a poll, and the agent broadcasts the call's return. A primary rejects an identical
call, and every call of a processor that blocks two members. An admitted owner makes up for one lost member, so the suspension needs no
timer and no command. The oldest owner tells new members of the calls that never returned.

Deferring only identical calls during the first 500 ms was wrong. In the simulator, a second caller with other arguments blocked the successor
200 ms after the primary, before its epoch was active, and the partition stayed unavailable without the two. Now all calls of that processor
and routing key wait for those 500 ms.

## Bursts of short calls

A primary ran each message of up to 128 requests without a break, so calls of 1 ms, which nothing reports as slow, together outlasted
the lease. It now leaves the rest of a message at the head of its queue once the calls have taken a tick.

Four owners and a caller in one JVM, default settings, 2 s of calls for one routing key, one run each on an overloaded machine:

| Each call | New epochs before | After | Elapsed before | After |
| --- | --- | --- | --- | --- |
| 1 ms | 143 | 8 | 3.1 s | 2.4 s |
| 3 ms | 310 | 5 | 3.5 s | 2.3 s |
| 8 ms | 105 | 0 | 3.3 s | 2.2 s |
| 20 ms | 302 | 0 | 4.8 s | 2.1 s |

## Limits

- If the watchdog is late too, as in a pause of the whole process, the successor runs the call: nothing tells that case from a crash. The third primary does not.
- Calls that start on several primaries before the first failover block them all.
- With three hosts, two lost members are a majority of the voters. The cluster then waits until one of them joins again.

## Errors

A `StackOverflowError` could strike between linking a row into the call's hash chain and listing it for the cleanup. A later
call would then have found the stale row, and lost its write. The row is now listed first, and the pooled rows are dropped after
any `VirtualMachineError`. The interrupt flag is cleared after each call rather than each duty cycle, in which a file channel may follow.
