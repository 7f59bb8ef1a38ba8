# What the fixes of the bugs of 1d28820 cost together

`./stategrid run scenarios/medium.yaml`, three runs of each commit in turn, on an otherwise idle 32-core AMD EPYC virtual machine.
Both commits nearly saturate it. Each figure is the median and the range of the measured phase. Every run sustained 400,000 updates/s,
and none had a violation.

| | `1d28820` | `d4eddfc` |
| --- | --- | --- |
| Update p50, ms | 6.8 (5.6-9.1) | 8.9 (7.8-9.5) |
| Update p99, ms | 51 (31-71) | 151 (31-245) |
| Reads/s, millions, of 20 offered | 18.4 (15.7-21.2) | 15.9 (15.4-16.8) |
| Local reads, % | 99.2 (99.0-99.3) | 99.2 (99.1-99.4) |
| Busy cores | 30.1 (29.5-30.2) | 30.8 (30.5-31.0) |
| Resident memory, GiB | 19.4 (19.4-19.5) | 21.0 (20.9-21.0) |
| Bytes that agents allocate for each update | 68 (55-77) | 370 (359-372) |
| Failovers in each run | 0, 0, 0 | 8, 0, 0 |

No cost was traced to its fix. The guards of bugs 15 and 16 allocate, and bug 8 makes updates wait for slow syncs of the shared disk.

The 8 failovers had no fault ([N40](bug-new-failovers-on-busy-cores.md)). The first guess, the fix of bug 93, was wrong: `1d28820` has them too.

## `4c25034`

The same method, with each of the three runs. No run had a violation; in one of `4c25034`, 334 updates were not applied.

| | `1d28820` | `4c25034` |
| --- | --- | --- |
| Update p50, ms | 10.7, 7.7, 6.8 | 15.5, 11.5, 8.3 |
| Update p99, ms | 82, 56, 72 | 377, 238, 76 |
| Reads/s, millions | 15.2, 17.5, 19.2 | 14.2, 14.3, 18.1 |
| Local reads, % | 98.3, 99.0, 98.9 | 98.5, 98.6, 99.2 |
| Resident memory, GiB | 19.4 | 21.0 |
| Failovers | 0, 10, 8 | 2, 0, 1 |

## `21d5fc9`

| | `21d5fc9` | `1d28820` | Target |
| --- | --- | --- | --- |
| Reads/s, millions | 16.7, 17.6, 19.7 | 18.5, 19.1, 19.1 | 20 |
| Read p99 | 12.8 ms, 131 us, 39 us | 2.3 us, 4.2 ms, 16 ms | 50 us |
| Local reads, % | 98.7, 99.1, 99.1 | 99.2, 98.8, 98.8 | |
| Update p50, ms | 9.4, 7.8, 6.2 | 5.9, 5.9, 4.8 | |
| Update p99, ms | 207, 32, 43 | 34, 71, 70 | |
| Cores, load generator included | 30.9, 30.4, 29.9 | 30.4, 29.9, 29.7 | |
| Resident memory, GiB | 21.0 | 19.4 | |
| Failovers without a fault | 1, 0, 8 | 0, 0, 0 | |

Against `1d28820`, the median update p50 rose from 5.9 to 7.8 ms, reads fell by 8%,
memory grew by 8%, and the agents allocate 418 bytes for each update instead of 66. The p99 ranges overlap.

## `36e5f1e`

[The manual](../decisions/tuned-figures.md#this-version) has each run. Against `1d28820`, the median update p50 rose from 4.5 to 7.9 ms, reads fell by 11%,
and memory grew by 8%. No run had a violation. In the first pair, 155,474 updates were not applied, against 13,278.
