# A directory that moved to another host held two votes

- **Found by:** the seeded simulation: seed 42435 with `--faults RESTARTS` at `b2d5a27`. It was not run on real processes.
- **Symptom:** One of two voters restarted at another address and under another host name. The group grew to three, of which two were that
  directory. It was erased 28 ms later, and no coordinator was elected again. No answer was wrong.
- **Cause:** A dead voter stays a candidate for 600 ms, and `VoterPlanner` only required distinct host names.
- **Fix:** Only one of a voter and its moved directory is a candidate: the voter while it responds, and otherwise the moved directory.
- **Failed attempt:** Only dropping the unresponsive voter. A dead one counts as responsive for 100 ms, in which its successor got a vote.
- **Cost:** A copy that starts while its original is unresponsive can take its vote after 100 ms instead of 600 ms.
- **Test:** `VoterPlacementTest.directoryThatMovesToAnotherHostDoesNotHoldTwoVotes` fails without the fix. The seed passes with it.
