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
