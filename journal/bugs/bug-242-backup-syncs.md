# A backup could miss a write error, and did not sync every new directory

**Found by** independent, model-run review of release 0.4.

**Symptom.** None was seen; a trace of the system calls showed the order.

**Cause.** Each file was closed, and synced at the end through a new descriptor. Linux forgets a write-back error if it evicts the inode in between. Of `backups/DATE`, only the inner directory's entry was synced.

**Fix.** Each file is synced before it is closed, and so is the parent of every directory that the command has created.

**Cost.** The syncs are no longer batched at the end.

**Test.** None in CI, because neither effect shows without a failing disk or a power loss. `strace` shows each `fsync` on the writing descriptor, and one for each new parent.
