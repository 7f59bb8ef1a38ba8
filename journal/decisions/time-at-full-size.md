# Where the time goes at full size

The first sections have the figures of release 0.4 (`d56f4e6f`), from independent, model-run measurement. [The last ones](#after-the-work-on-60-hosts) compare it with the code after the work on speed.

## Method

240 untuned processes ran on 60 virtual machines, with `durability=fsync`, a cluster secret and `max_read_lead=4ms`. The shortest round trip was 2 to 3 ms and the
MTU 60,000. A user-space tunnel on each machine's own cores carried the traffic. Each column or row is a single run, and no run had a violation. A p99 is infinite
if over 1% of the calls were refused or failed. CPU time and run queue waits were sampled for each thread from `/proc`.

The main job is the steady phase of `full-day`: 400,000 updates/s and 20M reads/s on 2M keys, with 30,000 updates/s on one key.

**The limit** was measured, not computed. A bare Java program ran the same data path on the same machines of 4 cores, with a release delay of 48 ms: two-hop frames,
execution, two synced backups and one shared copy for each host. It omits leases, retransmission, forwarded reads, execution ids and standby copies.

## The main job

| | Limit, 4 cores | 23224a42, 4 cores | **d56f4e6f, 4 cores** | **d56f4e6f, 8 cores** |
| --- | --- | --- | --- | --- |
| Local reads, %: all hosts | 99.0 | 61.6 | **75.2** | **97.5** |
| The median host; the 90% host; the last | 99.6; 97.3; 92.5 | 70; 36; 0 | 86; 37; 0.2 | 99.7; 98.4; 19 |
| Local reads in the opening phase, % | | 45.2 | 65.2 | 96.9 |
| Read p50; p99 | 0.4; 3.4 us (median host) | 1.7 us; infinite | 0.8 us; infinite | 0.6 us; infinite |
| Update p50; p99, ms | 70; 123 (median host) | 139; infinite | 89; 4,560 | 56; 175 |
| Failed updates/s | 0 | 38,817 | 2,338 | 0 |
| Cores of the Java processes, for each host | 0.6 | 2.1 | **1.9** | 1.5 |
| Joined, s: half; 90%; the last process | | | 20; 22; 22 | 10; 10; 13 |
| 2M keys loaded, s: half; 90%; the last host | | | 13; 15; 27 | 4.6; 5.6; 6.1 |
| Outage at a pause; at a host crash, s | | 28 at the pause | 3.1; 2.7 | 0.58; 1.04 |

The job is a steady load, so its duration is fixed, and its cost is CPU time: **1.9 cores for each host, 3.2 times the limit.** The read p99 of 50 us needs over 99% local reads.
The median host has that with 8 cores, and no host has it with 4. The two phases that do end, joining and loading, have tails of 0 and 12 s with 4 cores.

## Computing, sending, disk and waiting

| Cores of one host (the mean for roles, otherwise the median) | Limit | 4 cores | 8 cores |
| --- | --- | --- | --- |
| Computing: the relay, which writes the copy, and the standby | 0.14 | **0.60** | 0.53 |
| The owner's agent | 0.05 | 0.15 | 0.17 |
| Agents without a role | 0 | 0.14 | 0.07 |
| Application threads, with the generator and its checks | 0.33 | 0.59 | 0.42 |
| Compilers; other threads | 0.01 | 0.16; 0.14 | 0.08; 0.08 |
| Disk: the log's threads; I/O wait | 0.07 | 0.11; 0.20 | 0.15; 0.55 |
| Sending: the tunnel; MB/s; packets/s | not measured; 18; 4,900 | 0.88; 28; 4,000 | 1.09; 24; 4,700 |
| Waiting: idle; withheld by the hypervisor | | 0.76; 0.22 | 4.4; 0.51 |
| The busiest agent runs; waits for a core | | 0.35; **0.33** | 0.31; 0.02 |

The limit's figures for each role are from its median host.

## Why the last ones were last

| Hosts | Cause | Evidence |
| --- | --- | --- |
| The last 3, with 8 cores | Slower machines | The hypervisor withheld 42 to 59% of their time. The other 57 average 99.5% local reads. |
| The last 10, with 4 cores | Saturation, which then causes more work | They had 0.1 to 0.5 idle cores, their busiest agents waited longer than they ran, and each overflowed a socket buffer. Their compilers took 0.16 to 0.51 cores; the median is 0.13. |
| All others, with 4 cores | Waiting for those 10 | None exceeded 93.4%, even with 1.5 idle cores. A late closed timestamp caused 82% of the stale reads, unknown clock bounds 9%, and a missing copy 9%. Primaries and forwarding hosts were not told apart. |

The run with 4 cores counted 251 takeovers of a copy, 6,813 imports of a partition, 1,948 takeovers of a relay, 184,670 repairs of a copy, 2.6M repeated requests,
29M rerouted messages and 204 primary changes.

Two costs appear only at this size. With 8 cores, the grid's threads allocate 350 MB/s, which is 874 bytes for each update against 14 on four hosts; the source is not traced.
And a tenth of the load still takes 84 of the full load's 90 cores, of which 19 compile. A host uses 2.0 GiB.

## At the limits

| Run | Cores | Local reads, % | Updates | Outages |
| --- | --- | --- | --- | --- |
| `full-maintenance.yaml` | 4 | 58.7 | **293,000 of 397,000/s; 38% of the fills unacknowledged; 6.8M `UNKNOWN`** | **The hottest partition had no success for over 10 s in every process, and for up to 172 s.** Rejoins took 31 to 46 s. |
| The same | 8 | 96.5 | All fills; p99 375 ms | Leaves 0.5 to 0.8 s; a host crash 0.9 s; **one process's kill 3.2 s on one other host**; a split of 4 s, 5.9 s |
| Bursts, three hot keys and three crashes | 8 | 96.4 | None failed; p99 235 ms | 0.6 to 1.3 s |
| Twice the update rate | 8 | 94.8 | 795,000/s; p99 396 ms | |
| Five times, with 30M reads/s, for 5 s | 8 | **57.3** | 1,850,000/s | Up to 9.4 s for one process. The relays and standbys took 1.3 cores for each host. |
| `full-steady.yaml`, with **a power loss on every host** | 8 | 96.0 | **Nothing lost** | Hosts were ready 13 s after the restart; 90% at 16 s, the last at 27 s |

Without a fault and with 8 cores, primaries changed 7 to 35 times in each phase of 20 to 30 s.

## What follows

1. The first row of the last table is a collapse, not a cost: see [sustained overload](sustained-overload.md).
2. The machines are busy, so each needs less to do. The relay and the standby are the largest excess: 0.60 cores against 0.14.
3. Healthy hosts wait for starved ones, so the routes and the placement must keep a starved host from harming others.

## After the work on 60 hosts

The question for the machines: which targets does `634cb511` meet? The method is the one above. Release 0.4 and that commit ran `full-day.yaml` alternately, three times each, on one set of 60 machines of 4 cores.
The limit ran once, after the first pair; it reported 6 frame gaps, so its copies differed. Each side has its own runner: the new one times fewer reads in light trading, and keeps execution ids for 7 days instead of 70 s. No run had a violation.

| | Limit | Release 0.4 | **`634cb511`** | Target |
| --- | --- | --- | --- | --- |
| Cores for each host | 0.59 | 1.80, 1.83, 1.77 | **1.29, 1.26, 1.20** | 1.18: missed, at 2.03 to 2.18 times the limit |
| Local reads, %: all hosts | 98.2 | 85.9, 86.3, 86.5 | **97.2, 97.8, 99.90** | 97.24, as the limit misses 99: met, the first run with no margin |
| The median host | | 91.1, 88.2, 92.0 | **99.76, 99.91, 99.97** | 99.5: met |
| The 90% host; the last | ; 70 | 83, 73, 75; 0.5, 60, 3.6 | 98.4, 99.4, 99.85; 39, 1.7, 97.6 | |
| Read p50; p99, us | 0.36; 2.2 (median host) | 0.7; infinite | 0.55; infinite, infinite, **3.4** | |
| Update p50, ms | 70 | 79, 80, 78 | **125, 123, 120** | |
| Update p99, ms | 118 (median host) | 919, 422, 671 | 468, 384, **153** | 237: met in one run |
| Failed updates/s | 0 | 264, 124, 14 | 8, 9, 0 | None: met in one run |
| Local reads in the opening, % | | 74.6, 68.6, 67.7 | 94.6, 93.8, 93.6 | 97: missed |
| Primary changes in the steady 30 s | | 82, 70, 32 | 4, 1, 0 | 1: met in two runs, without spare cores |
| Hosts that lost over a core to the hypervisor | | 1, 2, 1 | 5, 3, 1 | |
| Joined, s: half; 90%; the last process (first run) | | 19; 20; 41 | 26; 27; 42 | |
| The same in the other runs | | 15; 16; 20 and 24; 25; 52 | 13; 15; 21 and 20; 22; 29 | |
| Loaded, s after the join: half; 90%; the last | | 8 to 9; 11 to 19; 16 to 35 | 7; 10 to 12; 16 to 19 | |
| Outage at a pause, s | | 0.6, 2.1, 2.1 | 1.7, 1.0, 0.7 | |
| Outage at a host's crash, s | | 2.2, 1.2, 3.6 | 0.8, 1.0, 0.9 | |

| Cores of one host in the third pair (the mean for roles, otherwise the median) | Release 0.4 | `634cb511` |
| --- | --- | --- |
| Computing: the relay, the writer and the standby | 0.59 | 0.47 |
| Agents without a role; the new relay is such a process | 0.10 | 0.01 |
| The owner's agent | 0.16 | 0.14 |
| Application threads | 0.55 | 0.39 |
| Compilers; other threads | 0.14; 0.10 | 0.05; 0.06 |
| Disk: the log's threads; I/O wait | 0.11; 0.22 | 0.09; 0.21 |
| Sending: the tunnel; MB/s; packets/s | 1.07; 28; 4,300 | 0.90; 16; 4,000 |
| Waiting: idle; withheld by the hypervisor | 0.84; 0.08 | 1.50; 0.11 |
| The busiest agent runs; waits for a core | 0.35; **0.32** | 0.17; 0.05 |

| The cluster's work in the steady 30 s | Release 0.4 | `634cb511` |
| --- | --- | --- |
| Takeovers of a relay; of a copy | 234 to 270; 45 to 61 | 1 to 32; 7 to 96 |
| Repairs of a copy | 29,000 to 37,000 | Up to 2,700 |
| Repeated requests | 274,000 to 507,000 | 640 to 39,000 |
| Allocation of all agents, MB/s | 537 to 1,265 | 75 to 223 |

**The last ones were slower machines.** Every host below 90% had lost over a core to the hypervisor. In release 0.4 no host reached 99%; now 52, 54 and 59 do.

**With five hosts starved** by 16 busy loops each, in one run, 52 of the other 55 kept 99%, and their median was 99.96%. The remaining three had lost 1.0 to 2.1 cores to the hypervisor, which brings the mean to 98.1%.
In the first 10 s, until the roles had moved, the median host fell as low as 88%. The starved hosts served under 4% of their reads locally, and 200 to 2,300 of their own updates a second failed.

## What stands in the way

1. **Two copies cost 0.3 cores, and the bare program has one.** The profile is flat: promotion takes 0.18, which mostly waits for memory, and decoding with the overlay 0.12. [No cheaper standby was found](standby-cost.md); its 0.11 cores are about the gap to the target.
2. **A host needs about 2.1 of its 4 cores, 0.9 of them for the tunnel.** One that loses more than 1.5 refuses its own reads, and delays its primary's updates until the role has moved. That makes the p99 of the first two runs.
3. **The opening compiles.** The compilers take 0.37 to 0.43 cores for each host in its 20 s, against 0.05 to 0.10 later. In one host's log, most deoptimizations of the first seconds were in the runner.
4. **A tenth of the load was not measured again,** and the agents still allocate about 200 MB/s then. The first profile named cluster states, forwarded reads and the statistics that the runner asks for.
5. [`full-packed.yaml` holds no known load](packed-run.md), and [other leads](../bugs/leads-after-speed-work.md) are not traced.
