# Bug 380: an allowance continues while its book's source is down

**Found by** independent, model-run testing of the fix of bug O25.

**How it showed.** 1.5 s after the kill of a book's source, the owner answered `UNRECONCILED`, and another process's idle allowance accepted 30,000.

**Cause.** Only the owner looked at the source's member. A holder relies on its last reply for up to 5 s.

**Fix.** A reply lists the other members that hold the book's leases. Every 100 ms the holder compares them with its own member's view, and voids the reply if one is down.
A validity of 500 ms would have done it without a list, but at five reports a second for each idle allowance: 20,000 updates/s for two gateways in 2,000 books.

**Cost.** An allowance stops up to 100 ms after the owner.

**Test.** `AllowanceCheckTest.replyIsVoidOnceMemberOfSourceIsDown`.
