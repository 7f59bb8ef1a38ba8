**Not shipped.** This describes the data path rewrite, whose code is in commit 87df54d. No release contains it.

# The new data path against its targets

Untuned, with a secret, on 32-vCPU VMs (16 physical cores), in January 2027. No run had a violation. Only the first table alternates two
commits; every other figure is one run. [The agent's journal](../decisions/event-driven-agent.md) has the profiles, and what was tried.

## `medium.yaml`, with `fsync`

Three alternating runs on a machine that ran nothing else. `f4c13b4` had [the patch that removes its tuning](untuned-baseline.md).

| | Target | `f4c13b4` | `94571068` |
| --- | --- | --- | --- |
| Local reads, % | 99.9 | 74, 89, 95 | 79, 73, 93 |
| Update p50, ms | | 2,890, 36, 19 | 91, 70, 38 |
| Update p99, ms | 5 | Infinite in all | Infinite, infinite, 306 |
| Cores | 16 | 27, 28, 26 | 28, 29, 28 |
| Resident memory, GiB | | 17.9 to 18.4 | 12.1 to 12.9 |

**Only the memory has improved.** The compilers still take 3 to 4.5 cores in the measured phase.

## `peer-bench`

| | StateGrid, `process_crash` | StateGrid, `fsync` | Hazelcast | Target |
| --- | --- | --- | --- | --- |
| Highest rate, k updates/s | 1,704 (10.3 times) | 1,524 (89%) | 166 | 20 times; 85% |
| Blocking update p50, ms | 0.68 | 1.48 | 0.76 | Half; 1.25 syncs more |
| Read p99 at 20,000 updates/s, us | 3.0 | 3.4 | 2.3 | Half |
| Stale reads at the highest rate | 0 | 0 | 848,104 | |

With nearly the same code and `process_crash`, another run gave 1,066k and 1.29 ms. At the highest rate each agent is always runnable, with a third of its time in the kernel.

## Three members and one caller

`stategrid benchmark latency` on 10 vCPUs; p50; p99 in us. Aeron Cluster was not run beside it.

| | One in flight | 20,000/s | 100,000/s |
| --- | --- | --- | --- |
| `process_crash` | 342; 745 | 270; 717 | 264; 860 |
| `fsync` | 774; 1,229 | 881; 1,925 | 852; 2,277 |
| `--tuned`, `process_crash` | 66; 365 | 72; 453 | |

## The firm on 60 VMs of 4 cores

`full.yaml` without its faults, with a longer warm-up and `max_read_lead=4ms`. The least round trip was 3 ms. The network is a tunnel that took over a core of each VM.

| | Warm-up, s | Local reads, % | Update p50; p99, ms | Cores per host |
| --- | --- | --- | --- | --- |
| `fb99db54`; one host left no output | 75 | 40 | 118; 3,410 | 2.0 |
| With longer timeouts of relays and links, and no direct requests, under saturation | 62 | 56 | 102; 1,570 | 2.2 |
| The bare program, on the same VMs right afterwards | 22 | 99.96 | 39; 51 | 0.7 |

In the second run a script set the agents' niceness to -8 from second 60 on. The share of local reads on the first host did not change; that the script
worked was not checked. **This is far below `f4c13b4` with its tuning** (99.9%, 63 ms), which was not run untuned here.

In that run's warm-up, the members counted 7,000 relay takeovers, 5,600 link timeouts, 111,000 lost datagrams, 313,000 repairs of copies and
1.8 million request gaps. The cause of the gaps was not traced. The compilers still took 0.45 cores per host after a minute.

## Others

| Run | Target | Result |
| --- | --- | --- |
| `lan.yaml --tuned`, `process_crash`, tick fixed at its automatic value | 99.9%, p99 500 us | 98.0%, p50 3.3 ms, p99 160 ms. At a quarter of the load p50 is 0.73 ms, with a stall of 1.5 s that was not traced. |
| `full-packed.yaml` | The full load | 240 processes joined in 135 s, with about 55 GiB. The load was not run. |
| `medium-open.yaml` | 99% in the first 3 s | [43 to 66%](warm-up.md), with earlier forms of the warm-up |
| Congestion for 2 s | The full rate within 3 s | [1 s, and no failed update](datagram-size.md) |
| A process without a role | 2% of a core; joins in 0.5 s | 8%, possibly as a voter; 0.5 to 1.3 s |
| `medium-peak.yaml`, `medium-allocating.yaml` | | Not run |
