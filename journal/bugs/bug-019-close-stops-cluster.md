# Bug 19: a `close` together with a short silence stopped every member

- **Found by:** independent model-run testing of recorded histories, and of membership.
- **Symptom:** Two of three members closed while the third was paused for 400 ms, or a closing coordinator received nothing for
  500 ms. The others terminated with `CLUSTER_STOPPED`.
- **Cause:** A leaving coordinator stopped the cluster once no member was up, and a member is down after 250 ms.
- **Fix:** The implicit stop needs every member that has not expired to be leaving. It never ends a member that has not asked to
  leave, and such a member can coordinate the restart. A vote is transferable only if two voters would remain, so two closing
  voters no longer wait for `leave_timeout`.
- **Rejected:** Removing a leaving voter as soon as its vote cannot move. Members that left within 100 ms then lost their quorum
  before the stop; and the status no longer listed a voter that a restart needed. It now stays a member until it exits.
- **Cost:** If the last members close within 5 s of a crash, `close` waits until the crashed member has expired, to seal the logs.
- **Test:** `MembershipCasesTest.memberThatIsPausedWhileTheOthersCloseKeepsRunning` and
  `twoOfThreeVotersThatCloseTogetherDoNotWaitForReplacement`.
