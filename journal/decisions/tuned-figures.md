# Tuned figures of earlier releases on one machine

The machine is a 32-core AMD EPYC virtual machine with 128 GiB and JDK 25, on which all hosts share one disk. Each cell is the
median of three runs, with their range. Every completed run was checked, and none
had a violation. [Performance on many machines](tuned-cluster-figures.md) covers real networks.

## This version

[The firm's load](#the-firms-load) at `36e5f1e`, run alternately with `1d28820`, with `durability=process_crash`. Each cell lists the three runs.
Both commits nearly saturate the machine. In the first pair, its virtual cores waited for the host for 90 and 162 s in total, and in the
others for at most 14 s.

| | `36e5f1e` | `1d28820` | Target |
| --- | --- | --- | --- |
| Updates/s, thousands | 383, 400, 400 | 399, 400, 400 | 400 |
| Reads/s, millions | 12.7, 18.4, 18.0 | 15.2, 20.1, 20.4 | 20 |
| Read p99 | refused, 3.1 us, 2.4 us | refused, 774 us, 1.6 us | 50 us |
| Local reads, % | 94.0, 99.2, 99.2 | 96.1, 99.0, 99.6 | |
| Update p50, ms | 91, 7.9, 7.7 | 9.0, 4.5, 4.3 | |
| Update p99, ms | not applied, 53, 52 | 780, 48, 21 | |
| Cores, load generator included | 29.9, 30.4, 30.4 | 30.0, 29.0, 29.1 | |
| Resident memory, GiB | 21.3, 21.0, 21.0 | 19.5, 19.4, 19.4 | |
| Failovers without a fault | 11, 0, 0 | 23, 0, 0 | |

**All figures below were measured at commit `f4c13b4` or earlier, with `durability=process_crash`.** Other settings are that commit's
defaults unless stated.

## The firm's load

`./stategrid run scenarios/medium.yaml -o out`: 24 processes on 6 hosts, 2M keys, 400,000 updates/s with a 30,000/s hot key,
and 20M reads/s. The runner [pins threads and warms up the compiler](../../docs/internals/scenarios.md), and pinned primaries
[poll](polling.md). The older `baseline` commit was run alternately.

| | Measured | `baseline` | Ratio | Target |
| --- | --- | --- | --- | --- |
| Local reads | 99.60% (99.52-99.77) | 99.80% (99.62-99.81) | | 99.9%: missed |
| Read p50 | 0.41 us (0.36-0.41) | 0.40 us (0.37-0.40) | 1.02 | |
| Read p99 | 1.57 us (1.33-1.64) | 1.38 us (1.22-1.44) | 1.14 | 1 us: missed |
| Update p50 | 3.7 ms (2.4-4.0) | 6.7 ms (4.7-7.2) | 0.55 | |
| Update p99 | 13 ms (5.4-14) | 15 ms (9.0-18) | 0.92 | 3 ms: missed |
| Release delay p99 | 3.7 ms (1.8-7.5) | 6.2 ms (4.2-9.0) | 0.60 | |
| Cores, load generator included | 25.7 (24.0-26.6) | 25.2 (23.6-25.4) | 1.02 | |

Other tenants took CPU time in two of the three pairs. The third gives the best end of each range. In every pair, `baseline`
had more local reads and a lower read p99. The update p99 of the hot key's neighbours was 1.10 times (1.09-1.30) that of other
keys, within the target of 2.

The machine's speed varies with its other tenants, even while they take none of its CPU time: this load needed between
18 and 29 cores within one day. Tails grow quickly above 25.

## Other loads and settings

This table, the bursts, the overload and the 30 minutes were measured at commit `192847e`.

| Run | Updates/s | Reads/s | Local reads | Read p99 | Update p99 | Release delay p99 |
| --- | --- | --- | --- | --- | --- | --- |
| `lan.yaml --set busy_spin=true` | 400,000 | 20M | 99.63% (99.36-99.85) | 1.82 us (1.54-1.89) | 13 ms (2.6-207) | 3.0 ms (1.3-7.2) |
| `medium-peak.yaml` | 1.41M (1.02-1.56M) of 2M | 19.8M | 98.7% (98.4-98.9) | 7.4 ms (5.8 to refused) | timeouts | 21 to 25 ms |

- `lan.yaml` misses its targets (99.9%, 1 us, 250 us). Its update p50 is 0.60 ms (0.53-0.67).
- `medium-peak.yaml` misses its targets (2M updates/s, 99% local): the six owners' agents saturate.

### Settings and optional features

`medium.yaml` with one change. The first row is of commit `192847e`, and the others of `e49b710`. `None` and `--observe` ran
alternately. All held 400,000 updates/s.

| Change | Local reads | Read p99 | Update p50 | Update p99 | Cores |
| --- | --- | --- | --- | --- | --- |
| `--set release_delay=0ms` | 91% (87-95) | refused | 1.7 ms (1.6-1.7) | 7.2 ms (4.8-7.6) | 24.7 |
| `--set release_delay=2ms` | 99.3% (97.4-99.86) | 1.7 us (1.3 to refused) | 3.7 ms (3.7-4.0) | 41 ms (7.6-54) | 25.1 |
| | | | | | |
| None | 99.75% (99.69-99.89) | 1.46 us (1.42-1.52) | 2.2 ms (2.2-2.4) | 7.8 ms (5.7-8.7) | 25.7 |
| `--observe metrics,book_listener` | 99.59% (99.57-99.67) | 1.58 us (1.50-1.65) | 2.3 ms (2.2-3.0) | 9.2 ms (9.2-15) | 27.8 |
| `--set cluster_secret=...`, one run | 99.46% | 1.76 us | 3.4 ms | 25 ms | 26.4 |

- A [zero delay](release-delay.md) needs frames younger than 1 ms at all times. Once reads are refused, their
  cost makes the frames later still.
- A metrics scrape and a listener in every process cost 8% of CPU time and of read p99, and 18% of update p99. A listener
  turns [conflation](conflation.md) off.
- A secret costs half of update p50, and triples update p99. Only that run compressed its frames, as members now always do.
- With six hosts on one disk, `durability=fsync` multiplied update p99 by 3.6 (50 against 14 ms), on a version in which
  primaries did not poll.

### Bursts and overload

| Run | Result |
| --- | --- |
| `medium-burst.yaml`, one run: 10 times the rate for 100 ms, twice | Every update was acknowledged. No failover, and 2 handoffs. The bursts' update p99 was 654 and 413 ms. |
| `medium-overload.yaml`: 15 times the rate for 15 s | 1.35M updates/s (1.08-1.36M) and 98.3% (98.3-98.8) local reads. No failover, and 8 to 14 handoffs. Memory stayed at 20 GiB. |
| `medium.yaml` while a real-time thread takes a quarter of one owner's core, at commit `94ab369` | Every update was acknowledged. Update p99 was 329 ms (49-642) in the first 10 s, while [its partitions moved](../../docs/internals/cluster.md#placement), and 6.2 ms (5.3-6.4) in the next 20 s, with 98.2% (98.1-99.0) local reads. |

In the overload, 80 to 85% of the marks were refused or dropped. All fills were acknowledged, at a p50 of 0.3 to 0.4 s and a
p99 of 4 to 7 s. That tail is the backlog of the first second, which is still treated as a burst.

### 30 minutes

`medium-long.yaml`, one run with ZGC: 720M updates and 36 billion reads. It replays a 32nd of the updates and checks all by
sums. The cells give the range over the minutes.

| Minutes | Local reads | Update p50 | Update p99 | Cores | Resident memory | Failovers |
| --- | --- | --- | --- | --- | --- | --- |
| 1 to 10 | 99.0 to 99.8% | 1.8 to 2.8 ms | 4.1 to 36 ms | 23 to 27 | 40 to 41 GiB | 0 |
| 11 to 20, each process allocating 200 MiB/s | 99.0 to 99.5% | 2.4 to 3.4 ms | 7.0 to 21 ms | 26 to 29 | 43 GiB | 20 |
| 21 to 30 | 99.2 to 99.7% | 1.9 to 2.2 ms | 4.9 to 26 ms | 24 to 25 | 42 to 43 GiB | 0 |

Latency and memory show no trend, the disk held 3.9 to 4.9 GiB, and no update was refused. Primaries changed about 12 times a
minute. **Heavy allocation on busy cores causes failovers**: in a [shorter run](overload.md#failovers-when-the-allocation-begins),
owners waited up to 168 ms for a safepoint, which is longer than a lease.

## Failures

`./stategrid run scenarios/medium-faults.yaml -o out`, at the firm's load. At commit `eb71809`, with 27 cores busy, 97.1% (97.1-97.2) of all
reads stay local; the target is 99%. The table gives the longest outage of any key. The
median for writes misses the target after every fault.

| Fault | Unreadable | Unwritable | Target |
| --- | --- | --- | --- |
| 300 ms pause of the hot primary | 101 ms (61-159) | 210 ms (127-353) | 100 ms |
| Kill of its backup | 187 ms (165-219) | 202 ms (178-306) | 20 ms |
| Kill of the hot primary | 168 ms (108-273) | 215 ms (141-255) | 100 ms |
| Isolation of its host | 107 ms (99-116) | 195 ms (123-284) | 100 ms |
| Kill of its host | 81 ms (77-165) | 161 ms (139-184) | 100 ms |
| Kill of the coordinator's host | 109 ms (102-182) | 529 ms (179-529) | 200 ms |
| Graceful leave | 201 ms (187-287) | 484 ms (267-1,386) | 20 ms |

New primaries open after 50 to 70 ms. The longer outages are [queues at saturated or uncompiled
successors](failover-time.md). The killed backup is also the primary of other partitions.

Seven runs at commit `d59207c`, in which other tenants took 4 to 11% of the CPU time, had 82 to 88% local reads and
outages of up to 14 s. That commit has no undisturbed run.
[The journal](failover-time.md#against-baseline) compares an earlier commit with `baseline`.

That scenario's leave comes while a host restarts. In `medium-leaves.yaml`, nine leaves left a key unwritable for 138 ms (50-256) and
unreadable for 123 ms (53-177), with 98.8% (98.7-99.0) local reads and no failed update.

`medium-random-faults.yaml` with seed 21, one run: 50 faults at that load, with 95.9% local reads.

With [one backup instead of either of two](backup-count.md), each fault but the leave stops writes for 1.1 to
4.2 s.

After a kill of all 24 processes, each could read all 2M keys 8.5 s (8.4-9.0) after the restart began.
`./stategrid import` loads 2M positions into three members in 5.8 s (5.7-6.0). Both were measured on a version that compacted
its log from 128 MiB on, so a restart may now replay more.

## Beside other grids

```sh
./stategrid benchmark compare --repeats 1 --seconds 4 --warmup-seconds 22 --search-steps 2
```

12 members on 24 cores, 2M keys, Zipf 0.99, and 2M reads/s from a full copy in each member. [Benchmarks](../../docs/internals/benchmarks.md)
has the method. StateGrid's agent threads are pinned, so its primaries poll; the peers' many threads are not pinned. The
command ran three times, and each ratio is computed within one run.

| Measure | StateGrid | Best peer | Ratio | Target |
| --- | --- | --- | --- | --- |
| Updates/s | 2.31M (2.13-2.50M), 99.8% local, delay 2.9 ms, update p99 144 ms | Coherence or Hazelcast: 162,000 (161,000-207,000), with 9 to 18% stale reads | 13.2x (12.1-14.3) | 20x: missed |
| The same, against no copies | 2.31M | Hazelcast: 1.00M (0.94-1.06M) | 2.31x (2.26-2.35) | 3x: missed |
| One hot key, updates/s | 1.28M (1.13-1.32M), 99.7% local, delay 0.4 ms | Hazelcast, no copies: 350,000 (340,000-351,000) | 3.65x (3.25-3.90) | 4x: missed |
| Read p99 | 1.85 us (1.58-2.77) at 400,000 updates/s, 99.88% local, no delay | Coherence: 1.25 us (1.22-1.26) at 96,000 updates/s, with 6% stale reads | 1.5x higher (1.3-2.2) | 2x lower: missed |
| Update p99 at 400,000/s | 3.9 ms (3.2-5.2) | Hazelcast: 15 ms (11-17) | 3.4x lower (3.3-3.8) | 16x lower: missed |
| Longest stall after kill -9 | 57 ms (56-59) | Coherence: 1,060 ms (952-1,580) | 19x lower (17-27) | 10x lower: met |

- Ignite reached 87,000 updates/s (71,000-98,000) with copies. Without copies its rate varied from 26,000 to 444,000. Once
  it had a lower update p99 than StateGrid, 2.3 ms, but at 15,400 updates/s.
- StateGrid's update rate is 1.37 times (1.33-2.11) that of the `baseline` commit. Other tenants slowed `baseline` in the pair
  with the highest ratio.
- [The journal](peer-comparison.md) has every run, and the updates that Hazelcast and Ignite applied twice after a kill.

## Capacity and API calls

These figures are from commit `e49b710`.

`./stategrid benchmark capacity --keys 2000000,20000000`, one run: three owners, long keys and 48-byte values.

| | 2M keys | 20M keys |
| --- | --- | --- |
| Bulk load | 5.1 s | 38 s |
| Join of a member with a full copy | 1.7 s | 11 s |
| Join of an owner after kill -9 | 3.9 s | 36 s |
| Bytes per key of a copy (target: 144) | 133 | 132 |

An idle member still sends and applies heartbeats. In `medium-idle.yaml` an owner uses 19% of a core and another member 8%.
With the 250 us tick of this small cluster, they use 37% and 18%.

`./stategrid benchmark jmh Api -f 1 -wi 2 -i 2 -w 500ms -r 500ms -prof gc`, one short run: one thread, three members in one
JVM, and 200,000 keys.

| Call | Long key, 48 B | String key, 48 B | Long key, 1 KB | String key, 1 KB |
| --- | --- | --- | --- | --- |
| `get` | 0.25 us | 0.56 us | 0.78 us | 1.25 us |
| `updateAsync`, pipelined | 1.7 us | 2.0 us | 5.1 us | 5.8 us |
| `update` | 1.9 ms | 1.9 ms | 1.9 ms | 1.8 ms |

`./stategrid benchmark jmh NonBlockingApi -f 1 -wi 4 -i 2 -w 2 -r 1 -prof gc`, three runs. The bytes are those of all three
members, whose maintenance allocates 0.9 MB/s without any update.

| Call | Long key, 48 B | String key, 1 KB |
| --- | --- | --- |
| `tryRead` | 176 ns (169-183), 0.2 B | 487 ns (454-595), 0.5 B |
| `trySubmit`, to its completion | 1.3 us (1.1-1.4), 2 B | 4.0 us (3.5-5.4), 18 B (9-24) |

## 240 processes on one machine

`./stategrid run scenarios/full.yaml -o out --set durability=process_crash --load-factor F` needs about 112 GiB and five minutes. These runs precede the
[relief of saturated owners](../../docs/internals/cluster.md#placement). They used
`tick_interval=12ms`. No completed run had a violation. **The highest load with over 99% local
reads was a quarter**, in one run while the machine was fast. **The full load does not run**: it had 17% local reads or fewer,
until the kernel killed a worker for lack of memory.

| Load | Tick | Runs | Cores | Local reads | Update p99 | Release delay p99 | Failovers in the steady 30 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 25% | `--set tick_interval=automatic` | 1 | 27 | 99.98% | 70 ms | 22 ms | 0 |
| 20% | 12 ms | 1, slow machine | 31 | 57% | over 1% failed | 100 ms | 2 |
| 10% | 12 ms | 1 | 17 | 98.9% | 125 ms | 60 ms | 0 |
| 10% | 12 ms | 3, slow machine | 30 | 97.8% (96.9-98.3) | 1.3 s (1.0-1.6) | 100 ms | 0; 0; 1 |

[The journal](packed-run.md) has every run, and where the time goes.

## Roofline

| Path | Limit on this machine | Measured | What is left |
| --- | --- | --- | --- |
| Read | A clock read (30 ns) and one L2 miss (170 to 230 ns) | p50 360 to 410 ns | Tag and slot are separate cache lines; hot rows follow an undo link |
| Update of a copy | 40 ns a row with overlapped misses, in C | 85 ns an update of the comparison, which is 0.7 rows | Decoding and undo records |
| Update rate of 12 members | The shared disk takes 1.7 GB/s, and an update writes 330 bytes: about 4.7M/s with checkpoints | 2.1 to 2.5M/s | Agents are 85% busy, and the benchmark's load and checks use a third of the cores. See [the breakdown](request-path.md). |
| Update latency | Three waits of half a tick for the caller's threads, 0.7 ms; five polled hops, 0.5 ms; and the release delay | p50 2.4 to 4.0 ms | A wake-up costs 15 to 60 us of CPU time, which sets the 0.5 ms tick. The tail follows late wake-ups. |
| Fan-out | One packet per neighbour and duty cycle | The same, while its rows fit 60 KB | Unicast: a primary sends each frame to every neighbour |
