# What the fixes of 0.5 cost

`medium.yaml`, untuned, alternating with release 0.4 on one 32-vCPU AMD EPYC VM. The figures are of its phase from 8 to 23 s, at 400,000 updates/s and 20M reads/s. No run had a violation.
The first series, with `7ccad1c8`, had three runs whose CPU wait exceeded their 55 s, and was repeated with `a1e5d4f0`. Both have the same core.

| Series | Code | CPU wait, s | Local reads, % | Update p50; p99, ms | Cores | Of those, the owners' agents |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.4 | 361, 102, 24 | 96.3, 99.71, 99.83 | 49, 16, 11; infinite, 147, 37 | 22.3, 23.1, 23.3 | 3.2, 4.0, 4.1 |
| 1 | 0.5 | 276, 45, 5 | 99.14, 99.81, 99.79 | 33, 14, 10; infinite, 277, 19 | 22.5, 23.5, 23.1 | 3.8, 4.2, 4.4 |
| 2 | 0.4 | 18, 88, 3 | 97.9, 99.81, 99.15 | 14, 14, 11; 329, 144, 114 | 24.6, 23.0, 23.9 | 4.1, 4.0, 4.3 |
| 2 | 0.5 | 10, 8, 1 | 99.77, 99.83, 99.76 | 10, 11, 10; 22, 23, 19 | 23.9, 23.4, 23.6 | 4.5, 4.4, 4.5 |

**The owners' agents take about 7% more CPU time,** which was not attributed to single fixes. The total is unchanged within its spread. The latencies are no worse, but 0.4 had the longer CPU wait in every pair, so they show no gain.

## Checks of the final code

| Check | Result |
| --- | --- |
| Simulation seeds 1 to 100,000, at `06d70a27`, which has the final core | None failed. 30,000 others had found [711](../bugs/bug-711-leaving-writer-fails.md) before. |
| The testers' scripts of 178 bugs, from 1 to 292 | Only [290](../bugs/bug-290-private-copy-stale.md) shows. That of 29 had refused 406 reads in an earlier run on busy cores. |
| An independent record of the core's clients under faults: 363,000 updates | No violation. It checks no rate or latency. |
| Two gateways with faults, one run over TLS 1.3; spreads; orders and allowances | No violation |
| Stored data of 0.1 to 0.4, with their gateways' stores and position files; a backup and the audit archive of 0.4 | Equal to a model after the upgrade |
| `demo`; `small-orders.yaml` | No violation |

[Some leads](../bugs/leads-of-final-testing.md) and the README's known issues remain.
