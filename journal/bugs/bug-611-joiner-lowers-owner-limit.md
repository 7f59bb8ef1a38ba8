# A client that joined an owner's cgroup made the owner full

- **State:** Fixed. The fix of [260](bug-260-parent-cgroup-limit.md) had caused it, and no release has it.
- **Found by:** independent, model-run testing of that fix. The cgroup files were mocks.
- **How it showed:** In a cgroup of 4 GiB, an owner with the default heap had 91 MiB of rows and a limit of 128 MiB. One client joined, the limit fell to 85 MiB, and inserts were rejected with 1.1 GiB resident. With `-Xmx3500m` it fell from 260 to 85 MiB.
- **Cause:** The owner's budget for the whole cgroup counted its maximum heap in advance, so it was the minimum of 1/32 that is meant for the owner's own rows. The siblings' copies were then charged to it. The client computed another budget for the same cgroup, and had 777 MiB.
- **Fix:** A cgroup's budget counts resident memory only, as the host's does, so all its members compute the same one. The maximum heap counts only in the owner's own limit. The limits now stay at 128 and 260 MiB while three clients join and one restarts, and every insert applies.
- **Rejected, not built:** A minimum of 1/32 for the owner's share. The limit of 260 MiB would still fall to 128.
- **Cost:** An owner's maximum heap is not reserved against its siblings. If the heap grows later, all limits in the cgroup fall. They also fall if a joiner's resident memory leaves less than twice the rows, as on a host.
- **Test:** `RowMemoryTest.clientThatJoinsCgroupWithFreeMemoryLeavesLimitOfOwner`.
