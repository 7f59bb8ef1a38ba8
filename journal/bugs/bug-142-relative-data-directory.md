# Bug 142: a relative `data_directory` failed if `user.dir` was set

**Found by.** Independent model-run testing of deployment environments.

**Symptom.** The directory was created, and then could not be locked.

**Cause.** System calls got the relative path, which the kernel resolves against the working directory and the JDK against
`user.dir`.

**Fix.** `Libc.encodePath` passes the absolute path in the JDK's file name encoding. A relative directory is refused if `user.dir`
does not exist, as when the locale cannot encode it.

**Cost.** None.

**Test.** `NativeDiskTest.resolvesRelativeDirectoryAgainstUserDir`.
