# Release 0.4 opened the data of 0.5, and booked a resent fill twice

**Found by** independent, model-run testing of the operator's tools, before the release.

**Symptom.** A cluster was upgraded, booked a fill, and stopped. Release 0.4 then started on those directories, or restored that backup, without a message. It applied the resent fill again.

**Cause.** 0.5 keeps execution ids in other rows, which 0.4 does not read. No byte layout of the core had changed, so nobody raised a format version. But these versions are all that makes an earlier release refuse.

**Fix.** The directory format is 6, and the backup format 2; their layouts are unchanged. The existing start raises the version in both `node` files, durably, before the first append, and is refused if it cannot.
An interrupted first start thus leaves either the data of 0.4, or a directory that 0.4 refuses. The comment at each constant now names the meaning of rows as a reason to raise it.

**Other stored data,** by reading. The gateway's store is QuickFIX/J's own, and a gateway of 0.4 cannot join a cluster of 0.5. The audit archive's lines are unchanged, and its checkpoint has one more property, which 0.4 ignores.

**Test.** `DataDirectoryTest.raisesFormatVersionOfBothNodeFilesDurablyBeforeAnyAppend` for each released version, and `BackupManifestTest`. `UpgradeTest` and `BackupCommandTest` open the data of 0.4.
