# A reset was missed if the new numbers had passed the old ones

**Found by** independent model-run testing of the clients.

**How it showed.** The first 12 of 20 queued fills were never booked.

**Cause.** A reset was recognized only by a low number.

**Fix.** A request to resend number 1, in a sequence that had been under way, halts all books. A venue that resets only its own
numbers, or a sequence of at most 4 messages, gives no such sign.

**Cost.** None.

**Test.** `GatewayResetTest.haltsAfterResetWhoseNumbersHavePassedOldOnes`.
