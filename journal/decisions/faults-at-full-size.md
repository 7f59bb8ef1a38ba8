# Faults at full size

## Questions

Written before the runs. One machine cannot hold 240 processes at the firm's load, and the hot partitions meet the two-hop routes only above 16 hosts.

1. Has the work on speed made `full-maintenance.yaml` worse? Its one run had a longer outage than that of `5e5380fb`, on other machines.
2. What stops a key for 14 s at a leave, and which thread limits the hottest partition?
3. Does `full-steady.yaml` still lose nothing in a power loss on every host, with the new execution ids?
4. With spare cores, does any single fault stop a key for over 500 ms, and why did one process's kill stop one other host for 3.2 s? That needs 60 hosts of 8 cores.
5. Written before the last runs: does the first question have an answer when the final code and `5e5380fb` alternate on one set of 60 VMs, without a profiler?

## `full-maintenance.yaml`

240 processes on 60 VMs, untuned, with `fsync`, a secret and `max_read_lead=4ms`. Each column is one run, and none had a violation. The first two ran on the same VMs, five minutes apart.
The run of `4dfca5bf` also had a profiler in every process, at 50 samples a second.

| | `5e5380fb`, 4 cores | `4dfca5bf`, 4 cores | With the fix of 501, 8 cores |
| --- | --- | --- | --- |
| Cores that the hypervisor withheld: the median host; the 90% host | 0.07; 0.34 | 0.15; 1.07 | 0.68; 1.90 |
| Acknowledged fills; marks, % | 99.98; 97.6 | 99.44; 94.5 | 100.000; 99.6 |
| The same in the 20 s after the faults | 100.000; 98.1 | 100.000; 99.99 | All |
| Local reads, %: during the faults; afterwards | 77.6; 84.5 | 87.8; 93.7 | 98.1; 99.98 |
| Primary changes; cores | 422; 122 | 132; 103 | 89; 103 |
| Outage of the median host, s: two leaves, the pause with the crash, one kill | 1.8, 0.85, 1.0, 0.67 | 0.60, 1.7, 1.8, 0.59 | 0.46, 0.32, 0.40, 0.24 |
| Outage of the last host, s | 5.5, 3.6, 3.7, 2.0 | 10.9, 6.3, 11.0, 6.7 | 0.97, 0.38, 0.54, 0.37 |
| The split of 4 s: the median host; the last | 6.9; 7.3 | 5.1; 8.4 | 4.4; 5.1 |
| Rejoin after the leaves and the crash, s | 8.6, 10, 34 | 30, 25, 16 | 8.2, 8.9, 7.2 |

**These runs left the first question open.** The newer code acknowledged less during the faults, and more after them. Its hosts lost two to three times as much CPU time, so one pair of runs cannot separate the two causes.

**The long outages are those of starved callers, not of partitions.** The runner reports the longest outage of any process. In `outages.csv`, the 25 longest of the second run were all on five hosts, and the median host's never exceeded 1.8 s outside the split.
No epoch of the hottest partition took over 0.63 s to open. The earlier run's 13.7 s were seen on a starved host too.

**A starved host makes work for itself.** The last one had 0.2 idle cores. Its compilers took 0.6 cores a minute into the load, for the paths of snapshots and forwarded reads, and its agents waited longer than they ran.
Its copy lost the hottest partition's log tail, and a snapshot of that partition is restarted whenever its primary changes or the gap outgrows the tail again: 116 were abandoned in the cluster, and 40 completed.
Its eight takeovers of the copy, which I suspected first, cost only 0.06 cores.

**It also takes a quarter of the hottest primary's thread.** Of that agent's 0.48 cores, 0.08 encoded repairs for single hosts and 0.04 wrote snapshots. Repairs do not yield to waiting updates, as snapshots do.
Making them yield would gain at most a sixth of that thread, and would send the same hosts' reads to it instead. It was not built: runs on these machines differ by more than that.

**A rejoining host can load one partition three times.** Its former owner took 9.9 s to open its directory. Meanwhile two siblings became its learners in turn, and the first stayed one, beside the host's copy. This was seen once, and is not fixed.

**With spare cores, the median host is within 500 ms at every fault but the split.** The last host missed that at two of four. The kill of one process stopped no host for over 0.37 s, so the 3.2 s of release 0.4 did not recur, and its cause remains unknown.
That run's three last hosts had lost 42 to 59% of their time to the hypervisor, and here too the host with the longest outages had lost over two cores.

## Alternating runs of the final code

The work on speed did not make this scenario worse. `b9dcc881`, whose core is that of 0.5, and `5e5380fb` ran in the order of the columns on one set of 60 VMs of 4 cores, without a profiler. None had a violation.

| | `b9dcc881` | `5e5380fb` | `5e5380fb` | `b9dcc881` |
| --- | --- | --- | --- | --- |
| Cores that the hypervisor withheld: the median host; the 90% host | 0.14; 0.45 | 0.11; 0.31 | 0.11; 0.29 | 0.11; 0.35 |
| Acknowledged fills; marks, % | 99.69; 96.6 | 79.3; 76.9 | 95.4; 87.7 | 99.49; 96.8 |
| The same in the 20 s after the faults | All | 83.9; 79.0 | 99.99; 96.4 | 99.02; 95.2 |
| Local reads, %: during the faults; afterwards | 95.3; 97.8 | 76.1; 75.7 | 76.2; 81.7 | 94.6; 98.6 |
| Primary changes; cores | 104; 97 | 220; 115 | 270; 122 | 104; 97 |
| Outage of the last host, s: two leaves, the pause, the crash, one kill | 3.4, 5.9, 0.7, 3.2, 4.6 | 6.5, 10.0, 5.3, 5.7, 6.0 | 6.5, 8.2, 9.3, 8.3, 10.3 | 4.1, 5.3, 2.0, 1.4, 0.8 |
| Longest outage of any process, s | 9.1 | 10.2 | 10.5 | 9.9 |

So `5e5380fb`'s 99.98% above was a good run: its own spread is far larger than the difference that raised the question. In its first run here, the hosts' schedules differed by 0.3 s. About 1 MB was copied from each host during each of the last three runs.

**The goal of every fill and 2 s is still missed.** The longest outages of the final code were those of single processes, 16 and 17 s after the preceding fault, and were not traced. In the warm-up, which the table leaves out, cold JVMs made some callers wait for up to 15 s.
A first series of the same four runs was lost: its output exceeded what can be copied at once, and I released the machines before I had checked the copy.

## A power loss on every host

`full-steady.yaml` at `4dfca5bf`, on the VMs with 4 cores. All lost their unsynced writes 61 s into the load, and were started 5 s later. **Nothing was lost or repeated** among 49M updates, of which 76,000 ended `UNKNOWN`.
Half of the hosts were ready after 21.4 s, 90% after 21.6 s, and the last after 60 s. With the full load on cold JVMs, one host's local reads took 20 s more to reach 99%.

## Overlapping restarts on saturated cores

Testing of release 0.4 had seen partitions stop for 33 s, with 10 JVMs on 3 cores. The same harness gave 29 and 34 s. A JVM there needs about 10 s to start, and the next kill came sooner, so a majority of the voters was never running.
In the first outage, the partitions opened 3 s after the last needed voter first logged. The second was not examined. No call outlasted its timeout among 542,000 records, so the 13 that once did remain unexplained.

## `medium-maintenance.yaml`

Release 0.4 and the new code alternated on one machine of 32 vCPUs. No run that ended had a violation. The first series, with `9677098e`, was disturbed, and was repeated with `49c072b6`.

| Series | Code | CPU wait of a run of 140 to 160 s, s | Acknowledged marks; fills during the faults, % | Marks in the 10 s after them, % |
| --- | --- | --- | --- | --- |
| 1 | 0.4 | 1,292; 666; 476 | No end within 300 s; 68.6, 99.3; 75.3, 99.7 | None; 89.2; 96.9 |
| 1 | New | 1,387; 578; 66 | 35.0, 59.8; 69.0, 97.2; 97.1, 100 | 59.8; 76.9; 100 |
| 2 | 0.4 | 46; 5; 1 | 76.8, 98.8; 93.3, 100; 96.6, 100 | 90.1; 98.6; 100 |
| 2 | New | 4; 2; 3 | 93.2, 100; 91.8, 100; 92.1, 100 | 98.8; 100; 100 |

On a quiet machine, three of four runs refused no mark in the last phase, which begins 18 s after the last fault. **The goal of none from 2 s after it is not shown,** and the quiet runs of 0.4 do as well.
The hottest owner's thread is the limit: it also backs up two other owners' partitions, and moving its light primaries to those owners leaves it their backup.
In the second series, the outage at the first leave was longer with the new code: 0.8 to 1.4 s against 0.4 to 1.1. That is not traced. Where the hypervisor withheld about four cores, the new code acknowledged fewer fills in its one run, as [before](sustained-overload.md#when-all-cores-are-short).

## The admitted limits under load

| Id | State |
| --- | --- |
| O77, a full row memory | Fixed: the fills of granted orders and halts apply ([571](../bugs/bug-571-full-memory-rejects-granted-fills.md)). |
| O88, faults in succession on withheld cores | Open. The outages of 33 s above were restarts that overlapped. The 23 s of `medium-faults.yaml` were not rerun. |
| O89, saturated owners after a fault | Improved by [one placement rule](one-placement-rule.md); see the table above. |
| O92, O93, pauses beyond a lease and a lasting backlog | Open as N40. A backlog now ends with its overload ([244](../bugs/bug-244-backlog-expires-in-flight.md), [500](../bugs/bug-500-backlog-limit-below-round-trip.md)). |
| O98, O99, narrow and lossy links | Open as N146 and 601. |
| O100, a writer that pauses on a starved host | Open without a standby, or if that pauses too. |
| O103, the memory of execution ids | Fixed for fills; open as 262 for trades. |
| O104, O106, one caller's window and cold forwarded reads | Not tried. |
