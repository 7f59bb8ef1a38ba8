# The status of a replaced ClOrdID released a working order

- **Found by:** independent model-run testing of the clients and the gateway, at `b2d5a27`.
- **Symptom:** An order was replaced during a disconnection. The venue denied its old `ClOrdID`, which halted the book and released the order. After the resumption, 2,000 worked under a limit of 1,000. A reply with the old `LeavesQty` lowered the reservation without a halt.
- **Cause:** The status request preceded the booking of the replacement, and its reply counted as current.
- **Fix:** A reply to a request whose `ClOrdID` has been replaced since is not applied, and the book waits for a request under the current one. Each request excuses one reply, so a venue that always answers under the first id causes no loop.
- **Not covered:** The reply to a request of a process that was killed after it had booked the replacement. A denial then still halts the book.
- **Cost:** One more status request.
- **Test:** `GatewayIdentityTest.statusOfReplacedClientIdReleasesNothing`.
