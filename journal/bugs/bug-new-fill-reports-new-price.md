# A new order price that a fill reported first was not reserved

- **Found by:** a model-run trial of an untried lead, on real processes of `b2d5a27`.
- **Symptom:** A buy of 100 at 10 was repriced to 30, which only its fill at 30 reported. The rest reserved 900 instead of 2,700, and an order past the limit was granted. A lowered price was ignored too.
- **Cause:** The report processor cannot tell an order price that equals the trade's from a missing one, and takes no lower price from a report that may be late.
- **Fix:** The gateway knows whether the report has a `Price`. If an execution changes it and the order stays open, the book waits for the order's status.
- **Rejected:** Taking every trade's price would overwrite the limit price of a sell whose fills have no `Price`.
- **Cost:** One status request and a short suspension for each such change, as with a pegged order. For other callers, see [the report processor's case](bug-new-fill-reports-raised-price.md).
- **Regression of the first version:** In an independent model-run retest, a venue repeated `LastPx` in `Price`, and each price improvement suspended the book. A second version only requested the status, and ordinary reports overtook the replies. Such a fill now requests nothing (`priceImprovementInPriceSuspendsNothing`), and gives a market order no price (`fillPricesOfMarketOrderSuspendNothing`).
- **Still open:** A sell's raised price, or a buy's lowered one, is ignored until the next status if it equals the fill's (`reservesRaisedSellPriceThatEqualsTradePrice`, expected to fail).
- **Test:** `GatewayIdentityTest.reservesPriceThatFillReportsFirst`; `fillsWithoutNewPriceRequestNoStatus` guards ordinary fills.
