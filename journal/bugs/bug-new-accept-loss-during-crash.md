# A crash during `accept-loss` erased partitions whose last disk was intact

- **Found by:** independent model-run testing of the operator's commands.
- **Symptom:** The holder of the last replica of 12 partitions crashed just before the request arrived, or just after it had
  proposed the new epochs as the coordinator. The partitions opened empty, and the command exited with 0.
- **Cause:** The request was a flag. Which members had been present was known only to one coordinator, from the moment at which
  the flag reached it.
- **Fix:** The request names the directories that the operator was shown, and applies only while all of them run. The proposed set
  records its replicas' running directories, and its primary waits for them.
- **Cost:** Format version 4 of the cluster record.
- **Test:** `OutageCasesTest.acceptedLossWaitsForLastReplicaThatCrashes`.
