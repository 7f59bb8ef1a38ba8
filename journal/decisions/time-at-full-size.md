# Where the time goes at full size

These are the figures of release 0.4 (`d56f4e6f`), before any work on speed for 60 hosts. They come from independent, model-run measurement.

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
