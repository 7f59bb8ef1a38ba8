# Bug N29: a stop during an unanswered Logon made the next reset halt all books

**Found by** an independent model-run retest of the gateway's fixes.

**How it showed.** After a `SIGTERM` at night, the morning's reset halted every book.

**Cause.** The file of [bug 51](bug-051-kill-during-logon.md) stayed, and counted as a logon.

**Fix.** `GatewayMain` closes the gateway at a `SIGTERM`, which ends the attempt.

**Still open** after a `SIGKILL`, and no safe fix exists. In one history the venue is silent. In another, its Logon and a foreign
order's fill are in the socket's buffer at the kill. The gateway has read nothing in either, so its files and the grid are equal,
wherever it writes the marker. After the reset, the venue's messages are equal too. The second history needs the halt.

**Cost.** None.

**Test.** `GatewayKillTest.endsLogonAttemptAtSigterm`; `GatewayResetTest.killDuringUnansweredLogonHaltsNothing` (expected to fail).
