# A raised price was not reserved if a fill reported it first

- **Found by:** review of the valuation, then reproduced through the FIX gateway.
- **Symptom:** A buy of 100 at 5 was repriced to 9, and its first report was a fill of 1 at 9. Once another trade had set the mark to 5, the rest
  counted 495. A buy of 400 was granted, and the fills gave 1,309 under a limit of 1,000.
- **Cause:** A report without an order price repeats the trade's, so `ReportedOrders.applyTerms` ignored an order price that equalled it.
- **Fix:** The gateway requests the order's status when a fill has a new `Price`. The report processor is unchanged.
- **Failed attempts, both undone after a retest:** Replacing the limit price with a worse trade price left the real one's effect on the mark
  unreserved after a busted, mispriced fill: the exposure reached 1,266 under a limit of 1,000. Raising only the reserved price kept 4,900
  instead of 490 reserved after such a fill's correction.
- **Rejected:** A component in `ReportArguments` that says whether the venue gave an order price. A primary of the previous release would reject
  ordinary fills during a deploy, so it needs a new processor version.
- **What remains:** Another caller of the report processor must apply a status report with the new price itself. The gateway misses it too
  if that fill has no `Price`: a retest reached 1,164 under a limit of 1,000, as on `b2d5a27`.
- **Test:** In `MarkEffectTest`, `buyKeepsEffectOfLimitPriceAfterMispricedTrade` and `keepsReservedPriceAfterMispricedTrade` exclude the attempts.
  `tradeRaisesReservedPriceOfLimitOrder`, `reservesEffectOfBuyPriceThatTradeReportsFirst` and `reservesEffectOfSellPriceThatTradeReportsFirst`
  are expected to fail.
