# Bug 91: a host with a lossy or narrow link, or a wrong MTU, kept its roles

- **Found by:** independent model-run testing of recorded histories and of the process environment (K33).
- **Symptom:** With 30% packet loss, 10 Mbit/s or a switch port that drops jumbo frames, the host's partitions stopped for as long
  as the fault lasted.
- **Cause:** Heartbeats and leases are short, and got through. Requests and repairs are long, and did not.
- **Fix:** Each owner exchanges a message of 20 KB with the other hosts in turn (`LinkProbe`). If most go unanswered for about a
  second, it reports that in its heartbeats and in `status`. The coordinator moves its roles away as for a stalled disk, until 10
  s after the last report. It moves nothing if more than one host in four reports it.
- **Rejected:** Judging a primary by its commits. One whose requests never arrive has nothing to commit, and one without roles
  gives no evidence, so its roles would return again and again.
- **Cost:** About 80 KB/s in each direction for each member that may own partitions. A host with about 5% loss of
  1,500-byte packets loses its roles too.
- **Test:** `DegradedHostTest.rolesLeaveHostWithDegradedLinkAndReturnAfterItsRepair` and
  `nothingMovesWhenEveryLinkDropsLongPackets`.
