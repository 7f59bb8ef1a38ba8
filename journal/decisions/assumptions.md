# Assumptions about the platform and the libraries

## Problem

The simulation replaces the kernel, and no test reaches every limit of a library. A wrong belief about either passes
every test. Each belief below was taken from the code and compared with its source: Linux man-pages 6.03, this
machine's C headers, the JDK 25 sources and the libraries' source jars. Clocks and `fsync` are in
[the independent check](independent-check.md#assumptions-about-the-platform). "By reading" marks a verdict for which
no source was opened.

## Faults

1. **A full queue stopped the agent.** `ExpandableRingBuffer.append` promises `false` when it has no space. At its
   maximum capacity, Agrona 2.6.0 instead wrote past the end if a message fitted the free bytes only in two pieces. A
   queue that stays full meets that at most wraps. The admission queue of an overloaded primary and a partition's
   listener feed both could. A subclass with a stricter check came first (7d429ee). Agrona's pull request 370 then
   turned out to fix it, and 2.6.1 differs from 2.6.0 in that file alone. Test: `AgronaContractTest`. It matters if an
   application's other dependencies select an older Agrona.
2. **Reading the `lock` file unlocked the data directory.** `FileLock` warns that closing any channel of the file can
   release it. The grid guarded against its own second open, but not against the application's, such as a backup that
   copies the directory, or a second class loader. A second member then started on the same files. The lock is now an
   `flock`, which belongs to one descriptor. Test: `NativeDiskTest.staysLockedAfterTheApplicationHasReadTheLockFile`,
   which fails on the old code.
3. **One AES-GCM key served a process's whole life.** RFC 8446, section 5.5, allows 2^24.5 records of 16 KiB for a
   margin of 2^-57. A relay at 100 MB/s passes that in 65 minutes. The bound of the CFRG's "Usage Limits on AEAD
   Algorithms" grows with the square of the volume, to about 2^-45 after a week, so this was a thin margin and no
   break. The sequence number now selects a new key every 2^22 sections. Test: `CipherGuardTest`.

## JDK

| Assumption | Source | Verdict |
| --- | --- | --- |
| A critical downcall may write to the heap, if it is as short as an empty function | `Linker.Option.critical` | Holds. Only `clock_gettime` is critical. Without a vDSO clock it is a system call, which never blocks. |
| `syscall` is variadic, and takes promoted types | `Linker` | Holds: all are `long`. |
| Memory that is passed as a number stays allocated | By reading | Holds. Each buffer is a field, or in an arena that encloses the call. |
| No raw address is used after `Arena.close` | By reading | Holds. Only the agent uses and closes rings and log tails; `close` waits for it without a timeout. |
| Row memory outlives its readers | By reading | Holds: a `Cleaner`, and `reachabilityFence` at the end of each read. |
| A seqlock needs a fence between its plain loads and the validation, and between the invalidation and its stores | By reading; `CopyRowsRaces` | Both are present in `BroadcastRing`, `RowTable`, `UndoRing` and `LocalReader`. Strictly, the memory model leaves racing plain loads undefined. Run on x86-64 only. |
| A short or forged section throws only `AEADBadTagException` | `GaloisCounterMode` | Holds. |
| A cipher refuses to encrypt twice with one nonce | `GaloisCounterMode` | Never triggered: heads and bodies share one counter. |
| A key and nonce are never repeated across starts | By reading | Holds, by a 63-bit member id from `SecureRandom`: about 4 in 10^8 for 240 daily starts over 10 years. A cloned running process or virtual machine would repeat them. |
| AES-GCM and CRC-32C have intrinsics | Not looked up | Only speed depends on it. |

## Linux

| Assumption | Source | Verdict |
| --- | --- | --- |
| 20 system call numbers for x86-64 and AArch64 | `unistd_64.h`, `asm-generic/unistd.h` | All equal. |
| `mmsghdr`, `msghdr`, `sockaddr_in6`, `pollfd`, `timespec`; the flags and error numbers | Static assertions against the x86-64 headers | All equal. AArch64 was not compiled. |
| `sendmmsg` may send a part, and then loses the error | sendmmsg(2) | Handled: it continues at the first unsent datagram. |
| `EINTR`, `EAGAIN`, `ENOBUFS`, and errors of earlier packets such as `ECONNREFUSED` | send(2), udp(7), recvmmsg(2) | `EINTR` repeats the send. Any other error drops one datagram, or ends one poll, and the protocol repairs that. |
| The timeout of `recvmmsg` is defective | recvmmsg(2) | Not used; the socket never blocks. |
| No datagram is truncated | By reading | A slot has 65,792 bytes. An IPv6 datagram above 65,507 is dropped before it is copied. |
| A datagram above the MTU is fragmented | udp(7) says `EMSGSIZE`; ip(7) says that the default, `IP_PMTUDISC_WANT`, fragments | ip(7) is right: see the run at 1,500 bytes in [real machines](real-machines.md). |
| Socket buffers are capped, and reported doubled | socket(7) | Handled, with a warning. |
| `fallocate` reserves a ring's pages on tmpfs, so a store raises no `SIGBUS` | fallocate(2) | Holds from Linux 3.5. On a file system without it, the ring is sparse; the manual requires tmpfs. The staging ring is written in full. A full tmpfs was not tried. |
| Loads after `MADV_DONTNEED` return zeros | madvise(2) | Holds for private anonymous memory. After `mlockall` the call fails, which only keeps the memory. |
| `MADV_POPULATE_WRITE` keeps the content, and raises no signal | madvise(2) | Holds; before 5.14 it fails and costs only time. |
| A sibling's mapping survives the removal of its file | By reading | Holds; no ring is ever truncated. |
| `flock` works on the data directory | flock(2) | Holds locally. NFS needs a descriptor that is open for writing, which it is. SMB makes the lock mandatory; neither was tried. |
| The raw `getpriority` returns 20 minus the niceness, which is per thread | getpriority(2) | Holds. |
| The raw `sched_getaffinity` fills only a part of the mask | sched_setaffinity(2) | Handled: the mask starts as zeros. |
| `sched_runtime` sets the time slice of a normal thread | sched_setattr(2) still describes it for `SCHED_DEADLINE` only | Not confirmed by these pages, which predate Linux 6.12. Only latency depends on it. |

## Libraries

| Assumption | Source | Verdict |
| --- | --- | --- |
| `OneToOneRingBuffer` throws for a message above an eighth of its capacity | Agrona | The smallest subscription allows 64 KiB; an update has 48 KiB and a header. |
| A handler that throws consumes its message | Agrona | The subscription then closes. |
| `ExpandableRingBuffer.consume` must not be re-entered by `append` or `reset` | Agrona | Neither consumer does so. |
| Primitive maps refuse their missing value, and reuse their iterators | By reading | No value equals it: `OwnerLayout`'s scores are even before one decrement. The maps of `ClusterState`, which threads share, are never iterated. |
| Single-producer queues have one producer | By reading | Holds. After `close`, other threads produce under one lock. |
| Bounds checks may be off, by `agrona.disable.bounds.checks` | By reading | The grid validates lengths itself, and catches no `IndexOutOfBoundsException`. |
| Micrometer holds a function counter's object weakly | By reading | The gauges hold the same object strongly. |
| HdrHistogram throws for a value outside its range | By reading | The scenario runner clamps first. |
| After an exception in `fromApp`, QuickFIX/J does not count the message, and requests it again | `Session`, QFJ-572 | Holds with `RejectMessageOnUnhandledException=N`, which the gateway sets. The request waits for the venue's next message. |
