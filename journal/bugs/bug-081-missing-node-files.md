# Bug 81: no command recovered a log without its node files

**Found by.** Independent model-run reproduction of the limits that the manual admitted (K10).

**Symptom.** After both `node` files were deleted, the intact log was set aside, and `accept-loss` found no cluster.

**Cause.** Only those files said which cluster the log is from.

**Fix.** The register's worker also writes their content to `recovery-0` and `recovery-1`, in place of an idle check, and at a
close. A start without node files uses that copy. It may lack the last vote, so the directory takes a new node id and counts as
moved: one such member rejoins by itself, and several need `accept-loss`. The mark is in the restored file until the new id is
saved. Another `cluster_name` is still refused.

**Rejected and failed attempts.** In the manifest, the state would be written ten times a second, and would have to grow on a full
disk during the upgrade. Restoring the old node id would let three such voters reuse terms and epochs.

**Cost.** Two more files. A directory whose node files are lost before its first start with this version is still set aside.

**Test.** `StorageFaultCasesTest.logsWithoutAnyNodeFileAreRecovered`,
`DataDirectoryTest.keepsLogWithoutNodeFilesAndMarksTheRegisterUntilItsNextSave`.
