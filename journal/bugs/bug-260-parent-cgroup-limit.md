# A parent cgroup's memory limit was ignored, and then counted by each member

- **State:** Fixed.
- **Found by:** independent, model-run testing of release 0.4.
- **How it showed:** With 1 GiB on a systemd slice, the default `max_row_memory` was 48 GiB. After the first fix, three members in a cgroup of 2 GiB had 742, 898 and 898 MiB. The cgroup files were mocks.
- **Cause:** The JDK reads only the leaf's `memory.max`. Each member also took a limit for its own.
- **Fix:** A member reads every limit on its cgroup's path, in version 1 and 2, and tells its host's members the inodes of those cgroups. Each cgroup is then divided as the host is, and the least share applies. Before the fix of 611, the three had 162, 217 and 217 MiB.
- **Rejected:** Equal limits as the sign of one cgroup: separate containers usually have equal limits. Paths differ between cgroup namespaces. Sharing only the lowest limit misses a parent that is smaller than the sum of its children.
- **What remains:** Members of another cluster or `host_name` are not counted, as on the host. An owner's maximum heap counts only in its own limit: in the cgroup's budget, it caused [611](bug-611-joiner-lowers-owner-limit.md).
- **Cost:** Members in one cgroup get lower default limits, and 8 bytes for each cgroup in `ROW_USAGE`.
- **Test:** `CgroupLimitsTest`; `RowMemoryTest.membersOfOneCgroupShareHalfOfItsLimit` and `membersInSeparateCgroupsShareOnlyLimitOfTheirParent`.
