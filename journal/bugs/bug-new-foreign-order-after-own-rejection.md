# A foreign order with the ClOrdID of a rejected own order went to the wrong book

- **Found by:** independent model-run testing of the clients and the gateway, at `0821ce3`.
- **Symptom:** The book of its `Account` got neither the reservation nor the fill, and traded past its limit.
- **Cause:** A rejected order stores no `OrderID`, so it matched any. Only status replies were compared by their terms.
- **Fix:** A report with other terms is another order's if the released order was never accepted or filled.
- **Cost:** None.
- **Test:** `GatewayIdentityTest.booksForeignOrderWithClientIdOfRejectedOneInItsAccount`.
