# Bug 116: each crash of a container leaked shared memory

**Found by.** Independent model-run testing of deployment environments.

**Symptom.** Each restart with a new kernel host name and device number left 40 MiB behind, until a start was refused.

**Cause.** The ring's directory id contained the device number, so the member took its own ring for that of an original. Broadcast
rings were cleaned only under the current host name.

**Fix.** The ring also holds an id from the `lock` file's inode and birth time and the directory's path; either id proves
ownership. Unlocked broadcast rings are removed under every host name of the cluster and user. File system types come from
`statfs`, so a ring is no longer discarded when the mount table lacks its tmpfs.

**Cost.** A block-level clone that is mounted at the same path, with the same shared memory, counts as the original.

**Test.** `NativeDiskTest.deletesItsRingAfterNewMountButNotOneOfUnknownDirectory`,
`FileHostRingsTest.removesRingOfDeadProcessWithAnotherHostName`.
