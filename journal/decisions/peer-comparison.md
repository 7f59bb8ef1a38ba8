# Comparing with other grids

## Problem

The speed targets are ratios to Hazelcast, Coherence and Ignite in one run. Our earlier harness for those three was
built for at most about 1 million updates per second and for callback APIs. StateGrid aims at several million,
completes updates by polling, and may refuse a local read.

## Decisions

| Question | Choice | Reason |
| --- | --- | --- |
| Acknowledgement records | One plain store in a shared ring; audit counts are private until the load ends | The earlier harness did three atomic operations on shared cache lines per update. On a hot key all members contend for them, so the harness would bound the rate. The gain was not measured separately. The cost: two simultaneous duplicates can be missed. |
| Slot layout | 32-bit counter, 32-bit microseconds | The earlier 28-bit counter overflows within a minute at 5 million updates per second on one key. A cluster can now live 71 minutes, which is checked. |
| Key sampler | The scenario runner's bucketed alias table | It fits in the cache; the earlier 16 MB table missed on most draws. All products use it. |
| Reads that are not local | Timed to the end of `readAsync`; a refusal counts as 1 s | Timing only successful `tryRead` calls would reward refusing. |
| Closed loop with under 99% local reads | Bisect the offered rate, and report both | A closed loop queues in the members, which delays the change stream. |
| Hosts | Each member is its own host | The peers connect all 12 members by sockets. Shared-memory relays would be a different topology. |
| Peers' libraries | Ordinary dependencies of this module | No profile is needed, so every build compiles and analyses the adapters. |
| Near caches | Dropped | They served under 2% of the offered reads in the earlier measurements, so they are never the best peer. |

## Findings of the first runs

These were measured on a loaded machine, with 3 members on 6 to 8 shared cores. They show that the checks work,
and are not performance figures.

- The staleness check fired for Hazelcast and Coherence with copies, and not for Ignite or StateGrid. The audit found
  2 doubled updates in Ignite after a kill.
- StateGrid's closed loop reached 454,000 updates per second with 88% of reads local, and the release delay rose to
  25 ms. At 341,000 offered, 99.8% were local.
- Wrong guess: `-prof gc` would show 0 bytes per operation. Three idle members allocate 2.6 MB/s, and a flight
  recording attributes the agents' samples to heartbeats and failure detection. `tryRead` left that rate unchanged at
  4 million calls per second. `sleepWhileIdle` was kept as the baseline to subtract.
- A bulk load of 1 million keys with 16,384 puts in flight per member ended with `UNKNOWN` outcomes in 3 of 3 runs
  on oversubscribed cores, with no epoch change in the run that was examined. Callers served their partitions in a
  fixed order, so the last ones got only what remained of the send window. In a trial that rotated the order, the
  highest latency of a closed loop was 357 and 373 ms, against 994 and 2,140 ms (two runs each, not alternated).

## Three runs of commit b7af51f

```sh
./stategrid benchmark compare --products stategrid,hazelcast,coherence \
    --repeats 1 --seconds 4 --warmup-seconds 22 --search-steps 2
```

The machine was a 32-core AMD EPYC virtual machine that ran nothing else. Cells list runs 1; 2; 3. The `baseline` commit
ran before each, with `--products stategrid --measures throughput,latency`; other tenants disturbed its first run.

| Cluster | Updates/s, thousands | Local or stale reads, % | Update p99, ms | Hot key, thousands/s |
| --- | --- | --- | --- | --- |
| StateGrid | 2,620; 2,840; 2,870 | 99.43; 99.83; 99.29 local | 114; 125; 145 | 1,310; 1,280; 1,280 |
| `baseline` | 1,690; 1,830; 1,830 | 99.03; 99.94; 99.96 local | 203; 113; 137 | |
| Hazelcast | 162; 223; 157 | 7.1; 7.7; 5.5 stale | 1,170; 851; 1,280 | 41; 33; 38 |
| Hazelcast, no copies | 971; 988; 971 | | 174; 155; 173 | 394; 367; 350 |
| Coherence | 164; 169; 144 | 15; 16; 21 stale | 734; 717; 1,310 | 67; 73; 66 |
| Coherence, no copies | 344; 484; 454 | | 2,670; 232; 310 | 169; 189; 177 |

At the fixed rate:

| Cluster | Updates/s, thousands | Local or stale reads, % | Read p99, us | Update p99, ms | Stall after a kill, ms | Doubled updates |
| --- | --- | --- | --- | --- | --- | --- |
| StateGrid | 400 | 99.996; 99.94; 99.99 local | 1.74; 1.73; 1.74 | 5.7; 4.5; 5.3 | 51; 67; 88 | 0 |
| `baseline` | 400 | 99.92; 99.92; 99.94 local | 2.16; 1.95; 1.86 | 8.1; 7.5; 6.6 | | |
| Hazelcast | 97; 134; 94 | 3.1; 4.0; 3.1 stale | 1.67; 1.58; 1.70 | 109; 170; 143 | 5,170; 8,390; 7,450 | 368; 222; 1,383 |
| Hazelcast, no copies | 400 | | | 13; 12; 19 | 4,630; 9,400; 4,430 | 1,791; 6,283; 1,458 |
| Coherence | 99; 101; 87 | 6.1; 6.2; 4.7 stale | 1.20; 1.22; 1.29 | 74; 68; 62 | 2,140; 2,180; 1,860 | 0 |
| Coherence, no copies | 206; 397; 405 | | | 8.7; 173; 150 | 1,070; 1,110; 1,650 | 0 |

- StateGrid's median release delay was 5.7; 3.2; 2.9 ms in the closed loop, 0.4 ms on the hot key, and at most 3 us at
  the fixed rate. That of `baseline` was 6.5; 8.1; 7.8 ms and 1.4; 0.8; 0.6 ms.
- StateGrid refused 10,423; 0; 942 reads in the closed loop. During the kill, 99.4; 98.1; 97.8% of its reads were local.
  It had no stale or backward read.
- Ratios within each run: 16.0; 12.8; 18.3 with copies, 2.70; 2.88; 2.96 without, 3.32; 3.48; 3.66 on the hot key, and
  20.9; 16.5; 18.8 for the stall. Only the stall meets its target.

## With Ignite, at commit `bb920c9`

Three runs of the default command with the same options, alternately with `baseline`. In the first pair, the virtual CPUs
waited 541 s (`baseline`) and 201 s for the host's; in the others, 3 to 12 s. Rates are in thousands.

| Measure | StateGrid | Hazelcast | Coherence | Ignite |
| --- | --- | --- | --- | --- |
| Updates/s with copies | 252; 2,290; 2,430 | 122; 178; 167 | 139; 168; 148 | 63; 61; 82 |
| Updates/s without copies | | 811; 1,020; 927 | 482; 471; 489 | 133; 13; 455 |
| Hot key, updates/s | 977; 1,240; 977 | 264; 349; 362 | 144; 233; 166 | 113; 0.9; 147 |
| Read p99, us | 17.5; 2.18; 2.19 | 1.96; 1.70; 1.60 | 1.40; 1.22; 1.18 | 13.3; 10.5; 8.96 |
| Update p99 at the fixed rate, ms | 6.8; 3.6; 5.2 | 37; 12; 9.4 | 66; 60; 47 | 4.8; 1.7; 33 |
| Stall after a kill, ms | 81; 71; 73 | 5,230; 4,040; 4,600 | 2,180; 1,500; 1,610 | 2,630; 2,020; 2,320 |

`baseline` had 122; 1,700; 1,700. Ignite's low rates without copies were not examined, and may be a fault of the harness.

Stolen time costs StateGrid far more than it costs the peers: a late agent refuses reads, where they return stale ones, and
the rate counts only while 99% of the reads are local.

**Wrong guess:** that the fall from 2.84M/s was a regression. Four alternating runs of StateGrid alone:

| Commit | Updates/s, thousands | Read p99 at the fixed rate, us |
| --- | --- | --- |
| `72a40b0`, the code of the earlier comparison | 2,050; 2,570; 2,710; 2,930 | 2.37; 1.99; 1.66; 1.93 |
| `a5c8377` | 2,500; 2,530; 3,230; 2,720 | 2.37; 2.06; 1.54; 1.60 |

## At commit `192847e`

The same command, three runs. Rates are in thousands.

| Measure | StateGrid | Hazelcast | Coherence | Ignite |
| --- | --- | --- | --- | --- |
| Updates/s with copies | 2,130; 1,640; 2,600 | 174; 152; 186 | 136; 171; 161 | 62; 76; 68 |
| Updates/s without copies | | 911; 936; 1,080 | 548; 540; 506 | 11.5; 486; 171 |
| Hot key, updates/s | 963; 1,350; 1,350 | 329; 400; 362 | | |
| Read p99, us | 1.77; 2.53; 2.18 | | 1.20; 1.18; 1.25 | |
| Update p99 at the fixed rate, ms | 3.83; 2.59; 4.36 | 11.5; 9.57; 16.2 | | |
| Stall after a kill, ms | 53.5; 90.2; 55.6 | | 1,540; 1,110; 1,690 | |

The last four rows give only the best peer. `baseline` had 1,770; 1,650; 1,880. In the second run, the closed loop had under
99% local reads, so the rate is that of the search.

## At commit `0d0b913`

| Measure | StateGrid | Hazelcast | Coherence | Ignite |
| --- | --- | --- | --- | --- |
| Updates/s with copies | 2,130; 2,310; 2,500 | 155; 159; 207 | 161; 162; 160 | 98; 87; 71 |
| Updates/s without copies | | 944; 1,000; 1,060 | 481; 510; 499 | 444; 411; 26 |
| Hot key, updates/s | 1,130; 1,280; 1,320 | 350; 351; 340 | 148; 172; 183 | 154; 135; 134 |
| Read p99, us | 2.77; 1.85; 1.58 | 1.81; 1.74; 1.61 | 1.26; 1.22; 1.25 | 9.02; 9.34; 9.54 |
| Update p99 at the fixed rate, ms | 5.18; 3.19; 3.88 | 17; 10.8; 14.9 | 58; 52; 65 | 29; 47; 2.3 |
| Stall after a kill, ms | 56; 57; 59 | 4,560; 6,140; 5,270 | 1,060; 952; 1,580 | 2,400; 2,060; 2,160 |
| Updates applied twice, both clusters | 0 | 1,579; 5,744; 3,599 | 0 | 25; 164; 0 |

`baseline` had 1,010; 1,740; 1,820. In its first run, the virtual CPUs waited 24 s for the host's.
