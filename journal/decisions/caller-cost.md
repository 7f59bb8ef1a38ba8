# The cost of an update at its caller

## Method

One JVM with an owner and a plain member, 60 partitions, a tick of 2 ms. Old and new ran at the same time on four busy cores. Figures are thread
CPU ns for each update, in three runs. The agent's figure is its whole time, with its ticks and its copy.

## Futures

185,000 calls/s of `updateAsync(...).thenApply(...).whenComplete(...)`. A call made two futures, two `Value`s, a hash set entry and a pool task, and took two
semaphores. Now the future is its own task and its own entry in an array, one thread runs a duty cycle's batch, and buffers are reused.
The parts were not timed separately.

| Thread | Before | After |
| --- | --- | --- |
| Submitting | 513, 433, 497; 928 bytes | 223, 198, 216; 384 bytes |
| Agent | 1,330, 1,063, 1,294 | 962, 838, 925 |
| Callback | 1,498, 1,148, 1,513; 480 bytes | 581, 451, 568; 56 bytes |

The design is that of commit `87df54d`, with these differences:

- Its blocking update woke every 20 ms to see whether the member had stopped. [Thousands would wake too often](blocking-calls.md), so that path keeps its future.
- Its full table was searched by each waiting caller. A counter now refuses first.
- A supervisor thread, not the watchdog, adds threads for blocked callbacks: the watchdog counts time in its own wake-ups.
- One budget of 32 MiB replaces the semaphores for short and long updates. It admits any length while it is not exhausted, so short updates cannot starve a
  long one. In return, 2,048 updates of 16 KiB now also delay short ones.

**Cost.** A callback that blocks delays the rest of its batch by up to 3 ms. A submission at a limit polls, from every 0.1 to every 20 ms.

## Sessions

40,000 updates/s, with a release delay of 25 ms.

| Step | Agent |
| --- | --- |
| Before | 2,620, 3,526, 3,396 |
| Visit only active channels, and none before the earliest is due | 2,856, 3,113, 3,083 |
| And load an unreleased update only when it is due | 2,387, 3,207, 3,292 |

Together they gain 3 to 9%; each alone is within the noise, because these threads were not on one core. They stay because the cost no longer grows
with the partition count or the release delay.

**Both targets are missed.** The caller's code is still about 30% of that agent, so 700 to 1,000 ns against 300. Submitting and polling are unchanged at 300 to
520 ns against 200. Neither allocates. The time is in cache misses: an update and its channel are about ten lines, which are visited three times, milliseconds
apart, by a thread that sleeps in between. One ring for all partitions, in order of submission, would make those accesses sequential. It was not built.

## What the prefetching gains, and a session without reference stores

One JVM with an owner and a plain member for each build, which alternate every 120 ms. The caller sleeps 0.47 ms between cycles. Thread CPU ns for each update, in three runs.

| The caller's agent | 8 updates a cycle | 64 updates a cycle |
| --- | --- | --- |
| As it is | 5,526, 5,401, 6,932 | 1,251, 1,417, 1,457 |
| Without the prefetching of results and deliveries | 6,131, 5,792, 7,625 | 1,266, 1,575, 1,633 |
| Without that of submissions too | 6,283, 6,268, 7,470 | 1,549, 1,731, 1,615 |

Both stay. At the lower rate, most of the time is the agent's wake-ups.

A profile showed the submitting thread waiting in the memory fences of G1's write barrier, so the session's queue and free list were rebuilt with indexes. **The guess was wrong:**
the fence only waits for a cache miss, which the next fence then waits for instead.

| Submitting and polling | 8 updates a cycle | 64 updates a cycle |
| --- | --- | --- |
| As it is | 561, 570, 569 | 306, 552, 403 |
| Indexes instead of references | 838, 689, 761 | 439, 679, 560 |
| And one submission takes the cache lines of the next seven | 630, 646, 555 | 354, 471, 428 |

Neither is kept; the commit "Pass a session's completions as indexes" has both, and the next one removes them. At full size, submitting and polling take about 1.05 us, so the target of 0.7 is missed there; the rest of `update_caller_cpu_ns` is the runner's. Rings of bytes in both directions would save
about 0.35 cores by estimate. They were not built, because a session's ring would lose the order between one thread's session updates and its futures.
