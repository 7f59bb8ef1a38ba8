# Bug 25: votes kept returning to members without a directory

- **Found by:** independent model-run reproduction of the documented limits.
- **Symptom:** With three voters' directories deleted, one of them voted in 146 of 150 samples, and the cluster did not restart
  after `stop`.
- **Cause:** Each new coordinator gave disks that stall together 5 s, and meanwhile handed its vote back to its idle sibling,
  which began another term.
- **Fix:** The delay applies only to taking a role away. A member whose heartbeat reports a stalled disk gets no new vote.
- **Cost:** None.
- **Test:** `MembershipCasesTest.votesStayAwayFromMembersWithoutDirectories`.
