**Not shipped.** `46e2037d` added this for reads, `84bea234` for writers, and `67878cb4` removed both. No release contains it.

# Prefetch instructions through a native function

## Problem

A read [waits about 270 ns for a cold row](../decisions/cache-miss.md). Java has no prefetch instruction, and a load is a poor substitute. The clock waits for every earlier load,
so the slot can only be loaded after the clock. The next read's clock then waits for all five lines, although most reads need two or three.

## What was built

A page of x86-64 machine code with nine prefetch instructions and a return, called through a critical downcall: eight lines from the home slot on, and the queue's line.
A read called it before the clock. Other processors used loads.

## Why it was removed

**The grid must be written in Java, even where another language would be faster.** Machine code that Java encodes is not Java. I checked that a prefetch
cannot fault or change a result, but did not check the design against that requirement before committing it. The figures remain as the value of a prefetch intrinsic, should the JDK get one.

## Figures

One run of `medium.yaml` on 32 vCPUs, untuned, in which four processes ran each variant at the same time. It had no violation.

| Lines prefetched | Read, ns; each process | Mean |
| --- | --- | --- |
| None; five loads after the clock | 416, 430, 431, 438 | 429 |
| 5 | 376, 383, 391, 393 | 386 |
| 8 | 371, 373, 384, 390 | 380 |
| 6, of which 3 are non-temporal | 378, 378, 382, 388 | 382 |
| **8, of which 5 are non-temporal** | 365, 368, 372, 382 | 372 |
| 12, of which 9 are non-temporal | 370, 373, 377, 382 | 376 |

That is 1.1 cores of this scenario. In [one JVM](../decisions/cache-miss.md#method), in ns, one run unless three are shown:

| Workload | Loads | Prefetches |
| --- | --- | --- |
| Single read | 325 | 263 |
| Batch of 32, prefetching in a loop of its own | 251 | 197 |
| The same, prefetching each row as it is located | | 217 |
| The same, prefetching 6 or 12 rows ahead of the copying | | 231 |
| `get` in bursts of 40; p50 and p99 | 430; 1,242 | 371; 1,122 |
| A copy's writer, for each row: slots; groups; both | 199 | 176; 181; 168 |
| `ApplyBenchmark`, a copy | 362, 289, 318 | 289, 274, 260 |
| `ApplyBenchmark`, a backup | 336, 290, 323 | 310, 293, 269 |

## A wrong guess

I expected a prefetch to retire at once, so that a batch could hide its misses behind the copying of earlier rows. On this processor, 20% of a single read's timer samples were
within the function: a prefetch apparently waits for its address translation, and only the access to the data proceeds in the background. So prefetches too must be close together,
and even this design missed the targets of 280 and 100 ns.
