# Bug 114: the status dropped a voter that a restart still needed

- **Found by:** a model-run review of loosened tests (K79, K89).
- **Symptom:** A kill of all members, once the status no longer listed a damaged voter, left a cluster that waited for that voter.
- **Cause:** The status listed only the new voters of a joint configuration.
- **Fix:** It lists the previous voters too, until the change has ended.
- **Cost:** During a change, the status shows more voters than the group has.
- **Test:** `StorageFaultCasesTest.clusterWithoutDirectoriesAcknowledgesNothingAndHandsItsRowsToNewMembers`, without the wait of 1
  s that hid the bug.
