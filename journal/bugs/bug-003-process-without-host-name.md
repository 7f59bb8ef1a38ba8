# Bug 3: a process without `host_name` counted as another host than its machine

- **Found by:** independent model-run testing of the process environment.
- **Symptom:** A second process on a machine whose first process set `host_name` joined as a further host. A quarter of the
  partitions had their primary and a backup on that machine, and its loss lost 258 of 2,274 acknowledged updates.
- **Cause:** A member with `host_name` reported no machine id, so nothing linked the two.
- **Fix:** Every member reports its machine id, and whether its name is set. `HostNames` gives a member without a name that of an
  owner on its machine, whichever joins first. Names of members with `own_partitions=false` do not spread, because commands choose
  their own.
- **Cost:** Format version 4 of the cluster record, with 9 more bytes for each named host. On one machine, a member without
  `host_name` no longer counts as a host beside named ones.
- **Test:** `HostNamesTest`, `ContainerHostTest`.
