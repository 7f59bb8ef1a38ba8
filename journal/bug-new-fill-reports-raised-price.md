# A raised price was not reserved if a fill reported it first

- **Found by:** review of the valuation, then reproduced through the FIX gateway.
- **Symptom:** A buy of 100 at 5 was repriced to 9, and its first report was a fill of 1 at 9. Once another trade had set the mark to 5, the rest
  counted 495. A buy of 400 was granted, and the fills gave 1,309 under a limit of 1,000.
- **Cause:** A report without an order price repeats the trade's, so `ReportedOrders.applyTerms` ignored an order price that equalled it.
- **Fix:** Such a price raises the reserved price of a limit order. If it is worse than the stored limit price, it also replaces that.
- **Rejected:** Replacing the limit price with a better one. After a price improvement, that releases the effect of the real limit price on the mark.
  A component in `ReportArguments` that separates the two cases: a primary of the previous release would reject ordinary fills during a deploy.
- **Cost:** If reports lack the order price, a sell's rest stays reserved at its highest fill price.
- **What remains:** Without a valid tick, the effect of a sell's raised price on the mark counts only from the first report in which that price
  differs from the trade's.
- **Test:** `MarkEffectTest.tradeRaisesReservedPriceOfLimitOrder`; `reservesEffectOfSellPriceThatTradeReportsFirst` is expected to fail.
