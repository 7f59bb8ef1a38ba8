# After a recovery of the voters, a host kept two sets of copies

**Found by** independent, model-run testing of release 0.4.

**Symptom.** Two readers ran through `accept-loss`, and two more started on their host. It then had two writers, two standbys and four copy files.

**Cause.** A copy's key includes the cluster id, and was computed once. The recovery replaces that id.

**Fix.** A writer that applies a state of the new cluster gives its copy the new key, and a file's name no longer depends on the id. The copy of a writer that has not followed the recovery keeps the old key, so nobody imports it.

**Cost.** None.

**Test.** `RestoreDetectionTest.clientThatStartsAfterRecoverySharesCopyOfItsHost`.
