# Bug 4: replicas were placed on one host after a change of `host_name`

- **Found by:** independent model-run testing of membership.
- **Symptom:** After two directories exchanged their host names, 60 of 60 partitions had the primary and the only backup on one
  host. In a second case, two required backups shared a host.
- **Cause:** `TargetPlanner` took the current sets as targets by node id, and `MigrationPlanner` restored them after a correct
  failover. `FailoverPlanner` added unchanged backups without a host check.
- **Fix:** The current sets are targets only on distinct hosts, and `MigrationPlanner` proposes no other set. `FailoverPlanner`
  adds unchanged backups first, checks them too, and so also repairs a set whose hosts have merged. The restart of a damaged
  cluster gives each partition a set on distinct hosts. A backup that restarts as a non-owner is no longer made a backup again.
- **Cost:** None.
- **Test:** `MembershipCasesTest.replicasStayOnDistinctHostsAfterTwoDirectoriesExchangeTheirHostNames` and
  `backupThatRestartsWithTheNameOfAnotherHostIsNotRequiredBackup`.
