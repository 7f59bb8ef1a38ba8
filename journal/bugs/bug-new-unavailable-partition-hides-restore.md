# An unavailable partition hid the restore of other partitions

- **Found by:** model-run code review for [N128](bug-new-refused-start-hides-old-copies.md), and reproduced on real processes.
- **Symptom:** Two of five owners were killed, so that 5 of 24 partitions were unavailable. The other three were backed up, and restored 75 s later.
  The voters kept running, and 9 of 40 books lacked an acknowledged trade.
- **Cause:** The state has one `savedVersion`, the minimum of all replicas. One that is absent and cannot be replaced keeps it from rising.
- **Fix:** The coordinator also compares a restarted directory with the version that its previous process last reported.
- **What remains:** Only a coordinator that has heard that process knows the version. With an election between the stop of the replicas and their
  restart, the old rows are still served, if the copies are from that outage or the 70 s before it. Shown in the simulator.
- **Failed attempt:** Leaving absent replicas out of the minimum. It revealed that restore too, but current directories that returned after 66 s
  counted as old, and stopped the cluster.
- **Regression of the first version:** An independent retest restored the owners at new addresses, and `accept-loss` did not reopen the cluster.
  The coordinator keeps the heartbeats of a moved directory's predecessor, so it detected the same restore again. It now ignores them
  after the detection (`acceptedRestoreAtNewAddressesOpens`).
- **Not built:** A version for each absent replica in the state. It changes the cluster record and the protocol.
- **Cost:** None.
- **Test:** `RestoreDetectionTest.currentVoterRevealsOldReplicasWhileAnotherPartitionIsUnavailable` and
  `oneOldDirectoryIsNoRollbackAfterLongAbsenceOfOtherReplicas`. `restartedVoterRevealsOldReplicasWhileAnotherPartitionIsUnavailable` is expected to fail.
