# Timing that does not depend on the joining thread

## Problem

On Linux a thread inherits its cores, policy and niceness from its creator, and `availableProcessors()` counts the cores of
the calling thread. A trading thread that pinned itself before `Grid.join` therefore got a tick of 2 ms instead of 250 us, and
all threads of the member on its own core. With a fixed tick under 1 ms, the agent took that one-core mask as permission to spin.

## Options

| Option | Result |
| --- | --- |
| Widen the caller's mask during `join`, and restore it | It moves a thread that the application has pinned. A niceness cannot be restored without privilege. |
| Each thread resets itself when it starts | Every present and future thread must remember to, and it races with tools that pin new threads. |
| Settings for the cores of each thread | Useful, but the default would still be wrong. |
| **One start-up thread adopts the attributes of the process, and creates all others** | One place. The join also recovers its log on all cores. |

The attributes of the process are those of its initial thread, on which the `java` launcher runs no Java code. `taskset`, `nice`
and `chrt` thus keep their effect. The scenario runner had to stop pinning that thread.

An unprivileged process cannot lower a niceness, and Java cannot run code on a thread that did not inherit it. That case is logged.

In a container the JVM caches the processor count for 20 ms, for all threads. The count is therefore read twice if it is below the
size of the mask. Counting only the mask would ignore a CPU quota.

Spinning needs `busy_spin` or `poll_when_pinned`. The second keeps the check of the mask, so that a tool can move the agent to a
reserved core when it becomes a primary.

## The range of the tick

`tick_interval` allowed 100 ms, but the membership's clock advanced at most 12 ms for each duty cycle, so its timeouts ran up to 8
times too slowly. Cycles between ticks would not have helped: packets leave once per tick, a member is down after 250 ms, and an
adaptive lease is at most 200 ms. The limit is now 20 ms, and the membership's clock follows the same rule as the data plane's:
two ticks and 2 ms. It keeps its 12 ms for short ticks, so failure detection on a busy host is unchanged.

A fixed lease is checked against the longest automatic tick. Checking it against the longest adaptive delay, 50 ms, would
refuse a lease of 40 ms that works; the delay stays two ticks below the lease instead. `TickLimitsTest` runs the extremes.

`CongestionMonitor` limited each gap to 10 ms and compared it with four ticks, so from a tick of 2.5 ms it never fired. The limit is
now at least five ticks, which changes nothing up to a tick of 2 ms.

## The short time slice is removed

The agent asked for a time slice of 1.2 ms ([why](release-delay.md)), which had never been compared with the default by itself.
`medium.yaml`, untuned, alternating on 32 vCPUs with Linux 6.18. The first four pairs are of `c3f2b291`. The fifth is of `3429874b` on another machine,
and repeats the disturbed first pair; it was disturbed too. No run had a violation.

| | With the slice | Without |
| --- | --- | --- |
| CPU wait of the whole run of about 55 s, s | 191, 17, 0.5, 1.6; 109 | 56, 54, 2.2, 1.4; 166 |
| Local reads, % | 99.58, 99.71, 99.74, 99.74; 99.61 | 98.42, 99.74, 99.75, 99.81; 99.62 |
| Update p50, ms | 22.3, 11.3, 9.7, 9.7; 20.3 | 34.1, 14.9, 10.4, 10.2; 17.8 |
| Update p99, ms | infinite, 100, 112, 23; infinite | infinite, 566, 117, 22; infinite |
| Primary changes | 0, 0, 0, 0; 0 | 11, 0, 0, 0; 0 |

Every median lies within the other side's range. The two quiet pairs suggest 0.6 ms of the update p50, and show no more local reads; two pairs do not establish that.
On 60 VMs of 4 cores, in one run, the relay waited for a core 0.38 times as long as it ran on 6 hosts without the slice, and 0.55 times on 5 hosts with it.
So the request is deleted, and with it the check for a [seccomp filter](../bugs/bug-261-seccomp-filter.md).
