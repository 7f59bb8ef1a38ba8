# A patch kept every deleted key on the heap

- **Found by:** independent, model-run testing of release 0.4.
- **How it showed:** A primary was cut off while 3M rows were deleted. On its return it ended with an `OutOfMemoryError`.
- **Cause:** A patch collects the replayed deletes, at 170 bytes each, and only the source's log tail bounded them.
- **Fix:** Beyond 1 MiB of keys it collects no more, and a whole snapshot replaces it. That also bounds the duty cycle that merges it.
- **Cost:** A snapshot instead of a patch after about 70,000 deletes.
- **What remains:** A snapshot keeps the deletes that it replays ahead of its chunks (`ReplayedDeletes`). That was only read.
- **Test:** `ReplicaStateTest.patchIsRefusedInsteadOfKeepingManyDeletes`, and the script.
