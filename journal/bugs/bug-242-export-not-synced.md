# Bug 242: an export's rename was not synced

**Found by.** Independent, model-run testing.

**Symptom.** A system call trace showed no sync of the directory, so a power loss could restore the previous file.

**Cause.** The file was synced through a second descriptor, and renamed. Its limits file was written in place.

**Fix.** `ExportFiles` writes each of an export's files under a temporary name, syncs the descriptor that wrote it, renames it, and syncs the directory.

**Cost.** One more sync for each file.

**Test.** None in CI, which cannot cut the power. A trace of `export` shows `fsync`, `rename` and the directory's `fsync` for each file.
