# An upgraded book did not wait for a gateway without open orders

- **Found by:** independent, model-run testing.
- **Symptom:** After an upgrade, one gateway's statement or `reconcile --confirm` resumed a book whose other gateway had not started, and so without that venue's latest fills. In release 0.1's data, a session also released the orders of one whose name extends its own.
- **Cause:** The book knew only the sessions of its open orders and suspensions.
- **Fix:** Its first source, or its confirmation, registers each session that its stored trades and closed orders name. A trade's key ends the name with a date, so it also tells a sub-id from a `ClOrdID`.
- **Cost:** One scan of the partition's trades and closed orders for each upgraded book. A gateway that has traded the book within the retention, but no longer serves it, must be retired. Still open: a session without a stored trade. Its open order `S/DESK/a` of release 0.1 has the same key as the order `DESK/a` of the session `S`, and holding each such order would leave books with slashes in their ids suspended after an ordinary night.
- **Test:** `BookUpgradeTest.waitsForGatewayThatHasOnlyAStoredTrade`, `keepsFirstReleasesOrderOfLongerSessionThatHasTraded`; `keepsFirstReleasesOrderOfLongerSessionThatHasNotTraded` is expected to fail.
