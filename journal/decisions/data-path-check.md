# An independent check of the new data path

## Problem

The shared copy, the overlay, flat tables, batch reads, listeners that follow frames, compression, held requests and the event-driven agent arrived together,
each tested only by its author. Replica patches and the stale read that waits on its own thread had never had a second tester.

## Method

First the code was read for a way to break a promise. Each suspicion was then tried on real processes, with a client that uses only the public API.

All rows of a routing key are a function of one sequence number. An update increments it, inserts a row with a key of up to 245 bytes and a value of up to
16,000, deletes the row that leaves a window, and overwrites or deletes one of six others. So every `tryRead`, `read`, `readAsync`, batch, handle, scan,
snapshot and change can be checked completely, at once and without a history. The processes share one mapped file with the highest number that any of them has seen,
and a bit for each acknowledged one. A reader loads those numbers, waits 1.002 ms, and must find at least them.
With `max_staleness=20ms` the client reports stale reads within a second, so that check can fail.

A driver picks the copy's writer, the standby, the relay or an owner by its counters. It stops that process for 5 ms to 6.5 s, kills it, or lets it leave.
Clusters had 3 hosts and 5 to 7 processes, on 4 busy cores. The client is not in the repository: the acceptance test covers the same calls, though it does not aim at these roles.

## Findings

No read, update, scan or listener gave a wrong answer, no JVM crashed, and a clean close left no file. Two faults were found, both by reading.

**1. A member ran out of address space.** Only a garbage collection unmapped the 64 GiB of a closed copy, and every change of the writer maps a new one.
Under the documented `ulimit -v` of 512 GiB, two of three processes that started together on a host failed during their join. Without a limit, about 2,000 mappings
fill the address space of a process that never collects its old generation.

| Option | Result |
| --- | --- |
| Call `System.gc` when a reservation fails | Not built: a full pause on the agent, and `-XX:+DisableExplicitGC` defeats it |
| Unmap at the close | Not built: readers do not register, so a paused one would fault |
| **Reuse the range for the next mapping** | A late reader sees another copy's bytes instead of zeros. It survives any bytes (I18), and checks afterwards that its copy is open. The same run, with four processes on the host and 26 faults, passes |

The pool holds weak references, so a collection still frees what is idle. Test: `FileHostMappingsTest.successiveMappingsReuseAddressSpaceWithoutGarbageCollection`.
A private copy's range is not reused. It is replaced only when shared memory is full and a sibling restarts.

**2. After a deletion of the copies' files, a new member could read a standby for ever.** The leader keeps its unlinked mapping, and a later standby has a file again. A new member saw
only that one, took it for the leader, and had reads refused without end. It now writes a copy if only a standby has been visible for 500 ms.
The host could then have two leaders until a restart, which is [fixed](../bugs/bug-o86-deleted-copy-files.md). Test: `HostCopyTest.memberThatFindsOnlyAStandbyAfterADeletionOfFilesGetsAFreshCopy`.
The first version of that test passed without the fix: it measured the longest outage in whole milliseconds, and each refused read wakes the standby.

## Runs

| Run | Faults | Updates |
| --- | --- | --- |
| Defaults | 32 | 186,000 |
| Shared memory of 400 MiB and of 270 MiB, tables that outgrow it; the second ends with private copies | 12, 14 | 664,000, 387,000 |
| Two sets of `copied_tables` on one host, a private copy, a member without `standby_copy` | 17 | 427,000 |
| The copies' files deleted five times | 13 | 132,000 |
| No standby, `release_delay=60ms`, the writer stopped for 260 to 560 ms, so that over 500 partitions are imported | 112 | 632,000 |
| 1 partition; 1,024 partitions | 93, 23 | 650,000, 109,000 |
| `f50aa4d8` killed under load, this version started on its directories, killed, and started again | 9 | 226,000 |
| Scenario: the hot key's primary isolated every 3 s, 8% loss, pauses and kills, batches and handles; at least 50 replica patches | 66 | 250,000 |
| Scenario: `max_read_lead=4ms`, a delay of 1.5 ms, cut links and old disks. The cores were saturated, and 41,000 outcomes were unknown | 78 | 234,000 |
| The acceptance test, seed 41 | 19 | 496,000 |
| Simulation, seeds 600,000 to 600,999: 6,580 imports, 987 takeovers, 59 patches | | |
| Simulation with `--faults RESTARTS`, seeds 700,000 to 701,499: 67 patches | | |
| `fsync`, no standby, only the writer stopped, killed or closed, files deleted | 40 | 509,000 |

The check was repeated at `1203e366`: mixed tables under `ulimit -v` (25 faults), imports (53), the upgrade, the first scenario and 300 seeds. After the standby began to use
the overlay, `e4a33e35` ran 26 faults of the writer, the standby and the relay, and the first scenario. None had a violation.

Descriptors, threads and mappings did not grow over 93 faults.

## Suspicions that were wrong

- An import copies rows that are newer than its applied index, and the replay writes older versions over them. Such a row has no undo record and a release time above the closed
  timestamp, so a read has no answer.
- A release time of `max(now, closed + 1)` could pass the lease. `publish` returns before that without a lease.
- A backup's pending entries could reset the eviction limit of a new primary. Its constructor applies them first.
- A test cluster on copied directories lists the original's members, and could trust their copy on the same machine. Its recovery changes the cluster id, which is in the copy's key.
- The copy consumes a frame's range before the subscriptions see it. They then see a gap, which costs a repair and loses nothing.
- A patch replays the source's log over rows that are newer. It ends only at the last chunk's index, and deletes the keys that either log has removed.

## Replaced tests

The replacements in the copy, stream, store, read, update and agent tests were compared with their originals; for the moved copy tests, `RowImportTest`, `CopySwitchTest` and
the jcstress races, only removed cases were looked for. All are as strict, except the first.

- `WakeUpTest` shrank from 4 hosts of 5 processes to 3 of 4 after a failure. The larger cluster still fails: one update takes 5.03 ms against a limit of 5. That is latency, and no promise. It is back as the expected failure `updateWaitsForNoTickInLargerCluster`.
- `SeededSimulationTest` no longer needs `run.unavailable_beyond_fault_model` in its random seeds. A scripted case requires it in all 8 of its seeds.
- `deliversAndScansNothingBeforeItsRelease` checks up to one tick of 100 us before the release delay, as the original did.
- `CopyCheck` now skips a whole host while any of its agents is interrupted. It still compared 2.7 million rows, in 998 of 1,000 seeds.
- `RowMemoryTest` runs its reader beyond 1.5 times the limit with a private copy, since a member that only maps a copy no longer fails for it. Its reload case adds writes so that no patch is possible, with the same assertions.
- `ArchitectureTest` allows `TaskQueue` and `TrackedFuture`, which were split from allowed classes, and `readExpiredVersion`, which returns a log index.
