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

With five members in one JVM and default settings, spinning calls of 1 s, 2 s and for ever each ran once. Another member's
caller had `REJECTED` after 513 to 610 ms. Calls of 100 and 300 ms ran two to four times, and ended as applied or cancelled.

## Limits

- The first report must arrive before the failover ends. If it is late or lost, the successor runs the call and reports it in turn.
- Different calls that never return each cost a member. The caller refuses only an identical call, which is what an
  application's retry loop submits.

## Errors

A `StackOverflowError` could strike between linking a row into the call's hash chain and listing it for the cleanup. A later
call would then have found the stale row, and lost its write. The row is now listed first, and the pooled rows are dropped after
any `VirtualMachineError`. The interrupt flag is cleared after each call rather than each duty cycle, in which a file channel may follow.
