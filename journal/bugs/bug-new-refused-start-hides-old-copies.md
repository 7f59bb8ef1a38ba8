# A refused start made old copies look current

- **Found by:** independent model-run testing of the fix of [N70](bug-new-running-member-hides-restore.md), on real processes.
- **Symptom:** Three of four hosts were restored to 75 s old copies. The catalog refused their first start. After the second, 12 of 48 books lacked an acknowledged trade.
- **Cause:** A restarted member saves the current state before its admission, and the state records only the old copies of admitted processes.
- **Fix:** The directory keeps the version of its first start until a committed state names a process on it. Until its removal is synced, the member
  reports no later saved version, so a current directory cannot raise the cluster's bound above its own next start.
- **On real processes:** With the fix, the restore was revealed in 2 of 3 runs, with copies that were 75 s and 95 s old. The third, with 75 s, shared its
  3 cores with simulation tests, and served old rows.
- **Two more causes:** A copy counts as old once a committed state has a later `savedVersion`, which takes two periodic commits. That run's directories
  were not kept, but each of these gave its result again on real processes, with a `savedVersion` that equaled the copies' version after 75 s.
  1. An election, which overload causes. A new coordinator's first state repeats the `savedVersion`, because it has not heard every replica, and restarts the 30 s.
  2. The 30 s were active time. With members that were stopped for 40 ms of every 100 ms, only one commit was made.
- **Their fix:** A state whose `savedVersion` is behind is committed again after 1 s, once all replicas have saved it. The 30 s run on the monotonic clock,
  and do not wait for the next idle plan.
- **Wrong guess:** The first test used replicas without a vote, and passed without the fix. A refused voter runs longer, and saves the state.
- **Cost:** An optional number at the end of the node's value, one more save at each restart, and one more commit after an election or a series of changes.
- **Untried leads:** All replicas of a partition have just returned from a long absence, and crash before their node files are synced; that could
  count as a rollback. The coordinator's wait of 250 ms may be too short for a client whose known voters are all absent.
- **Test:** `RestoreDetectionTest.refusedStartDoesNotChangeWhetherDirectoriesAreOld`, with old and with current directories;
  `currentVoterRevealsOldReplicasAfterRecentElection` and `currentVoterRevealsOldReplicasAfterSlowCoordinator`.
