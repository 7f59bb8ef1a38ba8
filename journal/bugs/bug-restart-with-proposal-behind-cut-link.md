# After a crash of all voters, a cut link could prevent every election

- **Found by:** `CutLinkTest.threeHostsRestartAlthoughOneLinkIsCut`, once the shared copy had shifted its timing. 75 other schedules had passed.
- **Symptom:** Three hosts restarted while the link between two of them was cut. They elected no coordinator until the link returned.
- **Cause:** A restarted voter needs the replies of all three, which only the host in the middle gets. The crash had come between the leader's sync of a
  proposal and its arrival elsewhere. That leader was one end of the link, so it refused the outdated host in the middle, and could not win itself.
- **Fix:** A voter that has had no leader for 1 s repeats its rejection of a pre-vote with its proposal, if that is of the current term. The candidate accepts it.
  To the candidate that is a delayed accept request of that term's leader, which the voter model already delivers at any time, so the model is unchanged.
  The delay leaves ordinary failovers alone, in which the newest voter should win at once.
- **Second fix:** After a second crash, during an election, the newest proposal is of an earlier term, and was not passed on. Now any later ballot is.
  It includes every commit that the candidate's own does, and the old leader cannot count the copy, because the reply carries the current term.
  That is a new step of the voter model. Its 33 quick checks keep their results, and a mutation that also copies an earlier ballot forks in 4 steps.
- **Test:** `ReplicatedRegisterTest.restartsAlthoughOnlyOneEndOfACutLinkHasTheNewestProposal` and `restartsBesideCutLinkAfterSecondCrashDuringElection`. Each fails without its fix.
