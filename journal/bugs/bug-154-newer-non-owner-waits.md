# Bug 154: after a restore of the owners, a non-owner waited without a cause

- **Found by:** independent model-run testing of the operator's commands.
- **Symptom:** The non-owner waited "for admission", and `status`, `safe-to-stop` and `stop` reported its state, whose version was
  the highest.
- **Cause:** That of [bug 74](bug-074-old-directories.md).
- **Fix:** That of bug 74: the member is refused with the cause and exits, and `status` names it and the rollback.
- **Cost:** As for bug 74.
- **Test:** `SplitBrainTest.memberWithNewerStateStopsClusterOnOldDirectoriesUntilLossIsAccepted`.
