# One venue contract and one statement in the gateway

**Problem.** The gateway of `f50aa4d8` let a book trade until a heuristic found a fault. Each fix added a heuristic: from `1aea36e`, it grew from 3,759 to
5,697 lines, while the known wrong answers grew from 13 to 25. Its check after a loss asked for the status of each order that it knew. That cannot reveal an
order that it never saw, and it took 3.7 ms for each closed order, or 37 s for 10,000 after one lost heartbeat. Even when it found a difference, it could only
refuse orders, because a status has no executions.

**Decision.** A book grants orders only after a statement has matched, and every doubt has the same handler: suspend, and fetch a statement.
[The manual](../../docs/guide/gateway.md) has the contract. This replaces the id rules and the status checks of [fix-reconciliation.md](fix-reconciliation.md).

## What the gateway no longer needs

The old gateway had to decide whether messages were lost, and remember that across a kill. That took three files of its own, a session row in the grid, a
wrapper of QuickFIX/J's store, and a probe for resets. A process that starts suspended has nothing to remember, so all of those are gone, with their migrations.

## Races between a statement and live traffic

| Race | Options | Choice |
| --- | --- | --- |
| A fill falls between the two requests | With trades first, a listed `CumQty` can count a fill that no list has. With orders first, it cannot. | Orders first, and the second request only after the complete reply. It costs one more round trip. |
| A live report overtakes the reply | Applying entries as they arrive is bug N147. Holding live reports back books no fill at a venue that never answers. | Live reports apply at once. An order with one since the request keeps its state: if that is older than the reply, the newer reports are in transit. |
| An order is reserved before the suspension, and sent after the request | The reply omits it, and would release a working order. A list of orders to keep would add a second rule to the grid. | Each suspension starts a generation. An order is sent only in the generation of its last check, under the lock that the request takes. |
| A resent report is older than the reply, and its successor is gap-filled | | The request waits until the gap is closed, and any later session event abandons it. Request ids are random, so a resent reply completes nothing. |
| A busy order with a lost fill invalidates each statement | Discarding a stale statement would starve the book. | A stale statement is still applied, but resumes nothing. |

## Orders are never resent

Half of `OrderTracker` (564 lines) decided whether a stored order could still be resent. It also read the store once for each order, and QuickFIX/J scans its
whole header file for any message outside the last 10,000: 10,100 orders after 1,000,000 messages blocked the session for 73 s.

| Option | Result |
| --- | --- |
| Index the store, or read it in one pass | Not built. It repairs one caller, and the start and each `ResendRequest` still cost the whole history. |
| **`PersistMessages=N`, with no index** | No stored message is written or read. A `ResendRequest` gets a gap fill, and the statement releases what the venue lacks. |

A disconnected book is suspended, so no order could be stored any more anyway. The cost is that an order in flight at a disconnection is released and logged
instead of arriving late, at an old price.

## Identity

An order is found by its `OrderID`, or by its `ClOrdID` before it has one. A report that finds an order and contradicts it is not booked.
The first design halted a book when an order's `Account` changed. That was wrong: if the end of an order is lost, another book's order may reuse its ids within
the contract. The statement now decides that too. So a venue that renumbers its orders gets right answers, and pays one statement for each change.

The first design also let a killed gateway suspend nothing, which hid foreign fills for as long as it stayed down. Its books are now a lease.

Two checks remain in the gateway, because the totals cannot reveal their cases: a fill above the order's known price, and an amendment with a lower total,
which may belong to an ended order with the same ids. Both only request a statement.

## Costs

- Each disconnection, even without a loss, suspends the books for two round trips to the venue and the statement's updates.
- A statement lists every execution since the previous one, so it grows with the day's volume. Moving the cursor with live traffic would bound that, but
  would never recover a report that the venue omitted without a gap.
- A venue that answers neither request needs a statement file after each logon.

## Results

The gateway has about half its former lines. A statement of 10,000 working orders and 10,000 executions took 8 s from the logon, and 6 s after a lost
heartbeat. That is one run, with three members and the venue in one JVM on four cores, timed by log entries with a resolution of 1 s
(`GatewayStatementTest` with `-Dgateway.statementSize=10000`).

The first version was wrong in these ways. The seeded venue with its own ledger found the first three, which the tests of single cases had missed.

| Fault | Correction |
| --- | --- |
| An order ended during a statement that still listed it. The index had forgotten it, so its entry got a new key and stayed reserved. | The index keeps ended orders until the statement is applied. |
| That correction took a bust of an old order for such an end, and left a listed order with its ids unreserved. | Only a report that a working order can get counts as an end. |
| A second order with an open one's `OrderID` passed for a late acknowledgement. | Another `ClOrdID` without an `OrigClOrdID` is a contradiction. |
| A bust of a closed order with a wrong `Account` reconciled only that account. | Without an open order to confirm the book, all books are suspended. |
| A statement file went unnoticed while a request was unanswered. | The gateway follows the grid's state at every step. |
