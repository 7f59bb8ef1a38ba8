# Bug N50: an order that was submitted during the Logon overtook the check after a reset

**Found by** independent model-run testing of the clients and the gateway, at `1aea36e`. A model's reading of the first fix found the
second race, and a test reproduced it.

**How it showed.** With `ResetOnLogon=Y`, a reset discarded a bust, and an order 1 ms after the venue's Logon passed the limit.

**Cause.** There were two races. The Logon's number was counted, which ended `OrderTracker.awaitReports`, before `onLogon` marked the
check as due. And an order that had passed that wait while the session was logged out was transmitted at once if the Logon arrived
during its reservation. The second needs no reset: the order also overtook the reports that the venue had queued.

**Fix.** Since `44823ce`, orders wait from the receipt of the Logon until `onLogon` has returned. That left the second race. Now an
order is sent only if no logon has begun since its wait; otherwise it waits again, and repeats `CHECK_ORDER`. One lock covers that
comparison, the send and the start of a logon, because QuickFIX/J decides whether to transmit only after it has stored the message.
A deferred order follows the same rule.

**Cost.** A lock for each order, and one update for an order that overlaps a logon.

**Test.** `GatewayResetTest.orderDuringLogonWaitsForCheckAfterReset` for the first race, and
`orderThatIsReservedBeforeLogonWaitsForCheckAfterReset` for the second.
