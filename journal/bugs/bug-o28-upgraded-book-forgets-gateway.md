# An upgraded book did not wait for a gateway without open orders

- **Found by:** independent, model-run testing.
- **Symptom:** After an upgrade, one gateway's statement or `reconcile --confirm` resumed a book whose other gateway had not started, and so without that venue's latest fills. In release 0.1's data, a session also released the orders of one whose name extends its own.
- **Cause:** The book knew only the sessions of its open orders and suspensions.
- **Fix:** Its first source, or its confirmation, registers each session that its stored trades and closed orders name. A trade's key ends the name with a date, so it also tells a sub-id from a `ClOrdID`.
- **Cost:** One scan of the partition's trades and closed orders for each upgraded book. A gateway that has traded the book within the retention, but no longer serves it, must be retired.
- **Test:** `BookUpgradeTest.waitsForGatewayThatHasOnlyAStoredTrade`, `keepsFirstReleasesOrderOfLongerSessionThatHasTraded`.

## A longer session without a stored trade

Its open order `S/DESK/a` of release 0.1 has the same key as the order `DESK/a` of the session `S`. The first attempt gave up, because suspending the book for each such order would stop books with slashes in their ids after an ordinary night.
But the order can stay reserved in a book that trades. A statement of `S` that omits it now does that, and names it. The longer session takes it at its start; a statement that lists it makes it an ordinary order.

- **Cost:** An order of 0.1 with a slash in its `ClOrdID`, which has ended during the upgrade, holds its amount until `close-order`. A time limit was rejected, because it would free a working order again.
- **Test:** `keepsFirstReleasesOrderOfLongerSessionThatHasNotTraded`, `firstReleasesOrderWithSlashEndsByCloseOrAfterItWasListed`.
  `keepsOrdersOfStoredSessionWhoseNameExtendsTheSource` had stored such an order without a state, and expected its release. It now has a state, as in the release that stored sessions.
