# A copy of a directory of f4c13b4 deleted the original's ring

**Found by.** Independent model-run testing of the operator's tools.

**Symptom.** After a kill, the upgrade was rehearsed on copies of the directories. The originals then needed `accept-loss`.

**Cause.** A ring without a directory id counted as owned by whoever opened it.

**Fix.** Such a ring is read, and never changed or deleted.

**Cost.** After an upgrade from a killed f4c13b4, its ring of 32 MiB stays until a reboot.

**Test.** `NativeDiskTest.deletesItsRingAfterNewMountButNotOneOfUnknownDirectory`.
