# Sleeping against polling

## Problem

An update passes five duty cycles of owners and two of its caller, and each waited for half a tick on average.
`medium.yaml` had an update p50 of 4 ms with a 480 us tick. A shorter tick for everyone is too dear: a wake-up costs 15
to 60 us of CPU time in this virtual machine.

## Options

| Option | Result |
| --- | --- |
| Sleep until the next tick | The first design |
| Wake on a packet | Not built. An owner gets 10,000 packets/s, so the wake-ups cost as much as polling, and rings would not wake it. |
| `busy_spin` in every process | Needs a core for each of 24 agents |
| **Only a primary that is executing updates polls, and only if it is pinned to one core** | Below |
| The same without the pinning condition | Not built. A thread that never sleeps loses the scheduler's preference, and then waits for whole time slices. |

`medium.yaml`, three alternating runs on an idle machine:

| | Sleeping | Polling |
| --- | --- | --- |
| Update p50 | 5.4, 4.0, 4.0 ms | 2.3, 2.2, 2.2 ms |
| Update p99 | 14, 7.7, 7.6 ms | 12, 6.0, 10.5 ms |
| Local reads | 99.60, 99.88, 99.81% | 99.46, 99.82, 99.52% |
| Cores | 22.9, 21.1, 21.0 | 24.5, 23.6, 23.1 |

Polling halved the median and did nothing for the tail. With 12 members at 400,000 updates/s, the first run with polling
had a p50 of 0.69 ms and a p99 of 2.5 ms, with a release delay of zero; earlier runs had a p99 of 8 ms or more.

## Polling costs the receivers

With a fixed 100 us cycle, the fastest of 12 saturated agents ran 6,300 cycles a second and the slowest 1,000, because
it had to receive the others' small packets. The cycle now lengthens by 2 us per update that the primary executes in a
millisecond, up to the tick. Packets fell from 450,000 to 170,000 a second. Together with a later start of compaction
(`request-path.md`), the rate rose from 2.81M to 3.23M updates/s. 4 us gave 3.22M. One run each.

## The tail

Timers around each phase of the duty cycle, in a build that was not kept, found these. The figures are single runs.

| Cause | Evidence | Change |
| --- | --- | --- |
| The callback pool's threads were started by the agent, and inherited its core | Stalls of 5 to 12 ms after handing over a batch | They start with the member, and stay. Once a minute, the watchdog replaces an idle pool that blocked callbacks have grown |
| A stale copy sends up to 1,024 reads to the agent. Serving them took 0.8 ms a cycle, which kept copies stale. | `lan.yaml` had seconds with 92% local reads and no stall | A budget of one read per 4 us of tick |
| The disk threads run in the kernel for milliseconds on the cores of agents | Late wake-ups of members without replicas. The cause is inferred. | The runner gives them the last cores |
| A 56 KB checkpoint chunk took 0.5 ms while its code was cold | Dips at the first compaction in every run | 20 KB chunks |

The second and third changes went in together: `lan.yaml` went from 98.4 and 98.6% local to 99.5 and 99.8%, and its update
p99 from 165 and 26 ms to 9.5 and 2.7 ms. After the fourth, `medium.yaml` had 99.94% and 3.3 ms, against 99.64% and 8.3 ms
in the run before. Other runs of the same code were worse, so the machine's other tenants matter as much.

**Wrong guess:** that `ksoftirqd` competed with the polling agent for its core. It had used no CPU time there.

## What is left

Members without replicas still wake 4 to 20 ms late about once a second in all, and the first compaction still runs cold
code. An idle agent keeps ticking, because a copy that is not kept fresh cannot answer the first read locally.

## With the event-driven agent

Three members in one JVM, each agent pinned to a virtual core of its own, 100,000 updates/s, the adaptive release delay, and 3 s after a warm-up. Three alternating runs on a shared machine.

| Setting | Update p50, ms | p99, ms | Local reads, % | Core of an agent | Packets/s |
| --- | --- | --- | --- | --- | --- |
| Neither | 2.61, 1.78, 2.34 | 17, 3.8, 14 | 99.95, 99.94, 99.96 | 65% | 22,000 |
| `poll_when_pinned` | 1.14, 0.76, 1.02 | 3.8, 3.6, 3.1 | 99.98, 99.94, 99.68 | 100% | 64,000 |
| `busy_spin` | 0.69, 0.46, 1.04 | 4.5, 14, 4.3 | 99.92, 99.95, 99.96 | 100% | 96,000 to 131,000 |

Both still gain under load, where the default sends in batches, so both stay.
