# Bug 113: after staggered closes, one moved host needed an operator

- **Found by:** the acceptance test with operator mistakes, seed 1 (K54). The promise and the test were then narrowed (K88).
- **Symptom:** Three members closed 1 s apart, and one restarted at another address. No member joined, although all three
  directories ran.
- **Cause:** The group had shrunk to 2 voters, and a majority must reply at its recorded addresses, so that copies never form a
  quorum.
- **Fix:** A group that shrinks to 2 records the dropped voter as its witness. One voter at its address, the other moved, and the
  witness at its address are a quorum. Any two such quorums share the witness, and each shares a voter with the ordinary one. The
  voter model was extended by this rule. Seven checks with copies, moves, an erased and a restored directory and changes of voters
  found no fork (up to 15.8 million states), and the mutation that allows two moved voters forks in 3 steps. Two of the seven check
  only safety: a group whose witness has become one of its two voters has none, and needs an operator after a move, as before.
- **Rejected:** Keeping a closed voter in the group for a minute. A restart of another voter in that minute would have needed it.
- **Cost:** Format version 3 of the voter state.
- **Test:** `DirectoryCasesTest.hostsThatClosedOneByOneNeedNoOperatorAfterOneHasMoved`. The acceptance test no longer allows
  `accept-loss` after `MOVE_HOST_AFTER_CLOSE`, and `OperatorMistakesTest` runs `MOVE_HOST` again.
