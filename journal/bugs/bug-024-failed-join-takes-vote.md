# Bug 24: a failed `Grid.join` exited with a vote

- **Found by:** independent model-run testing of membership.
- **Symptom:** New processes that waited for unavailable partitions took two of three votes, timed out and exited. The cluster did
  not open again.
- **Cause:** `VoterPlanner` preferred an idle process as soon as it was admitted.
- **Fix:** Heartbeats say whether the sender has joined. Before that, a member gets a vote only if a partition waits for it
  anyway: it holds a replica, or the cluster is new. Working votes move one at a time, and only to members that have joined.
- **Rejected:** A graceful leave after a failed join. It would not help a process that is killed while it waits.
- **Cost:** A new process gets its vote later, by the duration of its join.
- **Test:** `MembershipCasesTest.processesWhoseJoinsFailDuringOutageTakeNoVote`.
