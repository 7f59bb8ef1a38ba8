# Bug 98: one cut link exhausts a member's direct memory

- **Found by:** independent model-run testing of reads.
- **Symptom:** with 512 partitions, direct memory rose by 15 MiB/s during a cut, until the member failed.
- **Cause:** each follower with a gap buffered over 2 MiB of later entries, and never freed that. [Bug 94](bug-094-cut-link-stops-copies.md) kept the gaps open.
- **Fix:** the buffers take blocks of 64 KiB from a pool of 16 MiB, one for all copies and one for all replicas, and return them
  when they are empty. What does not fit is fetched again.
- **Cost:** with gaps in over 256 partitions at once, some entries are sent twice.
- **Test:** `CatchUpTest.followersWithGapsShareOneMemoryBudget`.
