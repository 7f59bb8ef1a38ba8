# Spinning by default

## Decision

An agent spins by the rules of the first attempt, below, but **only while the cluster has a closed-loop caller**. `adaptive_spin=false` turns it off.

| Condition for spinning | Result |
| --- | --- |
| Most recent waits were short | That holds under any moderate load. At 60,000 independent updates/s, 9 agents took 3.0 cores instead of 1.5, for the same latency (one run). |
| The member's own callers submit soon after a result | Owners and relays, which do most of the waiting, cannot see that. Independent arrivals at 10,000/s pass the test too, by calculation. |
| **The number of updates in flight returns to the same peak within 200 us of a result, 16 times in a row; that member broadcasts it every 100 ms** | Chosen. It also covers sessions and several blocking threads. A perfectly regular open loop above 5,000/s can be mistaken for one. |

With 3 members on 4 cores and `release_delay=0`, a blocking update took 111 to 138 us with spinning and the larger budget
([three runs](event-driven-agent.md#measurements)). An earlier build took 370 us without either, in one run with three processes.

## The first attempt, in commit 87df54d

That rewrite of the data path was never released. Its measurements led to the design above.

Times are from `peer-bench` with `process_crash`: 12 members on 24 vCPUs of an otherwise idle 32-vCPU AMD EPYC VM, each with one update in flight.
All variants of a table ran in one cluster, one after the other, for 1 s each after 2 s of settling.

### Problem

A blocking update took 0.7 to 1.4 ms, against a target of 0.38. It wakes a thread six times. In a profile, 24% of an agent's time was the sleep itself,
10% the waking of other agents inside `sendmmsg`, and 6% that of the callback thread. A sleeping agent also reads its frames late, which the release delay must cover.

### Options

| Variant | Update p50; p99, ms | Release delay, us | Agents' cores |
| --- | --- | --- | --- |
| Sleep | 1.41; 2.51 | 1,130 | 5.5 |
| Sleep, with 64 packets and 8 direct requests per tick | 1.52; 2.92 | 1,638 | 5.5 |
| The same with `release_delay=0` | 0.52; 1.20 | 0 | 7.8 |
| **Spin for 200 us after each update** | 0.25; 0.64 | 239 | 11.6 |
| The same, with 64 packets and 8 direct requests per tick | 0.21; 0.52 | 160 | 11.8 |
| The same with `release_delay=0` | 0.22; 0.52 | 0 | 11.8 |
| The same with the adaptive delay and a tick of 500 us, not 780 | 0.25; 0.67 | 0 | 11.7 |
| Spin for 50 us, with the larger budgets | 0.39; 0.79 | 287 | 9.3 |

**Wrong guess:** that the tick had to shrink. A spinning agent reads every frame on arrival, so a tick of 780 us nearly fits the allowed staleness, and the
delay no longer shows in the median. Three quarters of the gain is the release delay, and one quarter the wake-ups.

### What makes it safe as a default

| Risk | Rule |
| --- | --- |
| It delays the application's threads | Each turn of the loop yields the core. |
| A thread that never sleeps waits for whole time slices | A yield of over 0.5 ms suspends spinning for 128 times as long. |
| It wastes a core when the wait is long, as on a slow network or disk | It spins only if over two thirds of the recent waits ended within the limit. |
| Every process of a host spins | A member without replicas waits 0.5 ms only for a result, and 0.1 ms for the next submission. |
| It uses up a container's CPU quota | A process with fewer than 4 cores never spins. |
| Load needs batches, not speed | An agent that is beyond its packet budget, or saturated, sleeps. |

The price is CPU time on otherwise idle cores: up to one core for each member at moderate rates. `idle_strategy=sleep` gives it back.
