# Bug 90: a primary with a round trip above 200 ms was never replaced

- **Found by:** independent model-run testing of recorded histories.
- **Symptom:** With a delay of 110 ms in each direction, a host's 12 partitions acknowledged nothing for 24 s.
- **Cause:** Every lease had expired when its grant arrived. The backups time it from its receipt, and acknowledgements kept
  arriving, so nobody reported anything.
- **Fix:** That of [bug 91](bug-091-degraded-link.md): a probe that takes longer than 90% of the longest lease counts as failed.
- **Cost:** As for bug 91.
- **Test:** `DegradedHostTest.rolesLeaveHostWithDegradedLinkAndReturnAfterItsRepair`.
