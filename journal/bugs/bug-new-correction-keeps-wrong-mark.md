# A price correction left its trade's wrong price as the mark

**Found by** independent model-run testing of the clients and the gateway.

**How it showed.** Without a valid tick, the exposure stayed at 100 or 200 for 1,000, and an order passed the limit.

**Cause.** Only the report that changed the position stored the update that had set the mark ([bug 59](bug-059-correction-sets-mark.md)).
A correction through another session, or of a trade from the trade processor, found none. Also, two corrections with one id and
one quantity counted as equal whatever their prices.

**Fix.** The trade row and the row that sessions share also store that update. A correction stores its price.

**Other options.** The price in the gateway's report id would have changed the ids of stored corrections, so that a resend after
the upgrade would apply them again.

**Cost.** 8 bytes in each of the three rows. A correction that returns to an earlier one's id, quantity and price equals a resend,
and is ignored.

**Test.** `ReportProcessorTest.correctionReplacesMarkThatTradeProcessorHasSet`, `secondCorrectionWithSameIdReplacesPriceOnce`;
`GatewayIdentityTest.correctionReplacesMarkThatOtherSessionHasSet`.
