# A `close` after lost files saved nothing for a voter without replicas

**Found by** independent model-run testing of the storage fixes.

**How it showed.** With two processes on each host, the votes are in those without replicas. After the deletion of every
directory, all members ended as `CLOSED`, but the restart needed `accept-loss`. No row was lost.

**Cause.** The fix of bug 7 saved anew only a member with replicas. Its tests had one process on each host.

**Fix.** A voter saves anew too.

**Other options.** Saving every member anew would recreate the temporary directory of a client that had deleted it on purpose.

**Cost.** None.

**Test.** `LostFilesTest.closeSavesAnewRegisterOfVoterWithoutReplicas`.
