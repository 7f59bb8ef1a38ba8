# 240 processes on 32 cores

## Runs

`full.yaml` on one 32-core machine with 128 GiB, one run each. The two complete runs had no violation.

| Load | Settings | Updates/s | Local reads | Primary changes in the steady 30 s |
| --- | --- | --- | --- | --- |
| 25% | Defaults | 78,500 of 100,000 | 8.1% | 103 |
| 5% | Defaults; stopped after 40 s, unchecked | about 20,000 | 4 to 35% | |
| 10% | `tick_interval=20ms`, `release_delay=100ms`, `lease_duration=600ms` | 32,400 of 40,000 | 7.9% | 101 |

## Where the time goes

The machine is saturated at any load, by costs that do not depend on it. Cores, from the scheduler's statistics:

| Threads | 5%, defaults | 10%, 20 ms tick |
| --- | --- | --- |
| Agents | 14.0 | 9.5 |
| Load threads | 6.9 | 6.2 |
| C2 compiler | 6.0 | 6.7 |
| Others | about 4 | about 8 |

Agents waited for a core 12 to 17 times as long as they ran. Each of the 240 copies applies 60 frames per tick, from cold
caches. The compilers never finish: at 8 s for each JVM and a fifth of the machine, they need five minutes.

**Wrong guess:** that a longer tick and lease would be enough. The code stayed uncompiled, and callers' retries and forwarded
reads used what the tick had saved.

## Ending the storm

One run each at a tenth of the load, with 200,000 keys and 10 s phases. Each row includes the changes above it, except C1.

| Change | Local reads | Primary changes in 10 s | Cores in agents; C2 |
| --- | --- | --- | --- |
| None | 3% | 10; 8 | 11; 9 |
| Agents above the other threads in priority, load threads wake every 4.7 ms, C1 only | 19 to 20% | 7; 26 | 21; 0 |
| C2 again, an 8 ms tick, no receive-only cycles | 50 to 66% | 108; 90 | 13; 10 |
| Less inlining; the changes of `false-failover.md` | 90 to 96% | 0; 0 | 12 to 15; 2 to 5 |

**Wrong guess:** that C1 alone would do. Its code made the agents twice as expensive.

The compiler's CPU time in one run of `medium.yaml`, with different options on each host:

| Options | C2, other members | C2, owner | Load thread, in 10 s |
| --- | --- | --- | --- |
| The runner's usual ones | 3.7 to 6.5 s | 7.9 s | 4.9 s |
| Default trap limits | 5.9 to 6.7 s | 10.8 s | 4.7 s |
| `FreqInlineSize=100`, `InlineSmallCode=1000` | 2.9 s | 4.6 s | 5.0 s |
| **`FreqInlineSize=60`, `InlineSmallCode=500`, fewer loop optimizations** | 2.2 s | 3.4 s | 5.2 s |

`getStatistics` also polled the agent every 0.5 ms, which took 1.5 cores in 240 processes. The agent now wakes its caller.

## All 2M keys

The tick is 12 ms unless stated, and the warm-up rises in steps. No completed run had a violation.

| Load | Change or condition | Cores | Local reads | Failovers in the steady 30 s | Unwritable after the host crash |
| --- | --- | --- | --- | --- | --- |
| 10% | No receive-only cycles | 26 | 97.4% | 0 | 0.7 s |
| 10% | The relay receives every 2 ms, as in all later rows | 26 | 99.76% | 0 | 0.9 s |
| 25% | | 31 | 98.3% | 1 | 1.6 s |
| 100% | Final code from here on | | 17%, then 0 | | A worker was killed for lack of memory |
| 20% | Slow machine | 31 | 57% | 2 | 15.6 s |
| 10% | Slow machine, three runs | 30 | 98.3; 97.8; 96.9% | 0; 0; 1 | 1.8; 1.7; 5.5 s |
| 5% | Fast machine | 15 | 98.99% | 0 | 0.35 s |
| 10% | Fast machine | 17 | 98.9% | 0 | 0.37 s |
| 25% | Fast machine, the grid's own 4.8 ms tick | 27 | 99.98% | 0 | 0.28 s |

The constant loss of 2.6% in the first row fits clock bounds wider than 1 ms: a packet's wait in the socket counts as network
delay, and a read that could be early is refused. The last 1% at 12 ms probably has the same cause. Kernel receive timestamps
would remove that wait, but they use the wall clock, whose steps must not change a proof.

The last row suggests that the runner's longer tick is needed only while the machine is slow. The two were not run alternately.

An agent takes about 360 us per tick, mostly in cache misses: 60 frames, each of which touches a dozen cold objects. That cost
does not depend on the load.

## With one copy for each host

`full-packed.yaml` at `3429874b`, untuned, on 32 vCPUs with 128 GiB; one run each. **The target of 99% local reads at a tenth of the load is missed, and no load is known to hold.**

| Load | Wall time; CPU wait, s | Joined; loaded, s | Result |
| --- | --- | --- | --- |
| 10% | 199; 375 | 142; failed | An update of the import exceeded `update_timeout`. The hypervisor disturbed this run, and it was not repeated. |
| 5% | 337; 38 | 110; 67 | 1 to 26% local reads in samples 6 s apart, and 60 to 4,800 failed updates/s. The measurement's own timeout ended it after 61 of 70 s, so nothing was checked. |

The second run averaged 29.6 cores from its start, so the machine is saturated by work that does not follow the load. Available memory fell to 11 GiB.
Neither run reached the summary with the cores of each thread group, so the bottleneck is not traced. The compilers of 240 JVMs are the suspect:
those of 24 take 20 to 22 cores in the first 3 s of `medium-open.yaml`'s load. The runs above that held had raised priorities and fewer compiler optimizations.

## Not tried

- An ahead-of-time cache with profiles.
- One copy per host in shared memory, which would divide the agents' work by four. It would let a paused process stall its
  siblings' copies, so it needs a takeover of the writer.
