# Noticing a dead source

## Problem

A book's owner knew a gateway only by its lease of 20 s, so [other processes traded that long](../bugs/bug-o25-orders-beside-dead-gateway.md) without the venue's fills.
The lease also decides when a statement is needed, and a statement can take minutes, or an operator. So one duration cannot serve both purposes.

## Options

They were compared by reasoning; only the last was built.

| Option | Result |
| --- | --- |
| A shorter lease | Each failover or long collection costs a statement. Programs that renew "every few seconds", as the manual says, stop working. |
| A second lease of 1 s that only refuses | Four renewals a second for each of up to 10,000 books, and the same programs stop working. |
| Each `OrderChecker` reads the members' states | `RESERVE` and `RESERVE_ORDER` have no checker. |
| **The owner asks the failure detector** | No further message. It needs `ProcessorContext.getCallerMemberId` and `getMemberUptimeMs`. |

## Up is not enough

A paused gateway is up again before it has read its socket. A refused order writes no row, so no row can record that the member was down.
The primary therefore reports for how long the member has been up, and the lease must be younger than that.
The gateway skips the first renewal after a late poll, and its next one covers the messages that have arrived by then.

A primary that has itself started after the member's return does not know of the failure, and trusts the lease.

## Result

On real processes with default failure detection, another process was refused 0.24 to 0.31 s after a `SIGSTOP` or `SIGKILL` of the gateway (four runs).
After pauses of 1, 3 and 8 s it was granted again 1.0 s after `SIGCONT`, with the missed fill booked and without a statement.

## A gateway that is behind

At first this case kept the lease of 20 s, because any bound on a lag is a threshold, and a low one refuses orders in each burst of fills. That was a wrong guess about the cost:
the gateway's own orders already wait for the same reports, and most of a burst can raise no worst case.

| Option | Result |
| --- | --- |
| Suspend the book | Each burst costs a statement, which adds to the lag. Not built. |
| The owner compares each report's age | It sees no report that is stuck, and none of another book. Not built. |
| **The gateway sends a notice** | No update unless it is behind. |

An unread message that is 250 ms old, also [in the socket](../bugs/bug-521-backlog-in-socket.md), stops every book of the session. A report that is read but not saved stops its own book, and only if it may raise a worst case; the fill of a reserved order does not.
The bound is the failure detector's, so a slow gateway is no worse than a dead one. A notice lasts at least as long, which bounds the updates of a gateway that stays near the bound.

The notices of a book are numbered, so a delayed end cannot undo a later lag. Each renewal repeats the number: otherwise an accepted loss of the end would stop the book for good.
A flag in the book's copied controls stops the allowances at once. It is not part of the count of unreconciled orders, which statements and exports interpret.

On real processes, a venue sent 60,000 fills and then another trader's order that took the book past its limit. Another process was granted 77 orders in the 9 s until that was booked.
With the notice it was granted none, and traded again 0.03 s after the order's cancellation was booked, without a statement (one run each).
At 700 fills/s, the script of [bug 269](../bugs/bug-269-lease-after-sequence-reset.md) saw no refusal on free cores. Beside a build on the same three cores, it saw two, within 0.4 s of a statement.

**What remains.** A fill that the venue has not delivered is unknown to everybody, so some window always exists; these 300 ms are a choice between it and false refusals.
A gateway whose updates do not arrive while its member counts as up can tell nobody. Closing that needs the second lease of the first table.
