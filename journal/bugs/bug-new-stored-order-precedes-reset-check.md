# Bug N31: a stored order was sent ahead of the check after a reset

**Found by** an independent model-run retest of the gateway's fixes.

**How it showed.** The venue received an order of a book whose discarded bust the check then revealed.

**Cause.** The resend waited only for a sequence gap. A later reading found a second way: the Logon was counted before the check began,
and a new order could pass in between.

**Fix.** A stored order also waits for the required statuses. Every order waits from the venue's Logon until the check has begun.

**Cost.** Stored orders wait as long as new ones.

**Test.** `GatewayResetTest.storedOrderWaitsForCheckAfterReset`. It fails if a stored order does not wait for the statuses; no test
forces the second way.
