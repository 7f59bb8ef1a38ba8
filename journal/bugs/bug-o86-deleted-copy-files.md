# O86: a deletion of the copies' files left a host with two leaders

- **State:** Fixed.
- **Found by:** the [check of the data path](../decisions/data-path-check.md).
- **How it showed:** After the `.copy` files were deleted, a new member built its own copy, and both kept leading.
- **Cause:** The new member cannot map the old copy, so it takes term 1. The old members see both, and followed the higher term.
- **Fix:** Of two live leaders, one whose file is no longer listed yields. Its writer retires once the other serves as much, and a standby without a file is built again.
- **Result:** On real processes, the host had two writers and a standby 10 s after the start before, and one of each now.
- **Rejected:** Replacing a copy as soon as its file is gone. That costs imports even if no member ever starts, and a writer without siblings has no successor.
  Changing the order of all copies, by reading: an ended copy would then outrank the leader, which takes a new term at each check.
- **Test:** `HostCopyTest.hostReturnsToOneCopyAfterADeletionOfFiles` and `hostReplacesWriterAndStandbyWhoseFilesWereDeleted`; both fail without the order.
