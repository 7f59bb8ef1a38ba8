# Bug 38: `accept-loss` said that nothing was lost, and gave up acknowledged updates

- **Found by:** independent model-run testing of the operator's commands.
- **Symptom:** After a power loss with `process_crash` and a change of all addresses, it printed "nothing in them is lost". 84 of
  17,874 trades were gone.
- **Cause:** The description counted a directory that runs as complete. One confirmation also covered every partition that turned
  out unproven later.
- **Fix:** Members report their incomplete logs, and the description names those partitions and members. A request lists the
  partitions that were shown; others need a new confirmation.
- **Cost:** None.
- **Test:** `OutageCasesTest.recoveryOfMovedDirectoriesNamesLogsThatWereNotSynced`.
