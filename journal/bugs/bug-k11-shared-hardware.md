# K11: without `host_name`, virtual machines on shared hardware count as separate hosts

Admitted by the manual, and not changed. A guest, or a container with a virtual `boot_id`, has no reliable way to learn which
hardware it shares. Refusing every member without `host_name` would refuse ordinary use on physical machines. It stays an
assumption in docs/guide/guarantees.md. The cases in which the kernel does say it are fixed: [bug 3](bug-003-process-without-host-name.md)
and [bug 115](bug-115-moved-container-merges-hosts.md).
