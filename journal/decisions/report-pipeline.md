# The gateway's report pipeline, replacements and allowances

**Problem.** A session booked one report per round trip, about 200/s, and synced its sequence number after each. The target was 20,000/s, with no report acknowledged before it is saved.

## Keeping the order of reports

The Spin model requires that a close or a confirmation follows its order's fills, although an `UNKNOWN` update is repeated behind later ones.

| Option | Verdict |
| --- | --- |
| A close waits for its order's fills | Each partly filled order that is canceled costs a round trip, so an IOC flow stays at 200/s. |
| A queue for each order in the gateway | It reorders reports between orders, and needs a second index. |
| Rely on `CumQty`: a close that overtakes a fill keeps it reserved | Safe, but each timeout would suspend the book for a statement. |
| Number each book's reports, and let the book refuse a gap | Chosen. It costs two longs in a row that a fill writes anyway. A repeated old report is now a no-op too; before, it was applied again. |

The gateway's index of open orders needed each outcome before the next report. It now takes what the report says, and corrects itself if the book differs and no later report has changed the entry. Spreads, amendments and resent reports do not say, and wait.

FIX acknowledges a message only by the stored sequence number, and by answering a `TestRequest` or `Logout`. The file gets the oldest unsaved number every 20 ms, and session messages wait for the pipeline.

| `GatewayBenchmark`: 80,000 reports a round, with the venue and three members in one JVM on three shared cores | Reports/s |
| --- | --- |
| First run, six rounds | 5,900, 12,100, 19,000, 23,000, 26,400, 22,500 |
| Second run, eight rounds, with a profiler | 6,300, 16,100, 19,900, 26,400, 22,400, 26,500, 23,400, 23,300 |

The first rounds are compilation. The members' agents took 1,751 samples and the session's thread 1,101, of which a third built `OrderReport` four times; it is now built twice.

## Replacements

A second reservation for the difference needs no new state, but cannot express a higher price without counting the quantity twice: an order of over half the limit could not be repriced. Raising the order's own price at once
would keep it raised after a desk's refusal. So the order has the pending terms beside its own, and holds the larger of each. The first rule for clearing them was "a report reaches the pending quantity". It fails for 200, down to 50, up to 150:
a fill at 200 clears the 150, and the confirmation of 50 then releases too much. They are cleared by the replacement's id, and only one may be pending.

## Allowances

`MaxAllowance` is off unless set. It needs a copy of all positions, which a released gateway lacks, and one order can no longer take the last part of a limit. The example's settings have it.
An order from an allowance waited for all earlier reports, which under load is one round trip. It now waits only for those that can raise a worst case.

Reading found one leak: a venue's rejection can overtake the allowance's record, which then reserved a dead order. A rejection now leaves the same mark as an early close.
