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

**Open (N40).** The 8 failovers had no fault. The suspect is the fix of bug 93, which moves primary roles from a member whose saves
are late; that is a guess, since the run's logs were not kept.
