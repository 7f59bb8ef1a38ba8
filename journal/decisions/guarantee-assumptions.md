# Why the guarantees need their assumptions

Each row of [the assumptions](../../docs/guide/guarantees.md#assumptions) separates two runs in which a member sees the same messages, files and clock
readings. It must serve in the first run, so it also serves in the second. These are arguments, not measurements.

| Assumption | A run that must serve | A run that looks the same | What removing it would take |
| --- | --- | --- | --- |
| [Bounded clock rates](../bugs/bug-k17-clock-rates.md) | The reader's clock shows 0.5 ms since the last proof of freshness. | That clock is slow: 2 ms have passed, and the next frame is delayed. | A round trip for each read, which excludes local reads. Any other bound is an assumption too. |
| [No stopped clock](../bugs/bug-014-suspended-clock.md) | The same. | The machine was frozen for a minute, with all its clocks. | The same. |
| [One old disk at a time](../bugs/bug-074-old-directories.md) | The cluster restarts on last night's directories. | It ran today, and those directories were then restored. | A counter outside the cluster that cannot be restored. More replicas only raise the number of old disks that it takes. |
| No copy under the same addresses | The cluster restarts. | A copy starts on a separate network, while the original runs. | An arbiter that both networks reach. |
| [No `init` while every member that knows the cluster is absent](../bugs/bug-077-second-init.md) | Empty seeds create the first cluster. | The seeds were erased, and all other members are cut off. | A registry outside the cluster. |
| [Hosts are named, or have their own hardware](../bugs/bug-k11-shared-hardware.md) | Two kernels run on two machines. | They are guests of one machine, which does not tell them. | The placement, which is what `host_name` states. |
| [At least one required backup](../bugs/bug-k12-old-primary-without-required-backup.md) | The only replica restarts on its directory. | It restarts on an older copy. | A second copy of each acknowledged update, which is the default. |
| The disk keeps what it has synced | The power fails before an update is sent. | The update was synced and acknowledged, and every disk dropped it. | Other storage that does keep it. Reading it back can be answered from the same volatile cache. |
| No malicious member | A primary reports a processor's result. | It reports an invented one. | Running each update on 3f + 1 replicas. A member could still submit any valid update, and falsify its own process's reads. |
| [Nobody accepts a loss](../bugs/bug-076-minority-accepts-loss.md) | The absent disks are destroyed, and had nothing newer. | They had newer updates, or their members are only cut off. | Staying unavailable for ever, which is what happens without the command. |
