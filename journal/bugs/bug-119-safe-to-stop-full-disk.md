# Bug 119: `safe-to-stop` counted an idle member with a full disk

**Found by.** Independent model-run testing of the operator's tools.

**Symptom.** After the permitted stop of another host, no update was applied.

**Cause.** A full disk is only a warning until a write fails.

**Fix.** Members publish `storage_spare_bytes`, the free space beyond one round of checkpoints. A member with replicas and none of
it does not count.

**Rejected and failed attempts.** Counting every low-space warning would refuse each deploy on a small disk that works.

**Cost.** None.

**Test.** `ClusterSurveyTest.idleMemberWithoutDiskSpaceIsNoSurvivor`.
