# Bug 85: a member adopted another user's file as its ring

**Found by.** Independent model-run testing of limits and security.

**Symptom.** After a reboot, another user created a file with the ring's name, and read every row. A directory or link of that
name prevented the start.

**Cause.** Only a denied open marked a ring as foreign.

**Fix.** Anything but a regular file of this user, or of the data directory's owner, counts as missing. The next ring has a new
random name.

**Cost.** None.

**Test.** `NativeDiskTest.ignoresForeignEntryWithTheNameOfItsRing`. Its case of another owner runs only as root.
