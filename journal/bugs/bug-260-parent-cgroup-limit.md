# A parent cgroup's memory limit was ignored

- **State:** Partly fixed. Several members in one cgroup each count its whole limit, as before; they need `max_row_memory`.
- **Found by:** independent, model-run testing of release 0.4.
- **How it showed:** With 1 GiB on a systemd slice, the default `max_row_memory` was 48 GiB. The cgroup files were mocks.
- **Cause:** The JDK reads only the leaf's `memory.max`.
- **Fix:** The member takes the lowest limit on its cgroup's path: 230 MiB of rows in the script.
- **Test:** `CgroupLimitsTest`, and the script. `RowMemoryTest.membersOfOneCgroupShareHalfOfItsLimit` is expected to fail.
