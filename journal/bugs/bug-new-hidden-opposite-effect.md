# Other orders hid an order's effect on the mark

- **Found by:** independent model-run testing of the risk model.
- **Symptom:** Without a tick, a sell above the mark was granted while the buy side was past its limit. The fills gave 2,900 under a limit of 2,010.
- **Cause:** The opposite side was checked only if the order raised its amount. That amount is a maximum, which an equal sell, or buys
  reserved at an earlier mark, had already reached.
- **Fix:** A reservation uses the test of `CHECK_ORDER`, which leaves out the other orders of its side. Both also compare the move that fills
  can cause at the order's price with that at the mark.
- **Rejected:** Comparing with the move without the order. Beside a lower buy, that would refuse a reducing sell at the mark.
- **Cost:** Four more passes over the instrument's price levels for each reservation; not measured.
- **Test:** `MarkEffectTest.checksSellWhoseEffectEqualSellHides` and `checksSellWhoseEffectValueOfBuysHides`;
  `grantsSellAtMarkPastLimitBesideLowerBuy` guards ordinary use.
