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

A running gateway could also tell the grid that it is behind. But any bound on that lag is a threshold, and a low one refuses every process's orders in each burst of fills,
which [an earlier bug](../bugs/bug-269-lease-after-sequence-reset.md) counted as an outage at a lag of 8 s. That case keeps the lease of 20 s.
