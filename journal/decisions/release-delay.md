# Zero, fixed and adaptive release delay

## Problem

A copy may answer a read only while its last frame proves it fresh to 1 ms. A release delay extends that proof, and adds
to the latency of every update. `release_delay` selects zero, a fixed value or `adaptive`.

## Measurements

`./stategrid run scenarios/medium.yaml`, on a 32-core virtual machine. Cells are medians of three runs, with their range.

| Version | Delay | Local reads | Read p99 | Update p99 | Release delay p99 |
| --- | --- | --- | --- | --- | --- |
| Before primaries polled, short phases | Zero | 1.7% (1.0-3.4) | refused | 106 ms (26-194) | 0 |
| The same | Adaptive | 99.5% (99.2-99.8) | 1.2 us (1.1-1.6) | 14 ms (13-19) | 4.7 ms |
| e49b710 | Adaptive | 99.81% (99.46-99.85) | 1.30 us (1.29-1.76) | 6.6 ms (6.2-21) | 1.9 ms (1.5-4.2) |

`baseline.md` has the runs of the last row.

The delay that the adaptive policy chooses depends on the load:

| Load | Delay | Local reads |
| --- | --- | --- |
| 12 members without relays, 400,000 updates/s | Median 0 to 3 us | 99.94 to 99.996% |
| The same members, 1.3M updates/s on one key | Median 0.4 ms | 99.6 to 99.7% |
| The same members, 2.6 to 2.9M updates/s | Median 2.9 to 5.7 ms | 99.3 to 99.8% |
| `medium-faults.yaml` | p99 15 to 25 ms | 94.2 to 97.2% |

## Decision

Adaptive is the default, since no fixed value fits these loads, and it falls to zero where frames arrive in time. Zero did
not even lower update latency in `medium.yaml`, where almost no read was local.

## Zero against fixed, with polling primaries

`medium.yaml` at commit 77fccf9, alternately. CPU wait is the time for which the virtual CPUs waited for the host's. No run had
a violation.

| Delay | CPU wait | Local reads | Read p99 | Update p50; p99, ms | Cores |
| --- | --- | --- | --- | --- | --- |
| 0 | 73 s | 18.0% | refused | 4.29; 18.7 | 30.1 |
| 2 ms | 35 s | 97.4% | refused | 4.03; 40.6 | 28.0 |
| 0 | 18 s | 19.9% | refused | 4.05; 18.5 | 29.9 |
| 2 ms | 0.6 s | 99.86% | 1.34 us | 3.69; 7.6 | 24.3 |
| 0 | 0.5 s | 60.2% | refused | 2.49; 9.6 | 29.8 |
| 2 ms | 0.2 s | 99.30% | 1.68 us | 3.69; 53.5 | 25.1 |

A run at zero on another machine had 87.7% local reads. Zero buys no latency here: the refused reads take five cores, and
update p50 is no lower than the adaptive delay's 2.4 ms. A fixed 2 ms adds 1.3 ms to the median, and is too short when the
machine is disturbed. The adaptive delay stays the default.
