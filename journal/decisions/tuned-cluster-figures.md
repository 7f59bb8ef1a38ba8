# Tuned figures of earlier releases on many machines

`full.yaml` runs 240 processes on 60 hosts, each process with a copy of 2M keys, at 400,000 updates/s and 20M reads/s. No
checked run violated a promise. **On hosts with 4 cores, the load holds and 99.9% of reads are local. Update p99 is
84 to 93 ms, against the required 50 ms. Two runs of three missed the 500 ms limit on outages, one with 7.9 s.**

## Method

**These figures were measured at commit `f4c13b4` or earlier, with `durability=process_crash` unless stated, and with reads that could
lead by up to a round trip. They have not been repeated on this version.** Its nearest settings are
`--set durability=process_crash --set max_read_lead=4ms`, and "defaults" below means those.

Cloud VMs with 4 cores and a round trip of 2 to 4 ms, four processes on each, a cluster secret, and an MTU of 60,000 bytes.
Each VM runs [`run-host`](../../docs/internals/scenarios.md#several-machines), and `./stategrid check` merges the outputs.
The network is a user-space tunnel that uses the VMs' own cores. Speeds vary between VMs and between runs: the slowest VM
of a run lost 9 to 60% of its time to other tenants. The checker allowed for a clock error of 3 to 11 ms between
machines, so it checks the 1 ms staleness bound exactly only within each machine.

These figures are tuned: each process was pinned to a core, and its agent had priority over its load. A read that waits for its copy counts as not local. A refused read or a failed update
has infinite latency.

## `full.yaml`

Three consecutive runs at commit `0d0b913`. The first six rows are the steady phase. Misses are bold.

| Measure | Required | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- | --- |
| Updates/s | 400,000 | 400,000 | 400,000 | 400,000 |
| Reads/s answered, of 20M issued | | 20.00M | 20.00M | 20.00M |
| Reads local | over 99% | 99.88% | 99.86% | 99.95% |
| Read p50; p99 | p99 under 50 us | 0.9; 4.8 us | 1.0; 5.0 us | 1.0; 4.6 us |
| Update p50; p99 | p99 50 ms | 62; **89 ms** | 65; **93 ms** | 62; **84 ms** |
| Release delay: median primary; p99 | | 35; 48 ms | 34; 48 ms | 34; 47 ms |
| Reads local with faults | | 99.68% | 99.66% | 97.40% |
| Read p99 with faults | under 50 us | 5.3 us | 5.7 us | **2.2% refused** |
| Update p99 with faults | | 109 ms | 106 ms | 6.1 s |
| Longest outage after the pause | 500 ms | 368 ms | 318 ms | **1.8 s** |
| Longest outage after the host crash | 500 ms | **513 ms** | 328 ms | **7.9 s** |
| Failovers: warm-up; steady; with the two faults | | 0; 0; 2 | 1; 1; 2 | 0; 0; 5 |
| All primary changes, in the same phases | | 8; 1; 9 | 4; 5; 11 | 1; 0; 24 |
| From the start to all data loaded | 120 s | 25 s | 25 s | 23 s |
| Time that the slowest VM lost to other tenants | | 10% | 11% | 9% |

- **Slow VMs.** In the steady phase, the worst host had 99.1 to 99.8% local reads. The grid
  [moves primaries and routes away](../../docs/internals/cluster.md#reaction-to-failures) from a slow host, but its own calls still stall.
  Where the slowest VM lost 41 to 53% of its time, at commit `e49b710`, 99.2 to 99.7% of reads were local and update p99 was
  86 to 114 ms.
- **Outages** count for every partition and every process that the fault did not hit. In run 3, every fill and reservation was
  acknowledged, and 37,731 marks were refused.
- **Update latency.** Packets are expensive here, so 240 members tick every 4.8 ms. A request and its commit take about
  27 ms: four network hops and the ticks between them. The release delay comes on top. No [setting](#settings) that was
  tried reaches a p99 of 50 ms.
- **A second failure** within about 10 s of the first can make the hot partition unavailable for several seconds, while a
  backup loads its snapshot. That is the probable cause of the 7.9 s, and of the 7.3 s below; neither was traced.

## Cost per host

The median host, at 6,667 updates/s and 333,000 reads/s per host. One run each, at commit `3b5ce47`. Bytes and packets
are received; as many are sent on average. CPU includes 0.6 to 0.7 cores for the load and about as much for the tunnel.

| Hosts | MTU | Fan-out | Packets/s | MB/s | Busy cores | Of which agents | Reads local | Update p99 | Release delay |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 6 | 60,000 | direct | 2,800 | 7 | 1.9 | 0.5 | 99.5% | 30 ms | 8 ms |
| 15 | 60,000 | direct | 6,700 | 9 | 2.5 | 0.7 | 98.4% | 79 ms | 16 ms |
| 30 | 60,000 | two-hop | 4,100 | 13 | 2.3 | 0.8 | 99.9% | 60 ms | 22 ms |
| 60 | 60,000 | two-hop | 3,200 | 20 | 2.3 | 0.9 | 99.2% | 129 ms | 35 ms |
| 60 | 1,500 | two-hop | 14,700 | 19 | 2.5 | 0.9 | 99.7% | 101 ms | 36 ms |

## Settings

`full.yaml` with `--set`, one run each, at commit `bb920c9`, where the defaults gave an update p99 of 78 to 90 ms. All but the outages are of the
steady phase.

| Setting | Reads local | Read p99 | Update p50; p99 | Packets/s per host | Busy cores | Outage: pause; crash |
| --- | --- | --- | --- | --- | --- | --- |
| `release_delay=22ms` | 98.5% | 6.1 ms | 47; 91 ms | 3,200 | 2.2 | 1.5; 7.3 s |
| `tick_interval=3ms` | 99.73% | 4.8 us | 53; 76 ms | 4,600 | 2.4 | 354; 300 ms |
| `tick_interval=2ms`, `release_delay=16ms` | 84.2% | infinite | 40; 116 ms | 6,000 | 3.0 | 528; 520 ms |

A 3 ms tick also limits the adaptive release delay to 30 ms. With faults, that run had 99.1% local reads and a read p99 of
150 us. With `release_delay=22ms`, the hot primary was on a saturated VM.

The following ran on 60 other VMs, one run each, at commit `3b5ce47` or `dd91c41`.

| Setting | Updates/s | Reads local | Read p99 | Update p50; p99 | Packets/s per host | Busy cores |
| --- | --- | --- | --- | --- | --- | --- |
| Defaults | 400,000 | 99.2% | 71 us | 65; 129 ms | 3,200 | 2.3 |
| `fan_out=direct` | 400,000 | 98.5% | 16 ms | 76; 256 ms | 10,400 | 2.8 |
| `owners_per_host=4`, `partition_count=240` | 398,000 | 93.6% | infinite | 89; 472 ms | 5,100 | 3.4 |
| `release_delay=0ms` | 400,000 | 0% | infinite | 34; 99 ms | 3,100 | 2.9 |
| Defaults at twice the updates | 799,000 | 94.1% | infinite | 80 ms; infinite | 3,100 | 3.0 |

With no release delay, 70% of the reads were answered after a wait, and the rest exceeded `max_forwarded_reads`. At twice
the updates, the slowest hosts saturate, and 1.6% of all updates were refused.

## Faults

No run had a violation. One run each, at commit `e49b710` or earlier.

| Cluster and load | Fault | Result |
| --- | --- | --- |
| 60 hosts, full load | A 20/40 split of the network for 4 s | Longest outage 12 s. Local reads were back at 90% 7 s after the healing, and at 99% after 11 s. |
| The same | Loss of the coordinator's host | Outage 0.3 s |
| The same | Loss of a random host and its relay | Outage 0.6 s |
| The same | That host restarts with empty disks | Its processes had every copy after 17 to 19 s. Over 99% of all reads stayed local in each second. |
| 7 hosts, 100,000 updates/s, `fsync` | Power loss of all hosts | Nothing was lost. The restart took **19 s**; the goal is 15 s. |

The restart and the join are bound by the processor: four new JVMs share four cores with their compilers.

The [acceptance test](earlier-figures.md#the-acceptance-test-on-6-vms) adds network partitions and power losses on 6 VMs.

[`journal/decisions/real-machines.md`](real-machines.md) has every run and the defects that they found.
