# The example gateway

**Problem.** A fill must be booked once although the gateway can die at any point, and a reservation must not
outlive an order that was never sent.

- The gateway has no journal of its own. QuickFIX/J increments the expected sequence number after `fromApp` returns,
  so blocking there until the acknowledgement makes the venue the journal. The cost is one report at a time for each
  session. Pipelining would need a message store that saves the number only after the acknowledgement.
- A reservation is attempted once; reports are retried without limit. A late order has an old price, but a fill has
  happened.
- A timeout for reservations was rejected: the order may be live. At each start the gateway asks the venue about its
  reserved orders. The answers are ordered behind any resent fills.
- A report that can never be booked halts its book. Throwing would make the venue resend it forever and block other
  books; a session-level reject would leave the book trading on a wrong position.
- The kill test wraps `Grid` in a proxy that blocks before or after an update, so the gateway has no test hook. Killed
  before, the resent fill is `APPLIED`; killed after, it is `DUPLICATE`.

## Under load

`GatewayLoadTest` keeps orders flowing while it kills the gateway and the members. Two rounds passed. A run of 15 rounds
hung in its sixth: the session stayed logged on and exchanged heartbeats, but the venue answered nothing after sequence
number 4450. The gateway's log showed 4451 as resent, next to a new message from the application thread.

QuickFIX/J sends a resend without its send lock. MINA 2.1's codec filter has one output queue for each connection and
reuses the write request, so of two concurrent writes one can replace the other. The peer has already asked for
everything up to infinity, so it never asks again. No fill was booked wrongly, but orders stayed reserved and unsent.

| Option | Result |
| --- | --- |
| MINA 2.1.13 instead of 2.1.4 | A wrong guess: its `filterWrite` makes the same calls on the same shared queue. |
| Send nothing until the logon's resend is over | Not built: a venue can ask for a resend at any time. |
| A filter that serializes writes | Chosen. Of 200,000 writes from two threads, 1,011 were lost without it and none with it. |

With the filter, 15 rounds of three steps of 150 orders passed: 30 kills, and every position equal to the venue's.
