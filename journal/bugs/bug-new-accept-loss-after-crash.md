# A confirmed `accept-loss` opened no partition after a crash of all members

- **Found by:** independent model-run testing of the operator's tools.
- **Symptom:** Three members were killed, and two started again. The confirmed command exited with 1 after its timeout, and a second
  confirmation with another code was needed. No data was lost.
- **Cause:** An acceptance applies only while the directories that ran at its confirmation still run. The command took them from the first
  recovered state, which lists the absent member as running until it is declared down.
- **Fix:** It keeps only the directories that the operator was shown as running.
- **Cost:** None.
- **Test:** `AcceptLossCommandTest.oneConfirmationSufficesAfterCrashOfAllMembersWithOneAbsent`.
