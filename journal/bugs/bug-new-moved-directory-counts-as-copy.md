# In an overloaded cluster, a moved directory counted as a copy

- **Found by:** the seeded simulation (1 of 1,000 seeds).
- **Symptom:** After pauses, a backup restarted and the primary's directory moved to a new address. Two partitions then asked for
  `accept-loss`, although every directory was intact and running.
- **Cause:** A directory counted as a copy if its original was still responsive 500 ms after the directory's start. Under overload,
  a dead member counts as responsive for up to 2 s. The directory then stopped answering for its former id, permanently.
- **Fix:** The original must have been heard at least 500 ms after that start.
- **Cost:** A real copy is recognized up to one heartbeat later.
- **Test:** `MemberPlanningTest.movedDirectoryInOverloadedClusterIsCopyOnlyIfItsOriginalIsHeard`.
