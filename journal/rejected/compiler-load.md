**Not shipped.** This describes the data path rewrite, whose code is in commit 87df54d. No release contains it.

# The JIT compiler's load on a cold cluster

Each figure is one run, untuned.

## Problem

On 6 VMs of 4 cores with four processes each, `medium.yaml` at 15% of its load had 20% local reads, and an update p50 of 3.7 s. The compilers
took 8.3 of the 17.4 cores in use. At 10% of the load, local reads first reached 95% after 44 s. On one 32-core machine, under 10%
of the reads are local for the first 6 s. The bare program, whose code is small, is at 98% in its first second.

A worker makes 1,400 to 1,800 optimizing compilations, 2.3 to 3.8 MB of code, in about 10 s of CPU time. The longest were the roots that inline
a whole duty cycle or every message handler: `Node.doWork`, `runDutyCycle`, `Node.onMessage`, `FrameBuffer.readFrames` and the ring's `poll`. Each
held 30 to 45 KB of mostly the same code, and was compiled up to five times, as new branches were taken.

## Options

| Option | Result |
| --- | --- |
| Compiler flags, or `@DontInline` | Flags apply to the whole application, and the annotation works only in the JDK's own classes. |
| A lower priority for the compiler's threads | It cannot be undone without privilege, and the threads are the application's. Not built. |
| [A warm-up on a private cluster](warm-up.md) | Built. It needs quiet time, which a firm has and the scenarios do not. |
| **Call the steps of a duty cycle from an array, and the handlers from a table** | Built. The calls are megamorphic, so each step is compiled once and by itself. **Its gain was not measured.** |

The same chain of callers remains in `AdmissionQueue`, and on the path of a stale read.

## 240 processes on one machine

`full-packed.yaml` did not form a cluster in 2 minutes, with 16 changes of the coordinator. A member that waited for admission had the shortest tick,
since it knew no host, and ran 4,000 interpreted duty cycles a second. With the longest tick until its admission, all 240 joined in 135 s.
The compilers and the agents then took about 8 cores each.
