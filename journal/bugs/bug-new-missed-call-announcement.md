# A new owner that missed an announcement ran a call that never returns

**Found by** independent model-run code review; a simulated case reproduced it.

**How it showed.** Owners were restarted one by one, and lost the messages about blocking calls while they joined. A call that had
already ended one member then ended another.

**Cause.** The oldest owner announced such calls once for each cluster state, without an acknowledgement.

**Fix.** It also repeats them every 250 ms. A member ignores an announcement about a running member, because one that crosses that
member's readmission would restore a withdrawn report.

**Cost.** Four broadcasts a second, while such a call is known.

**Test.** `LongCallTest.rejectsIdenticalCallOnOwnersThatMissedAnnouncementsAtTheirJoin`.
