# A fill passes the limit if the tick has ended since the grant (open)

- **Found by:** independent model-run testing of the risk model.
- **Symptom:** With 800 at a tick of 10, a sell of 1 at 14 was granted. After the tick's expiry or an import, its fill gave 11,186 under a limit of 10,000.
- **Cause:** Under a valid tick an order reserves no effect on the mark, and without one its fill sets the mark.
- **Fix:** None. Both attempts below made the bug's test pass, and were undone.
- **Test:** `MarkEffectTest.fillStaysWithinLimitIfTickExpiresAfterGrant` is expected to fail.
- **Untried lead:** The reference model has no negative marks after an expiry.

| Attempt | Result | Test in `MarkEffectTest` that fails with it |
| --- | --- | --- |
| Reserve the effect also under a valid tick | A book that a tick has moved past its limit cannot offer its position above the mark, so it must cross the spread to reduce it. 14 other tests of the risk model failed, one with "rejected an order that fits". | `grantsPassiveSellUnderTickPastLimit` |
| Keep an expired tick if only the fill's price would pass the limit | Worse than the bug. The book shows 79 at 10 although the newest price is 14, and grants further buys past its limit. `LimitPropertyTest` read -915 for an exposure of -1,340. | `rejectsBuysOnceTickOfGrantedSellHasExpired` |

**Why no fix is possible.** The grid decides twice: at the grant and at the fill. It can neither cancel an order at the venue nor refuse a fill.
At the grant, a book whose feed will stop equals one whose feed continues, so any refusal there also refuses the ordinary order.
At the fill, the quantity is 799 and the newest price is 14, so any result below 11,186 understates the exposure. A running feed would report
that price, and give the same exposure.

From the end of the tick, the order's effect counts in every check, so no further order is granted on that side.
`CHECK_ORDER` then rejects the order, which tells an application to cancel it.
