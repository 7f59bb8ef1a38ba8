# The status of a replaced ClOrdID released a working order

- **Found by:** independent model-run testing of the clients and the gateway, at `b2d5a27`.
- **Symptom:** An order was replaced during a disconnection. The venue denied its old `ClOrdID`, which halted the book and released the order. After the resumption, 2,000 worked under a limit of 1,000. A reply with the old `LeavesQty` lowered the reservation without a halt.
- **Cause:** The status request preceded the booking of the replacement, and its reply counted as current.
- **Fix:** A reply to a request whose `ClOrdID` has been replaced since is not applied, and the book waits for a request under the current one. Each request excuses one reply, so a venue that always answers under the first id causes no loop.
- **Missed at first:** In an independent model-run retest, the order was renewed after the request, or an earlier process had sent it. The request's own object now counts, and no denial of an open, replaced order applies under another `ClOrdID` (`statusOfReplacedClientIdReleasesNoRenewedOrder`).
- **Still open:** A reply that a restatement has overtaken has the current `ClOrdID`, and lowers the reservation until the next report (`statusThatRestatementHasOvertakenReleasesNothing`, expected to fail). Asking again after any intervening report is untried.
- **Cost:** One more status request. If a venue always denies an open, replaced order under an earlier `ClOrdID`, it is asked every 5 s, and the book's orders are refused until `CLOSE_ORDER` and a restart.
- **Test:** `GatewayIdentityTest.statusOfReplacedClientIdReleasesNothing`.
