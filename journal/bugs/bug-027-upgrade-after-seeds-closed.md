# Bug 27: after the upgrade, seeds that had closed never joined

- **Found by:** independent model-run testing of the operator's commands.
- **Symptom:** Three seeds had left before the other two members stopped. After the upgrade they waited, and their logs advised
  `accept-loss`, which created a second, empty cluster.
- **Cause:** Format version 1 has no address of a member that has left, so the directory counted as moved, and contacted only its
  seeds, which were in the same position.
- **Fix:** Such a member also follows a member of its own cluster that contacts it, as one with an empty directory does. Its log
  no longer advises `accept-loss`.
- **Rejected:** Binding the directory to the address of its first start. A copy in a test environment would then contact the
  original cluster.
- **Cost:** None.
- **Test:** `RestartTest.seedsThatHadLeftBeforeUpgradeFromFormatVersionOneJoin`.
