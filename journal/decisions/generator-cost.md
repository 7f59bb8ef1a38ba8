# The runner's own cost

None of this is a gain of the product. Figures are thread CPU ns for each read of 2M rows in one process, with old and new
[on one core at the same time](batch-reads.md#method), which inflates them.

## Where the application threads' time went

A profile of `medium.yaml` with 16 cores of application threads, before the last two steps below:

| Work | Share |
| --- | --- |
| `tryRead`; of it the slot's cache miss 29%, the clock 8%, the overlay 6% | 63% |
| Around each read: tickets, getters, latency samples, counters | 13% |
| Drawing keys | 6% |
| Version floors and checks | 5% |
| Updates: drawing, submitting, polling, recording | 8% |
| Reading the CPU clock | 2% |
| Sleeping, misses and the rest | 3% |

## Steps

| Step | Figure | Before | After | Result |
| --- | --- | --- | --- | --- |
| One queue of rows, checked in one loop, instead of a ticket for each answer | Generator and checks | 156, 174 | 107, 142 | Kept |
| No loop to choose the kind; a tight loop to load floors; store only a floor that rises | The same | 177, 136, 179 | 158, 111, 155 | Kept |
| Load no floor for a limit read | The same | 125, 155, 168 | 136, 155, 181 | Removed |
| Huge pages for the heap, to see what they would give the floors | The same | 136, 155, 181 | 116, 148, 154 | Not built |
| Blocks of 256 instead of 64, which also reads the CPU clock less often | In all | 509, 525, 400, 530 | 484, 511, 399, 520 | Kept |
| No ticket, clock or counter for an unsampled position or limit read | In all | 451, 461 | 440, 444 | Kept |
| Count the answers of a batch together | In all, with batches of 32 | 283, 291, 477 | 270, 290, 465 | Kept |

Generator and checks took 50 ns in the best run and 65 to 100 in most, so the target of 50 is met only on an idle machine. Every read still gets every
check. An absent row is now recognized by its zeros.

**`read_cpu_ns` is too high on saturated cores.** With two runners on one core, its sum with the generator's figure exceeded the thread's whole time by up to a third.
The probable cause: reading the CPU clock lets the kernel preempt the thread, so the sampled block more often starts on cold caches.

## Missed reads

The runner passed each miss to `readAsync`, and polled all of up to 1,024 futures after every 256 reads. In an overloaded run, that polling took 10 to 20% of
the load thread. It now polls only each partition's oldest miss, and repeats `tryRead` for 10 ms before it calls `readAsync`. See
[the cost of stale reads](stale-reads-and-idle-cost.md#asynchronous-reads). A copy that is always late now answers the runner after 10 ms, not after its lag.

Three processes on four busy cores, 600,000 reads/s, the same library, alternately. Two runs overlapped each other, and are left out.

| Copies | Figure | `readAsync` at once | Repeating first |
| --- | --- | --- | --- |
| Late during stalls; a release delay of 6 ms | Local reads, % | 80.8, 89.1 | 98.0, 99.5, 98.7 |
| | Refused reads, % | 9.9, 6.0 | 0.4, 0.1, 0.4 |
| | Compilers, cores | 1.6, 1.2 | 0.7, 1.0, 0.8 |
| Nearly always late; no release delay | Refused reads, % | 67, 67, 64 | 70, 76 |

A read that is answered by a repetition does not count as local.

## The wait for the next cycle

The load thread sleeps 0.47 ms in `medium.yaml`, for about half of its time. By calculation, an update waits for it twice: 0.25 ms on average, and at most 1 ms.
The thread now also polls just before it sleeps, which is free and removes at most 0.1 ms. Anything more costs wake-ups: a process has a completion every 60 us,
so waking for each is a shorter cycle. Taking the acknowledgement's time from the agent would be free, but is not what a caller sees.

## Drawing ahead, and completions in batches

`medium.yaml` on 32 vCPUs, alternately with `e278bf12`. The steps were timed together, except as stated.

| Figure | Before | After |
| --- | --- | --- |
| Generator and checks, ns for each read | 93, 90, 86 | 63, 61, 61 |
| The caller's thread, us for each update, with the product's part | 5.4, 4.4, 3.4 | 3.3, 2.7, 2.8 |

- Keys are drawn 4,096 at a time, in the same order. The sampler's and the books' tables have 600 cache lines, and a cycle has only 390 reads, after a sleep that has evicted them.
- A row's floor is located while its read waits for memory, and all floors are loaded just before the check. The check no longer branches on the table or on a rising floor.
- A snapshot needs no ticket. One local read in 64 is timed instead of one in 16, which leaves 300,000 samples a second.
- Up to 16 completions are polled, and their state is loaded together. They share one end time, which is read before any of them is processed, so the staleness check is no weaker.
- A `SplittableRandom` for each hash, and a buffer for each histogram's encoding, were most of a worker's allocation.

**The target of 50 ns is missed.** Drawing still takes about 36 ns, and the floors' cache misses 16.
