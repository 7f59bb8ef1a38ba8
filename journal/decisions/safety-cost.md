# What the safety checks cost

The catalog check, the guards on shared objects, the cancellation of long calls and the packing of frames on loopback are all on hot paths.
They were timed together against `f4c13b4`, alternating, on a 32-core AMD EPYC VM, with `process_crash` on both sides.

```sh
./stategrid benchmark jmh 'NonBlockingApi.*(tryRead|trySubmit)|ConvenientApi.*(getRecord|updateBlocking|updatePipelined)' \
    -p keyType=LONG -p valueLength=48 -f 1 -wi 3 -w 1 -i 3 -r 1
```

| Call | `f4c13b4`, 3 runs | `fab3350`, 3 runs |
| --- | --- | --- |
| `tryRead` | 136, 156, 161 ns | 158, 158, 171 ns |
| `get` | 178, 188, 213 ns | 213, 232, 239 ns |
| Blocking `update` | 1.05, 1.11, 1.19 ms | 1.22, 1.24, 1.25 ms |
| Pipelined futures | 1.15, 1.39, 1.39 us | 1.37, 1.64, 1.73 us |
| `trySubmit` | 0.86, 0.92, 1.00 us | 1.03, 1.63, 1.87 us |

`trySubmit` was repeated with 14 iterations at `7444eb2`: 0.87, 1.04 and 1.63 us before, and 1.42, 1.51 and 2.44 us after. Other tenants disturbed half of
those runs. The saturated update rate is therefore probably about a third lower.

A profile of the agents, on a loaded machine, shows packing and unpacking frames at about 9% of their time. `f4c13b4` skipped that on unencrypted
loopback, which no real cluster uses. No other method stands out, so the rest is not attributed. Nothing was tuned, since the data path is to be rebuilt.

## The medium scenario

`./stategrid run scenarios/medium.yaml -o out`, alternating, with the runner's tuning and `process_crash`. Other tenants disturbed the first run of each.
No run had a violation or a failed update.

| | `f4c13b4` | `247d74c` |
| --- | --- | --- |
| Busy cores, of 32 | 28.5, 25.6, 23.7 | 30.3, 30.2, 30.0 |
| Reads served, of 20M/s | 19.8, 19.9, 19.9M | 16.3, 19.6, 18.5M |
| Local reads | 98.7, 99.6, 99.4% | 98.5, 99.3, 99.2% |
| Read p50 | 0.46, 0.40, 0.36 us | 0.51, 0.45, 0.46 us |
| Update p50 | 5.3, 2.5, 2.3 ms | 7.9, 6.4, 6.5 ms |
| Update p99 | 42, 8.8, 9.2 ms | 114, 25, 45 ms |

This is a regression: the load that took 24 to 26 cores now saturates the machine. At 40% of the load, on a busy machine and with a profiler on the new
side, the total rose from 20.4 to 22.8 cores: the application threads by 1.3, the compilers by 0.4, and the agents and the watchdogs by 0.2 each.

The first place to look is `AccessGuard`. A row that has once been filled by `readAsync` has been written by two threads, and every later write of it
takes the atomic path of `Handover`. The runner's rows all end up there. `beginSharedWrite` alone had 3.2% of the application threads' samples, and its
fence may also keep the cache misses of consecutive reads from overlapping, which a profile does not show. Returning the ownership after a delivery was not tried.
