# A raised price was not reserved if a fill reported it first

- **Found by:** review of the valuation, then reproduced through the FIX gateway.
- **Symptom:** A buy of 100 at 5 was repriced to 9, and its first report was a fill of 1 at 9. Once another trade had set the mark to 5, the rest
  counted 495. A buy of 400 was granted, and the fills gave 1,309 under a limit of 1,000.
- **Cause:** A report without an order price repeats the trade's, so `ReportedOrders.applyTerms` ignored an order price that equalled it.
- **Fix:** Such a price raises the reserved price of a limit order. Its stored limit price stays, so no open amount falls.
- **Failed attempt:** Also replacing the limit price with a worse trade price. A retest busted a mispriced fill, which left the effect of the
  real limit price unreserved: the exposure reached 1,266 under a limit of 1,000.
- **Rejected:** A component in `ReportArguments` that says whether the venue gave an order price. A primary of the previous release would reject
  ordinary fills during a deploy. With a new processor version, it would remove both the cost and the rest.
- **Cost:** If reports lack the order price, an order's rest stays reserved at its highest fill price, even after a bust or a correction.
- **What remains:** Without a valid tick, the effect of a raised price on the mark counts only from a later status report.
- **Test:** `MarkEffectTest.tradeRaisesReservedPriceOfLimitOrder`, `buyKeepsEffectOfLimitPriceAfterMispricedTrade`. Expected to fail:
  `reservesEffectOfBuyPriceThatTradeReportsFirst`, `reservesEffectOfSellPriceThatTradeReportsFirst`, `statusReleasesPriceOfMispricedTrade`.
