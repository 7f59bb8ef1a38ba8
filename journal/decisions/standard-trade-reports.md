# Reading FIX 4.4 trade reports

## Problem

The venue contract required `ExecRefID` in a `TradeCaptureReport`, and a final count in its acknowledgement. FIX 4.4 defines neither.
A standard venue had [a cancellation booked as a trade](../bugs/bug-215-trade-report-cancellation.md), and [a reply ended before its entries](../bugs/bug-216-early-acknowledgement.md).
The options below were compared by reasoning; only the chosen ones were built.

## Finding an amendment's trade

The grid knows a trade by its `ExecID`. A standard amendment names the trade's `TradeReportID`, which no live `ExecutionReport` has.

| Option | Result |
| --- | --- |
| Halt for each entry without `ExecType` and `ExecRefID` | Safe, but each bust at a standard venue needs an operator. |
| Store each `TradeReportID` in the grid | A further row for each trade, and still unknown for a trade that only a live report has shown. A venue may also number the reports of each reply anew. |
| Reverse the amendment's own quantity | Reverses twice if the live bust was booked too. |
| **Resolve within one reply, and repeat the request for 8 days if the trade is not in it** | No stored state. It costs a long reply, only for a statement with such an amendment. |

The entries before the statement's own range serve only to resolve references. They are not applied, because their rows may have expired.

A correction that repeats its trade's `ExecID` needs an id of its own. `TradeReportID` may differ between replies, and two corrections can share a `TransactTime`.
It gets `EXEC_ID#N`, where N counts that trade's amendments; a reply that has the trade has all of them.

## The end of an empty reply

| Option | Result |
| --- | --- |
| Wait for `TradeRequestStatus=1` | Right by the standard. But the contract of 0.4 let a venue answer with status 0 and a count of 0, and such a venue's books would never resume. |
| Only suspend at a late entry | The next statement ends early again, without end, and the book grants orders in between. |
| A `TestRequest` after the acknowledgement | Proves nothing if the venue produces the entries on another thread. |
| **Wait 1 s, and suspend at a late entry** | No message tells "none" from "not yet", so some delay must decide. |

The delay decides only when the book first resumes. A late entry is still booked: it suspends the session, and lowers the next request's start. The delay applies only to [a session without a known trade](../bugs/bug-216-early-acknowledgement.md#a-first-entry-that-is-later-than-1-s).
The cursor stays where it was, so a restart loses nothing either.
