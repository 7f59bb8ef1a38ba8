# The JIT compiler's load on a cold cluster

## Problem

With nine processes on 4 cores, the optimizing compiler still took half of the CPU time after a minute of load. In one JVM, `UpdateAgent.doWork` was compiled nine
times, for 12 s of elapsed time, and `DutyCycle.runSteps` five times for 4 s: each had inlined the transport, the cipher and the system calls.

## Decision

A build step, `InliningLimiter`, pads every method of 36 to 325 bytes of bytecode with unreachable instructions, so that HotSpot does not inline it. The public API, the
path of a local read and the row store are exempt: an earlier trial on all classes made reads up to a third slower. It needs no JVM flag, and affects no application code.
It replaces the table of steps below, which would have separated only the outermost calls.

C2's CPU time in one JVM with 9 members, after 28 s at 60,000 updates/s; one run each:

| Padded | C2, s |
| --- | --- |
| Nothing | 23.7 |
| The agent's packages, methods above 80 bytes | 15.2 |
| The agent's packages, above 35 bytes | 13.6 |
| All internal packages | 10.1 |

The shipped rule against the same commit without it; 12 members, 23 s at 30,000 updates/s, three alternating runs on a noisy machine:

| | Without | With |
| --- | --- | --- |
| C2, s | 20.1, 21.7, 21.0 | **9.3, 10.6, 10.2** |
| Agents' cores afterwards | 1.44, 1.23, 1.34 | 1.16, 1.62, 1.25 |

The cost of the further calls is below the noise. The cost of a read was not measured. 100 simulated seeds give the same number of events with and without the padding.
A class that joins the read path must be added to the limiter's exemptions.

## The first attempt, in commit 87df54d

That rewrite of the data path was never released. Its measurements led to the design above.

Each figure is one run, untuned.

### Problem

On 6 VMs of 4 cores with four processes each, `medium.yaml` at 15% of its load had 20% local reads, and an update p50 of 3.7 s. The compilers
took 8.3 of the 17.4 cores in use. At 10% of the load, local reads first reached 95% after 44 s. On one 32-core machine, under 10%
of the reads are local for the first 6 s. The bare program, whose code is small, is at 98% in its first second.

A worker makes 1,400 to 1,800 optimizing compilations, 2.3 to 3.8 MB of code, in about 10 s of CPU time. The longest were the roots that inline
a whole duty cycle or every message handler: `Node.doWork`, `runDutyCycle`, `Node.onMessage`, `FrameBuffer.readFrames` and the ring's `poll`. Each
held 30 to 45 KB of mostly the same code, and was compiled up to five times, as new branches were taken.

### Options

| Option | Result |
| --- | --- |
| Compiler flags, or `@DontInline` | Flags apply to the whole application, and the annotation works only in the JDK's own classes. |
| A lower priority for the compiler's threads | It cannot be undone without privilege, and the threads are the application's. Not built. |
| [A warm-up on a private cluster](../rejected/warm-up.md) | Built. It needs quiet time, which a firm has and the scenarios do not. |
| **Call the steps of a duty cycle from an array, and the handlers from a table** | Built. The calls are megamorphic, so each step is compiled once and by itself. **Its gain was not measured.** |

The same chain of callers remains in `AdmissionQueue`, and on the path of a stale read.

### 240 processes on one machine

`full-packed.yaml` did not form a cluster in 2 minutes, with 16 changes of the coordinator. A member that waited for admission had the shortest tick,
since it knew no host, and ran 4,000 interpreted duty cycles a second. With the longest tick until its admission, all 240 joined in 135 s.
The compilers and the agents then took about 8 cores each.
