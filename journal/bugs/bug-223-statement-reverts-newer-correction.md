# Bug 223: a statement reverted a newer correction with the same timestamp

**Found by.** Independent, model-run testing.

**Symptom.** With whole seconds, a statement set a trade back to 80 after its live correction to 800.

**Cause.** A statement applied each of its corrections again unless its time was lower than the newest one's.

**Fix.** A statement lists a prefix of the venue's sequence. So among equal times, `TradeVersions` puts the listed amendments first, in the statement's order, and the others after them in their order of arrival.

**Cost.** None beyond [221](bug-221-bust-overtakes-correction-in-file.md).

**Test.** `ArrivalOrderTest.checksEveryInterleaving`, with `foreign a 90; fill a 90; amend 0 8; amend 0 80`.
