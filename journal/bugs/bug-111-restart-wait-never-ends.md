# Bug 111: a client that repeated its join kept a restarted cluster closed

- **Found by:** independent model-run testing of membership.
- **Symptom:** With one host absent and a client that joined every second, no partition opened in 60 s.
- **Cause:** Every admission restarted the wait for absent replicas. The wait for the declarations of absent owners had the same
  mistake.
- **Fix:** Both waits restart only at the first arrival of each directory that they wait for.
- **Cost:** None.
- **Test:** `MembershipCasesTest.repeatedJoinsOfClientDoNotKeepRestartedClusterClosed`.
