# A failover deoptimizes every member

## Problem

In `medium-faults.yaml`, the first pause of 300 ms made a quarter to a half of all reads stale for 2 s, on every host, although only
10 of 60 partitions changed their primary. The compilers took 3 to 4 cores during the faults.

`-Xlog:deoptimization=debug` showed why. HotSpot's optimizing compiler replaces a branch that has never run with an uncommon trap.
The first new epoch takes such a branch in the read path, the frame decoder, the copy's writer, the caller's channel and the replication
of every process. One pause caused 213 traps in 8 JVMs, and their update rate fell to a fifth. The members that must absorb the failed
one's load thus run interpreted or profiled code at the worst moment, while the compilers compete with them for cores.

## Options

| Option | Result |
| --- | --- |
| `-XX:PerMethodTrapLimit=0` with two related flags | 6 traps instead of 213, and an outage of 0.8 s instead of 3.3 s; one run each. The flags affect the whole application, and a default cannot set them. |
| Compiler directives, added at run time | Not built. They have no option for traps. Excluding cold packages from C2 prints a line for each method. |
| Rehearse epoch changes after the start | Not built. It interrupts partitions without a fault, and misses every process that starts later. |
| Remove the branches by hand | Done for three in the runner. The grid had over 70 distinct ones after one pause, and any change can add more. |
| **Make C2 believe that the trap limit is reached** | Below |

C2 adds up the trap counts of all methods that it has parsed in one compilation, and stops speculating on a kind of trap once the sum
reaches the limit of 100. `TrapSuppressor.suppressTraps(null)` is inlined, and folds to nothing. At the first join, a short-lived thread has
C2 compile a recursive caller of it, and then traps 128 times for each of three kinds while the recursion unwinds: the first trap discards the
code only for later calls. The thread knows that C2 has compiled the caller when a local array is no longer allocated. A trap before
that would only teach the profile the branch.

A build step inserts the call into every method that is never inlined, which [the inlining limiter](compiler-load.md) makes most, and into the
writers of the row store. So the application's own methods are compiled as before. The core of the read path is out of line for this purpose.

Null checks are left alone: without their traps, every implicit check would become an instruction.

## Figures

Three owners on 5 shared cores, 1M rows, 70,000 updates/s and 600,000 reads/s, with two pauses of 300 ms in 14 s. The same build ran alternately with
`-XX:PerMethodTrapLimit=100000`, which disables the mechanism.

| | Disabled | Enabled |
| --- | --- | --- |
| Traps from the first pause on | 371; 556; 510 | 127; 162; 122 |
| Local reads, %, including those of the paused process | 90.3; 86.6; 90.6 | 96.3; 89.4; 94.1 |
| Unwritable after the first pause, ms | 274; 371; 299 | 164; 358; 209 |
| Compilers, cores | 0.62; 0.84; 0.69 | 0.36; 0.58; 0.46 |
| CPU time of a read before the faults, ns | 739; 734; 697 | 690; 735; 691 |
| CPU time of an update before the faults, us | 26.9; 27.7; 28.0 | 25.6; 28.4; 25.9 |

No cost shows in the last two rows, but they include compilation, and do not exclude a few percent.

## Wrong guesses

- **That the traps were the whole outage.** With most of them gone, the first full-size run still had an outage of 1.6 s.
  [The other causes](failover-under-load.md) were in the queue of requests.
- **That only methods which are never inlined need the call.** A change of the read path made its core short enough to be inlined into the
  application's loop, and one pause then discarded that loop in all 24 processes.
- **Class loading.** A successor loads about 10 classes in its first failover, in under 10 ms.

## What is left

The JDK's collections and streams, the application's code, and branches to classes that are not loaded yet still trap. The mechanism
relies on HotSpot's accounting, so `TrapSuppressorTest` checks it in a real JVM. If it stops working, failovers are slower, and nothing else changes.
