# Figures of earlier commits

The manual holds only the figures of the current code. These stood in it until release 0.4, and are kept as they were written.
The limits that it states for disks and for the size of a cluster rest on them.

## Disk use

The largest directory of three members, each on its own tmpfs, while one caller overwrites rows as fast as it can:

| Rows | Replicas | Disk | Logged | Largest use |
| --- | --- | --- | --- | --- |
| 1,000 of 1,000 bytes | 1 MiB | 264 MiB | 1,528 MiB | 120 MiB |
| The same | 1 MiB | 8 GiB | 1,513 MiB | 537 MiB |
| 1 million of 16 bytes | 47 MiB | 378 MiB | 1,036 MiB | 209 MiB |
| 100,000 of 1,000 bytes | 99 MiB | 1,019 MiB | 2,482 MiB | 653 MiB |
| 300,000 of 1,000 bytes | 296 MiB | 8 GiB | 4,711 MiB | 2,227 MiB |

## The disk log

Measured before commit `f4c13b4`, on a loaded machine: a 32-core AMD EPYC VM at a load average of 40 to 70, with ext4 (no journal) on a
virtual disk that writes about 300 MB/s. Each cell is the range of three runs. A duty cycle is 250 µs, and each entry of
150 bytes is its own append.

| | 6 members at 35 MB/s, `PROCESS_CRASH` | the same, `FSYNC` | 1 member at 200 MB/s, `PROCESS_CRASH` |
| --- | --- | --- | --- |
| Keys per member | 1 million | 1 million | 2 million |
| Storage calls per duty cycle, p50 | 5 µs | 5 µs | 19 to 30 µs |
| The same, p99 (a checkpoint step) | 75 to 111 µs | 78 to 136 µs | 136 to 219 µs |
| Append to saved, p50 | 5 µs | 1.3 to 1.8 ms | 18 to 29 µs |
| The same, p99 | 14 to 50 µs | 3.0 to 8.6 ms | 51 to 69 µs |
| Saving consensus state, p50 | 1.0 to 1.5 ms | 1.0 to 1.4 ms | 1.5 ms |
| The same, p99 | 11 to 15 ms | 27 to 32 ms | 6 to 7 ms |
| Stalled duty cycles | 0 | 0 | 0 to 1,451 of 32,000 |
| Recovery of one member, log in the page cache | 1.2 to 1.7 s | 1.4 to 1.6 s | 2.8 to 3.8 s |

The `FSYNC` column predates the manifest's sync. With it, on 4 cores of that machine at a load average of 30, with 100,000 keys and 6 s:

| `FSYNC` | 1 member at 2 MB/s | 3 members at 35 MB/s |
| --- | --- | --- |
| Append to saved, p50 | 1.2 to 1.3 ms | 1.6 to 2.4 ms |
| The same, p99 | 2.0 to 3.2 ms | 2.9 to 7.8 ms |

## 100,000 seeds

Seeds 1 to 100,000 ran at commit `490900b`, in 3 minutes on 160 cores. **No seed failed**, nor did 20,000 with `--faults RESTARTS`.
The 100,000 committed 84 million updates and checked 330 million local reads. 2,563 seeds lost more than the fault model allows and
became unavailable, without a wrong answer. [The journal](../bugs/simulation-bugs.md) has the defects that earlier runs found.

| Rare path | Total | Seeds |
| --- | --- | --- |
| Truncated log tails | 14,629 | 8,517 |
| Superseded proposals | 13,805 | 5,154 |
| Repeated requests answered from a completion record | 2,019,665 | 75,491 |
| Logs adopted from another replica | 56,851 | 33,388 |
| Replica snapshots | 417,373 | 63,986 |
| Copy snapshots | 2,142,881 | 88,357 |
| Snapshots begun from another copy's request | 377,574 | 34,564 |
| Saturated windows | 16,292 | 4,648 |
| Cold starts | 256,090 | 41,164 |
| Starts from a sealed log | 28,826 | 5,838 |
| Restored directories | 7,872 | 6,887 |
| Moved directories | 6,355 | 5,825 |
| Test clusters on copies | 15,049 | 11,021 |
| Erased seeds | 20,366 | 11,046 |
| Foreign clusters at a seed's address | 9,056 | 7,646 |
| Recoveries by an operator that had to keep every update | 1,036 | 1,036 |
| Accepted losses | 2,477 | 2,477 |

## Large simulated clusters

Seed 5 passed at that size at commit `192847e`, in 13 minutes. Its faults included kills, pauses of hosts, isolation,
flapping links, slow agents and a join. Seeds 1 to 4 passed at commits before `5442058`, and added one-way
splits, and full, slow and corrupt disks.

The `traffic.*` counters give each phase's traffic for the mean process, the busiest one and the coordinator.
These are from seed 1, per second without faults:

| | 60 processes, 15 hosts | 240 on 60 | 1,000 on 250 | Grows with |
| --- | --- | --- | --- | --- |
| Frames that each process handles | 3,660 | 14,600 | 61,000 | Hosts |
| Packets that the busiest relay sends | 3,440 | 4,150 | 9,760 | The square root of hosts, plus 10 clock probes per host |
| Bytes that the busiest relay sends | 1.1 MB | 2.0 MB | 6.0 MB | Hosts |
| Other data messages of the busiest process | 1,150 | 1,870 | 5,760 | Hosts |
| Control messages of the mean process | 50 | 13 | 3 | Falls |
| Control messages that the coordinator receives | 1,510 | 1,520 | 1,850 | Nearly constant |
| Bytes that the coordinator sends | 0.29 MB | 0.29 MB | 0.36 MB | Nearly constant |
| Bytes that the coordinator sends while the cluster forms, in total | 0.7 MB | 1.7 MB | 12 MB | A little faster than processes |

The simulator counts work but does not charge processor time for it, so the sizes below are computed from these counts.

1. **Frames limit the design first.** Every process handles one frame from every owner in every tick, also
   without updates. They were about half of the nodes' processor time in a profile at 250 hosts. At an assumed
   2 us per frame, they take an eighth of the agent thread at 250 hosts and a quarter at 500, before any update.
2. **Packets follow at about 480 hosts.** A relay then sends 15,000 packets/s, above which queues grew
   quickly on cloud machines of 4 cores. Load only lowers that size.
3. **Replacing a member takes longer above 50 processes**, because heartbeats are spaced to keep the coordinator's
   rate constant. A member is shown as down after 0.7 s at 240 processes and 2.8 s at 1,000. A primary's failover
   depends on its lease, and does not wait for that.

## The acceptance test on 6 VMs

Seed 2102 passed at commit `18a94ef` with default settings, on cloud VMs with 4 cores and a round trip of at least 2 ms. Beside the
seed's own faults, it had five network partitions of 6 to 8 s, two of them one-way, and pauses of a whole machine for 2 and 7 s.

| Power losses | Applied updates | Increments in overloads | Reads | Margin |
| --- | --- | --- | --- | --- |
| One machine, then all, then one | 1,223,206 | 1.4M | 2,165,140 | 2.0 to 3.3 ms |
