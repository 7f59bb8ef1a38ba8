# One of three hosts with a degraded link never regained its vote

- **Found by:** independent model-run retesting of [an earlier fix](bug-new-uniform-loss-moves-roles.md).
- **Symptom:** One of three hosts lost 20% of its packets, and was paused for 1.5 s or restarted. The voters stayed the other two. When one of those crashed,
  no partition was available, even after the link's repair.
- **Cause:** 600 ms of silence shrinks the group. `VoterPlanner` kept a degraded voter, but never chose one.
- **Fix:** If only two voters can be chosen, a member with a degraded link becomes the third.
- **Failed attempt:** That alone fixed only the pause. Over such a link a restarted member does not finish its join, and joining members get no vote.
  The former third voter is now exempt from that rule while its link is degraded.
- **Cost:** Another voter's restart needs that vote again; see [N123](bug-new-restart-awaits-small-mtu.md).
- **What remains:** A host whose link is so bad that it is silent, or never learns of its admission, counts as failed and has no vote.
- **Test:** `DegradedHostTest.degradedHostOfThreeRegainsItsVoteAfterPause` and `degradedHostOfThreeRegainsItsVoteAfterRestart` fail without the fix.
  The original case on real processes passed with either trigger, in one run each.
