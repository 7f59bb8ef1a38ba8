# Sharing a process's memory with the application

## The default row limit

The limit was half of the container or host, whatever else was in it. Three owners with 1 GiB each and a resident heap of 512 MiB
passed 1 GiB before any insert was rejected. Replicas grow alike, so an enforced limit would have killed all three together.

| Option | Judgement |
| --- | --- |
| Subtract every process's maximum heap from the host | The JVM's default maximum is a quarter of the host, so four untuned processes would leave nothing. |
| Use `MemAvailable` | Needs no message, but an unrelated process, or a cache that the kernel does not count as available, would reject fills and end readers. |
| Add up the known buffers | Misses the application's native memory, and each buffer that is added later. |
| Measure only | An owner fills up while its heap is small, the heap grows, and the rows cannot be given back. |
| **Measure, and within its container let an owner reserve its maximum heap** | Chosen. The other options were judged without being built. |

The limit is now (memory - overhead) / 2. The overhead is the anonymous resident memory of `/proc/self/statm`, plus 41 MiB of rings,
minus rows and the pool's reusable gaps. The other half remains for free slots, reloads and a failed host's replicas.
The members of a host exchange their overhead with a random process id, so several members in one JVM count it once.
A member without replicas reserves no heap: it ends at 1.5 times its limit, which an estimate must not cause.

| 1 GiB (a mock of `/proc/meminfo`), `-Xmx512m` pre-touched, 1,000-byte values, one run each | Before | After |
| --- | --- | --- |
| Rows at the first rejection | 232,000 | 65,500 |
| An owner's peak resident memory | 1,228 MiB | 895 MiB |

The cost is three system calls on the agent every 100 ms. Tests: `RowMemoryTest.defaultLimit*`, `SystemMemoryTest`.

## Direct memory

With `-Xmx512m`, subscription 1,020 threw `OutOfMemoryError`. After two pauses of 300 ms the member ended, because the agent
allocated a direct buffer for entries behind a gap.

A search for `allocateDirect` does not find every instance: `Arena.ofAuto` draws on the same limit. With the gap
buffers fixed, a test that used the last byte still ended the member, on 57 bytes for the path of a new log segment.

| Allocation | Now | Rejected |
| --- | --- | --- |
| Gap buffers | From the row pool | Catching the error: the JDK first runs a collection and sleeps for about 0.5 s, on the agent. |
| Paths, `errno`, a private staging ring | `calloc`, freed by the JDK's cleaner | Shared arenas: each owner would need a `close`, which is a handshake with all threads. |
| Subscription buffers | Still direct memory; a refusal is a `GridException` | `calloc`: only the container's limit would bound them. |

The same run now survives all five pauses. Test: `DirectMemoryLimitTest`. An exhausted Java heap still ends a member.

## Core dumps

`gcore` copies every readable mapping, and the pool reserves 64 GiB. The range must stay readable, because a racing reader
may load from any offset. It is marked `MADV_DONTDUMP`, and each part that becomes writable `MADV_DODUMP`.
For an empty member, `gcore` selected 66,666 MiB before and 1,029 MiB after. Test: `AnonymousMappingTest.coreDumpIncludesOnlyWritablePart`.
