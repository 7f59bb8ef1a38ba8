# Bug 105: each container of a machine took half of its memory as its row limit

**Found by** an independent model-run review of the design.

**How it showed.** Four containers had limits of 26 GiB in all, on a machine of 16 GiB.

**Cause.** A member counted the members with its configured host name, but containers are admitted under the name of the first.

**Fix.** It takes the name from its own entry in the cluster state.

**Cost.** None.

**Test.** `ContainerHostTest`, which shows it on machines of under 144 GiB, where the cap of 48 GiB does not hide it.
