# Two members on one stalled disk kept their replicas for 5 s

- **Found by:** independent model-run review of the failure detector.
- **Symptom:** With the disk of one host full, its two owners kept their replicas past the documented 300 ms. Updates did not wait longer,
  because late saves moved the primary roles: with real processes, the longest took 0.48 s before the fix and 0.44 s after it.
- **Cause:** `FailureDetector.detectStalledStorage` counted members, so one host's fault looked like a cause that several hosts share.
- **Fix:** It counts hosts, as the checks for late saves and degraded links do.
- **Test:** `DegradedHostTest.rolesLeaveFullDiskThatTwoOwnersOfOneHostShare`.
