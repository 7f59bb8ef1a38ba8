# The independent check

## Problem

The scenario checker and the simulation were written together with the protocol, and share its
assumptions. `stategrid-acceptance` was written from the manual and the Javadoc alone, without reading
either. [docs/internals/acceptance.md](../../docs/internals/acceptance.md) describes it.

## Design

- **A journal in the grid, instead of a search for a linearization.** Each applied update appends its id
  to a replicas-only table and to a hash chain. The final journal gives one order, resolves every
  `UNKNOWN`, and makes the check linear. A state that was ever lost or forked has a chain that the
  replay does not produce.
- **A UDP proxy on the advertised addresses**, so that network faults need no hook in the product.
- **Freshness as clients can observe it:** whatever any process has seen, by any call, every read that
  starts 1 ms later must include. That is stricter than "1 ms behind the primary", and found bug 1.

## Promises

[The manual](../../docs/internals/acceptance.md#promises-and-their-checks) lists each promise with its check. The features that came
after the first check showed these gaps in it:

| Gap | Addition |
| --- | --- |
| No primary was ever overloaded, so nothing moved by load and no low priority was refused | Two overload faults, whose increments are counted instead of recorded; low-priority calls in the accounts |
| Snapshots were too short to overlap many writes | Windows of 2,048 rows, checked by `scanTable` |
| A subscription that stopped delivering passed | It must reach what a local read has returned before it closes |
| Results had at most a few bytes | One in 32 has up to 4 KB. This found bug 6. |
| Retention, replica placement, early `NOT_APPLIED`, two required backups, long ticks | One check or drawn setting each |

## Bugs

1. **A new member read a row before its release.** Seed 2 had one violation in 1.36 million reads. A
   member that had joined a second before, on saturated cores, had never had a narrow clock bound. It took
   loopback for a slow link, where early reads are allowed, and saw a write about 2 ms early. Another
   process read the older row 1.1 ms later. A link now counts as slow only after 10 s. On a link that
   really is slow, early reads remain, and the manual now says so. Refusing them there too would make
   `tryRead` of a hot row always fail. A fast link whose ends are saturated for all of their first 10 s
   would still be misjudged.
2. **`close` under load waited for an idle moment that never came.** Closing all members took 11 s, and
   a single host 12 s. It now refuses new updates first.
3. **A false clock bound stayed for hours.** `CLOCK_MONOTONIC_RAW` stops in a suspension, and nothing
   limits its drift to 200 ppm. The bounds only tighten, so 1 s of lost time left reads up to 1 s stale,
   fading over 5,000 s, and no sample could correct it. Contradicting samples now discard the older one.
4. **An exception whose `getMessage` throws** stopped the primary, and the retry would stop the next.
5. **A processor that set the interrupt flag** left it on the agent thread, where it closes every
   `FileChannel` on use, so that no new sibling's ring could be mapped.
6. **An overload stopped a primary and its backup with `OutOfMemoryError`** (seed 1007, heaps of 512 MB). The slots of
   the completion records were all as wide as the longest result so far. One result of 4 KB and 4,096 updates in flight
   took 16 MB for each caller and partition, until the caller left. Results above 117 bytes now have a compacted buffer
   of their own. An array for each long result would be simpler, but would allocate on the update path.
7. **A read of over 200 rows or 60 KB threw, but only while the copy was stale** (by reading). It would pass an
   application's tests and fail in a failover. It now waits for the copy. The limits remain, and are documented, for
   tables without a copy.
8. **A timeout could start before its call** (by reading). Deadlines came from the duty cycle's time, which can precede
   a pause. No run showed it, and a scripted pause at each of the first 16 platform calls did not hit the interval.
   `UpdateCasesTest` now has a case that fails without the fix. The first fix read the clock once more. That changed every
   simulated run, and none of 500 seeds then reached a ring lap, which `SeededSimulationTest` required.
9. **`StorageBenchmark` failed at its start**, with 64 partitions in a member of 60. It was found by following the manual.
10. **The callback pool started with three threads instead of two** in 302 of 10,000 trials on 2 cores, because it
    compensates for a wait on a `Phaser`. That failed `CallbackExecutorTest`. With semaphores, none of 10,000 did.

## Wrong guesses

- Seed 3 never recovered from a kill of every process in which one host came back on an old directory
  without its staging ring. That is by design: the replica is known to be incomplete, and the fence
  proof keeps its slack for one more disk that is old without a sign. The manual only said "too few
  complete replicas", and now gives the rule. The fault now uses a copy from a clean close, which the
  grid cannot recognize as old, and must recover by itself.
- Clients first ran with C1 only, to save CPU. With a secret, catching up then took up to 80 s on
  saturated cores, probably because AES-GCM has its intrinsics only in C2. Long runs use C2.
- The first read load missed a grid that was changed to allow 3 ms of staleness. Random reads rarely
  fall just after another process's acknowledgement, so one thread now reads exactly there.

## Sensitivity

`AcceptanceTest` plants 25 violations in a real history. Faults were also put into the grid, for a
run of two to five faults each:

| Change | Violations |
| --- | --- |
| Commit without a backup | 17 `DURABILITY`, 17 `ISOLATION`, 65 `CONSISTENT_READ` |
| `NOT_APPLIED` in place of `UNKNOWN` | 5,393 `OUTCOME` |
| 3 ms of staleness | 10 `FRESHNESS` |
| `max_staleness=5ms`, in the form for several machines | 158 `FRESHNESS`; margins of -1.8 to -3.0 ms for all three pairs |
| Half the retention; a copy skips a snapshot chunk; every priority is refused; subscriptions stop after 1,500 polls (in one run) | 358 `RETENTION`; 30 `SCAN`; 9,866 `RETRY`; 75 `SUBSCRIPTION` |

## Several machines

The first form checked each machine's history alone. It had no disk faults, did not survive a power loss, and could
not see a read that was stale only against another machine's acknowledgement. That is the failure of a split.

| Option for the order between machines | Why not, or result |
| --- | --- |
| Merge whole histories | 80 bytes for each event: about 100 MB for each machine in two minutes |
| Trust the wall clocks | They differ by tens of milliseconds, against a limit of 1 ms |
| Send acknowledgements or clock probes between the harnesses | A second protocol, and a split cuts it exactly when it matters |
| **Ask whether any clock offset explains the history** | No traffic. Reports of 0.3 to 1 MB; margins of 1.9 to 2.7 ms on loopback |

The margin is the price: a read between machines must be about 3 ms stale to be certain of detection, and more on a
slow link. Within a machine the limit stays 1 ms. All machines follow one schedule, because two independent disk
losses at once would exceed what the grid promises.

At first, the faults began as soon as the cluster was healthy. One machine then missed that moment and ran 10 s behind.
With 10 s intervals, two of four disk faults were also skipped for lack of health. The intervals are now 15 s, and the
first has no fault.

## Second review of changed tests

| Change | Verdict |
| --- | --- |
| A failed sync in the fault model (8fad632, 377c74c) | With `FSYNC` it is stricter: the fault no longer counts as a loss. Otherwise the recovery lasts until `storage_damaged_bytes` is 0. That is looser than the first model for the length of the repair, in which the disk really has a gap, and stricter than the second. It trusts a counter of the product, but `repairsLogAfterSyncFails` requires that counter to reach 0 and the log then to be complete. The safety checks did not change. Accepted. |
| `losesNothingSilentlyWhenSyncFails` became two cases | Both are strict, but neither kept the original order: wait until saved, then close. Restored as a third case. It accepts either state of the repair, and no complete replica that lacks an entry. |
| `MessageFuzzTest` runs for 100 ms instead of awaiting a result (49507ca) | Needed for mutated messages, which may be valid and false. It also removed the wait for truncated ones, where a result must arrive without frames. Restored for those. |
| The simulator allows an operator's step after a cold start on an old disk that had lost data (3d77651) | Safety is as strict: the history continues through the acceptance. Liveness is looser, and rightly so: `FenceTally` needs three complete logs, as the manual says. The exemption was wider than that reason, because it also covered a set whose primary still ran, and such a primary fences its set alone. It now needs a restarted primary. It still counts a copy as incomplete until the whole cluster has recovered. None of 3,200 seeds with `--faults RESTARTS` reached the exemption, so only `UnprovableLogCheckTest` exercised it here. |
| An unprovable partition's proposal may name a backup that has restarted (6dddf8f) | The reason is right: such a proposal keeps enough backups to commit, and `FailoverPlanner` lets it wait. The edit was wider, because it also allowed a dead primary. That would hide a coordinator that never replaces it: the status would be stale, and a replica's return would not open the partition, against I14. It also left the backups' presence to the product's own `absentReplicas`. The check now requires a running primary, and a running process for each backup. Safety (I13) did not change. No test produces the restarted backup or the dead primary; `UnprovableLogCheckTest` still passes. |

`CopyRowsRaces` keeps its repeated field and arbiter: jcstress refuses a test class that extends another.

## Assumptions about the platform

[Assumptions](assumptions.md) continues this check for the JDK, sockets, memory and libraries.

The code of `platform`, `clock`, the file layer of `storage` and the users of Agrona's queues was read
against the known contracts. Only the first two rows were also looked up in published documentation.

| Assumption | Result |
| --- | --- |
| The raw clock never stops, and drifts by at most 200 ppm | Not guaranteed: bug 3 |
| A repeated `fsync` covers the pages of a failed one | False on Linux. `FSYNC` mode writes them again; the other mode now checkpoints again. |
| New files and directories need a sync of their directory; `force(false)` covers the length | Done |
| An interrupt closes a `FileChannel` | Handled at close; bug 5 |
| Closing any descriptor drops a POSIX lock; `flock` ends with the process | Handled |
| A store to a sparse mapping on a full tmpfs raises `SIGBUS` | Both rings are allocated first |
| `sendmmsg` may send a part; `SO_RCVBUF` is capped and reported doubled | Handled |
| `recvmmsg` overwrites `msg_namelen` | Not reset, but constant for a socket's family |
| System call numbers and structures of x86-64 and AArch64 | No mismatch found; AArch64 was not run |
| Native memory outlives its readers | Row memory is unmapped only when unreachable |
| A GCM nonce is never reused | A key for each start, and a counter |
| Agrona: `drain` stops at an unfinished offer; a ring read that finds padding returns 0 | Both are repeated |

## Runs

All were on loopback, on 6 to 8 cores that other work saturated.

| Seed | Faults | Applied updates | Reads | Result |
| --- | --- | --- | --- | --- |
| 1 | 15 | 336,088 | 104,456 | Passed, before the fixes |
| 2 | 30 | 1,215,596 | 1,357,082 | Bug 1 |
| 3 | 34 | | | Unavailable; see the wrong guesses |
| 4 | 34 | 694,532 | 386,084 | Passed, before the fix of bug 1 |
| 3 | 34 | 843,448 | 1,050,076 | Passed |
| 5 | 34 | 724,075 | 942,996 | Passed |
| 21 | 17 | 438,261 | 270,119 | Passed |
| 2 | 12 | 199,923 | 339,449 | Passed |
| 903 | 17 | 436,705 | 541,609 | Passed, on 4 cores, with the conflated stream |
| 905 | 34 | 869,799 | 288,447 | Passed, on 4 cores, at ed5165f |
| 901 | 12 | 347,563 | 608,372 | Passed, on 4 cores, as three machines with a kill of one's command |

Seeds 5 and 21 ran together, at a load average of up to 85. Full replication then took up
to a minute to return after a restart. The form for several machines passed with three loopback
addresses, for seeds 901 and 902. The short test takes 36 to 55 s on 2 cores.

With the additions above, on 4 to 8 cores that builds often shared:

| Seed | Faults | Applied updates | Increments in overloads | Reads | Result |
| --- | --- | --- | --- | --- | --- |
| 1001 | 19 | 185,925 | not counted | 122,676 | Passed |
| 1002 | 19 | 350,240 | not counted | 423,078 | Passed |
| 1003 | 38 | 930,559 | 17.7M | 411,223 | Passed |
| 1004 | 38 | 1,290,591 | 7.0M | 447,337 | Passed; recoveries took up to a minute at a load average of 40 |
| 1005 | 38 | 686,582 | 8.5M | 840,520 | Passed |
| 1006 | 19 | 486,434 | 1.2M | 511,135 | Passed |
| 1011 | 10 | 688,506 | 5.9M | 915,669 | Passed, as three machines on loopback |
| 1007 | 19 | | | | Bug 6 |
| 1008 | 19 | 344,177 | 14.7M | 252,872 | No verdict: stopped during the check, to build the fix |
| 1007 | 19 | 283,548 | 9.3M | 369,172 | Passed; this and the later runs have the fix |
| 1009 | 19 | 290,845 | 2.0M | 321,943 | Passed |
| 1010 | 19 | 760,915 | 6.7M | 312,724 | Passed |
| 1012 | 19 | 319,185 | 2.6M | 416,034 | Passed |
| 1013 | 19 | 446,320 | 0.1M | 596,248 | Passed |
| 1014 | 19 | 346,910 | 3.3M | 438,067 | Passed |

On 6 VMs of 4 cores, with five network partitions and two power losses from outside in each run:

| Seed | Commit | Durability | Applied updates | Margin | Result |
| --- | --- | --- | --- | --- | --- |
| 501, 502 | e49b710 | `process_crash`; `fsync` with a power loss of all | | 2 to 7 ms | Passed |
| 1101 | bb920c9 | `process_crash` | 1,236,657 | 3.7 to 6.6 ms | Passed; 60 partitions, two-hop fan-out, a fixed release delay of 3 ms |
| 1102 | bb920c9 | `fsync` with a power loss of all | 1,160,480 | 3.1 to 5.2 ms | Passed; 3 partitions, direct fan-out, an update timeout of 300 ms |

Seeds 1101 and 1102 ran once each, with pauses of a machine for 2 and 7 s and two overloads each. No fault was skipped. They
precede the fix of bug 10. Seed 1201, with 34 faults on one machine, passed with that fix.

At `192847e`, which relieves saturated owners, three more runs on 6 VMs passed: seed 1301 with `process_crash`, once without
faults from outside (1,347,369 updates) and once with them (1,265,960, margin 3.3 to 4.6 ms, 3 faults skipped), and seed 1302 with
`fsync` and a power loss of all (1,263,602, margin 2.4 to 3.8 ms, 1 skipped). Seed 1303, with 38 faults on one machine, passed at `94ab369`.

The short test now takes 59 to 62 s on 2 cores, and all of `mvn verify` 10 minutes.

The scripted ring lap that replaced the counter in `SeededSimulationTest` had a second review. It always reaches the lap
and checks the copy afterwards, and the seeds' other checks are unchanged. Accepted.

`LoadBalancingTest`, which replaced `dedicatesOwnerToHotPartition`, had a second review. It keeps both assertions: the hot
partition stays, alone, on its owner, and a moderate load moves nothing. `LogFollower.canShare` and `onChunk` had a second
reading, which found no defect.

`PhaseFiguresTest` no longer expects a merged report to omit the latencies of each minute, because the machines' outputs now
carry them. The replacement had a second review. Accepted.

## Review of the handover changes

| Finding | Change |
| --- | --- |
| Since a vote waits for a confirmed admission, a new cluster could acknowledge an update with two voters. A crash of the coordinator in the next 2 ms left no coordinator, in 14 of 60 seeds. | The first epoch waits for three voters. `ClusterCreationTest` |
| A leave preferred the backup with the fewest primary roles, which is the one that was just relieved | Slow and saturated backups come last. Its test then showed that new targets also refilled that owner; such handoffs now wait for the backoff. A failover still goes by the count alone. |
| An owner's shifts were dropped when its host was also judged slow | They outlast that. Both have a case in `PrimaryShifterTest`. |
| `pausedSubscriberDelaysNoWriterAndIsNotBufferedFor` failed. It needs a ring lap, and wrote 261,120 bytes to a ring of 262,144, where it had written 266,392. | The test was wrong: it lapped in 3 of 30 variations. With 300 KB more, also timed, it laps in all. The second review found it as strict. |
| The acceptance test drew a loopback address that ended in 255, which the JDK refuses to bind: one run in 256 | The last octet is fixed. |

After these changes, at `0d0b913`, seeds 1401 and 1402 passed on 6 VMs with every fault from outside, as did 100,000 simulated seeds and
5,000 with `--faults RESTARTS`.

## Operator mistakes

### Problem

Random kills, pauses and splits had broken no promise, but restored, copied and deleted directories had. The harness made only
two such mistakes, and never ran a command. The manual now promises, with default settings:

| Promise | Checked by |
| --- | --- |
| Only `init` creates a cluster, and it refuses while any member knows one | `REPEAT_INIT` |
| One restored directory loses nothing, whether it is from a clean stop or from a running member | The three `RESTORE_` mistakes |
| A copy replaces no member, and copies with their own seeds never reach the original | `START_COPY`, `START_TEST_CLUSTER` |
| One moved host needs no operator. A cluster whose addresses have all changed needs one, and loses nothing. | The four `MOVE_` mistakes |
| A directory has one user, and a deleted one saves nothing | `SHARE_DIRECTORIES`, `DELETE_DIRECTORY` |
| After one lost disk, `accept-loss` restores service with every acknowledged update | `LOSE_DISK` |
| A power loss of every host loses nothing | The run on VMs |

### Design

The checker is unchanged: a second history has a hash chain that the final journal does not produce. The clients of a test
cluster are left out of the history, so an update of theirs in the journal has no submission. No rule forgives a loss after
`accept-loss`. A cluster now counts as healthy only with three running voters, if it has three hosts.

### Can it fail?

Each row is one run of seed 3. Commit `f4c13b4` ran with `fsync`, and with `create_cluster` on the seeds in place of `init`.

| Build | Mistake | Result |
| --- | --- | --- |
| `f4c13b4` | `RESTORE_STOPPED_COPY` | 1,928 of 9,281 acknowledged updates lost. An earlier run at a load average of 140 lost none. |
| `f4c13b4` | `START_COPY`, `START_TEST_CLUSTER`, `REPEAT_INIT` | Not healthy within 40 s |
| `f4c13b4` | `SHARE_DIRECTORIES` | The second processes did not exit. |
| `f4c13b4` | `LOSE_DISK` | `accept-loss` did not restore service. |
| `f4c13b4` | `MOVE_CLUSTER`, `DELETE_DIRECTORY` | Passed. Neither shows a fault of that commit: it let any directory move, and one deleted host has backups. |
| A new primary adopts its own log, not the best | `RESTORE_LIVE_COPY_AFTER_KILL` | 121 of 1,329 lost |
| The same | `MOVE_CLUSTER` | Passed |

### The bug

Three hosts closed 2 s apart, and the last one's disk was erased. On a saturated machine, a confirmed `accept-loss` then
opened 58 of 60 partitions and timed out. The command sent one request, which expires after 5 s. The coordinator ignores it
until no member has joined for 3 s, and a partition is found unproven only after that. Processes that keep joining make the failure
certain, as in `AcceptLossCommandTest`.

| Option | Result |
| --- | --- |
| A longer expiry | Any length can be exceeded, and an old request would accept losses that nobody has seen. |
| **Repeat the request while the command waits** | It ends with the command, and pauses while a confirmed member is down. |

### Runs

| Seed | Where | Faults | Applied updates | Reads | Result |
| --- | --- | --- | --- | --- | --- |
| 11 | Loopback | 12 mistakes | 167,331 | 269,293 | Passed |
| 22 | Loopback | 12 mistakes | 209,115 | 290,090 | Passed |
| 5 | Loopback | 12 mistakes | 420,491 | 503,583 | Passed |
| 1 | Loopback | 12 mistakes | 92,847 | 182,672 | Passed |
| 40 | Loopback | 12 mistakes | 158,036 | 246,917 | Passed |
| 61 | Loopback | 13 mistakes | 181,235 | 293,215 | Passed |
| 2103 | Loopback | 19 random faults | 472,035 | 240,066 | Passed |
| 2102 | 6 VMs, default settings | 20 intervals, 5 splits, 2 pauses, 3 power losses | 1,223,206 | 2,165,140 | Passed |

These cases were run once with `stategrid member`, `import` and `export`. None lost a row or gave a wrong answer.

- Both seeds of five hosts erased or unmounted; a seed name with three addresses that resolves late, with two concurrent `init` commands.
- A foreign cluster at one seed's address, and a foreign directory at a member's address; two swapped directories.
- A directory from before the creation, and one from before growth; `accept-loss` while the absent member was only paused.
- A flipped bit, a record of an unknown version, unwritable `node` files, and a new `boot_id` after a kill.
- All directories deleted under running members, which refused the next import; two members with the default `host_name`, which count as one host.

### Wrong guesses

- Seed 1 stayed unavailable after all members closed and one host moved. `close` first waits for the updates in flight, so under
  load the members left over 1 s apart, and the voters shrank to 2. The manual says that neither of 2 voters may move without an
  operator. That case is now `MOVE_HOST_AFTER_CLOSE`, which allows `accept-loss` but no loss.
- Seeds 3 and 5 first reported errors at each `stop`. A call throws just before `getTermination` completes, and the client took that
  for a running member. It now waits for the termination, and reports the exception if none follows.
- A record of an unknown version at position 0 was not refused. It lay before the log's start; one at 80% is refused, with no file changed.

### Review of changed tests

| Test | Judgement |
| --- | --- |
| `UpdateCasesTest.beginMove` | Weaker: the move to a sibling process, which loads a snapshot, had become the promotion of a backup. Before, the load had ended before the move. Both moves are now tested, with updates in flight. |
| `LogFuzzTest` | Weaker: it counted two partitions for each seed against the same limit. It counts seeds again. |
| `RestartTest`, `ReplicatedRegisterTest`, `QuorumTrackerTest` | Follow the design: a clean stop lowers no quorum, and no group shrinks to one voter. The deleted cases tested removed mechanisms, or moved to `ClusterSurveyTest`. No scripted case accepts a loss during a change of voters any more. |
| `JoinTest` | Creation and copies moved to `CreationTest` and `DirectoryCasesTest`. A copy must now replace nobody. |
| `VoterPlacementTest`, `FailoverTest` | Follow the design: 3 voters become 2, and 5 hosts have 5. |
| `RestartCasesTest`, `SimulatedListenerTest`, `UnprovableLogCheckTest` | They name `process_crash`, which was their default. The limits are unchanged. |
| `EarlyReadTest`, the history checker and the oracle | Stricter: the configured lead replaces an exemption by timing. |
| `DataDirectoryTest`, `NativeDiskTest`, `CrashRecoveryTest` | Stricter: a refused start must change no file. The case of two damaged manifests moved to `DamagedLogTest`. |
| `FaultModel` and the simulated operator | One exemption is new, and follows from the design: the loss of one of 2 voters may wait for an operator. In return, an operator must now lose nothing while at most one disk is damaged. |

## Second reading of `d4eddfc..4c25034`

A model that had written none of these changes compared each changed test with its predecessor.

| Test | Judgement |
| --- | --- |
| `SegmentingEndpointTest` | Weaker: it evicted the damaged segments before its check. Now nothing is evicted, and each of the next 300 datagrams must arrive intact unless a damaged segment had its id. |
| `RowMemoryTest` | Weaker: the wait of 3 s hid that the two limits exceed their total by 40 bytes for 100 ms after an expiry mark of 81 bytes. That is the lag of sampling. The sum is checked from 1 s on again, and may differ only by the growth since the last check. |
| `FailedClusterCommandsTest` | Weaker: it discarded every status before the expected one. Each must now show the outage. |
| `GatewayFixture.assertTrading` | Accepted. It also requires the end of a suspension, during which the book refuses orders. With its assertion before the wait too, only `appliesBustsAndCorrectionsOnce` of 194 tests failed: its order was still unreconciled. |
| `OrderGatewayTest` | Accepted. The quantities are asserted where they were. The book now needs a status before it trades, which follows the design. |
| `ArchitectureTest` | Accepted. `LateReturnReporter` opens a socket and sleeps on the thread of a failed member, so it belongs to the environment. The simulator cannot run it, so `FaultyProcessorTest` does. |
| `LongCallTest`, `FaultyProcessorTest` | Stricter. The expected failure moved to real members and passes. The first call now stays blocked while the processor is retired. |
| `AnonymousMappingTest` | Accepted. It was an expected failure. It measures the resident size, because `mincore` counts the shared zero page, which takes no memory. |
| `RiskModelTest` | Accepted. The counts are still exact, with one more table and three more processors. |
| `BlockedMemberTest`, `InitCommandTest` | Accepted. The first repeats only its setup. In the second, either `init` may win, and the other's result is now checked. |
| `MemberLifecycleTest`, `WildcardAddressTest`, `SharedObjectTest`, `FakeCluster`, `RestartCasesTest`, `UpdateCasesTest`, `GatewayIdentityTest`, `GatewayRandomTest`, `UpgradeTest`, `ReroutingTest`, `LogHandlerTest`, `PositionReaderTest`, `ElapsedTimeTest`, the acceptance checks | Stricter: more cases or checks, or an expected failure that now passes. `noRowOutlivesItsRetentionByMoreThanAnEighth` checks nothing in a run without a late read. |
| `CatchUpTest`, `ClusterCommandsTest`, `ControlFormatTest`, `PartitionTimeTest`, `RepeatedImportTest`, `OrderMigrationTest`, `SplitBrainTest`, `GatewayGapTest`, `GatewayResetTest`, `GatewayUpgradeTest` | The old cases assert the same. Helpers were extracted, and cases added. |

A later reading by another such model judged `RunCommandTest`, `SeededSimulationTest` and `FakeTransport` looser, and all three were restored.
It accepted `OrderMigrationTest`, the exemption of `LoopbackCheck` in `ArchitectureTest`, and `OrderGatewayTest`, which asserts less because N89 changed
the behavior. `DualStackSeedTest` is skipped on a machine without `::1`.

A third reading, of the changes from `0821ce3` to `e5fd39e`, found one test looser: a case of `DegradedHostTest` became an expected failure when
a fix was undone (N123). `SplitBrainTest` had lost its pauses, which were restored. The test of N104 passed without its fix, and was corrected.
`UpgradeTest` expects another exact amount (N113), and the other changes were equal or stricter.

### Restored checks

None of them showed a bug in behaviour.

| What was loose | Now |
| --- | --- |
| `SeededSimulationTest` required three paths that only 2, 4 and 5 of its 200 seeds reached | A scripted fault also reaches each in further seeds, with the same oracle. Dropping them from the 200 seeds was looser, and was undone. |
| K91: any block excused a cancellation, and any two a suspension | The oracle times the calls. With a limit of 200 ms in the product, seed 48 fails. |
| The check for one cluster ended at an accepted loss | It resumes with the new id. |
| A former node id that never ends widened the fault model | It must end within the recovery. |
| K89: the scripted operator could replace the voters ten times | Once, as the command does. Only the request that expires is repeated. |
| K93: no test accepted a loss during a change of voters | `VoterChangeLossTest`: four kinds of change, with each host erased or absent |
| K90: a termination excused any exception just before it | Only "the member has closed" or "failed" |
| The acceptance test repeated a confirmed `accept-loss` that had failed | Only if it asks for another code |
| `AcceptLossCommandTest` ended its joins after 4 | They continue until the command ends. |
| No import ran through a failover while one of its books traded | `ImportExportTest.importThroughFailoverKeepsLiveFillsOfItsOwnBook` |
| `GatewayLoadTest` ignored `markOnly` rows | They must be flat, and of a marked instrument. |
| K86: `ContainerHostTest` was skipped without user namespaces | A case without a namespace always runs. |
| K100: no test named the timing controllers | Each of the six has a test, and `PrimaryShifterTest` has congested successors. The last four classes and those cases fail with a changed threshold or condition. |
| `RunCommandTest` failed after a stall of 5 s, with a process of an earlier test, or with an equal process id in another container | It ignores earlier processes, and draws its address. These causes were found by reading. Counting dropped updates was looser, and was undone. |
| K92: the members' own reports excused the loss of one of 2 voters | The generator must also have moved or damaged a directory. None of seeds 1 to 1,000 uses that exemption. The fault model reads no counter of the product. |
| K98: matching and subset sums were separate | [The values narrow the matching](checker.md). |
| K99: an inlined constant hid two package cycles | `ArchitectureTest` also reads the imports, and the constant has moved. |

### Second reading of `f4c13b4..1d28820` (K94)

A model that had written none of these changes read the removed or changed lines of the tests that the first review had left out.

| Test | Judgement |
| --- | --- |
| `CipherGuardTest`, `PacketValidationTest`, `NativeTransportTest`, `FileHostRingsTest`, `GatewayKillTest` | As strict, or stricter |
| `CallbackExecutorTest` | Follows the design: extra threads are bounded at 16 instead of being ended. |
| `RiskModelTest`, `OrderGatewayTest` | Follow the design, with exact values. The close of an unknown order is in `ReservationTest`, and the primary's crash in `GatewayBurstTest`. |
| `ImportExportTest`, `GatewayLoadTest` | Weaker, and restored as above |

### Remaining gaps

| Gap | Why |
| --- | --- |
| K92: an unprovable log may stay unavailable | Opening it could lose an update. `UnprovableLogCheck` bounds the exemption. |
| K94: most of those tests never ran on `f4c13b4` | Not attempted. |
| K95: `full.yaml`, and `fsync` at scale | Not run; they need several machines. |
| K96: jcstress is not in CI, and nothing ran on AArch64 | Its spinning threads would starve the timed tests. On request, all 6 cases passed in quick mode on 3 x86-64 cores, with 3.5 million samples. |
| K97: 1 ms is not enforced between machines | The checker's clock error there exceeds 1 ms. |
| K98: a missing machine's counters are accepted | Nothing else records its updates. The report has a note. |

These also remain: one forward-stepping clock and at least 3 hosts in the seeds, acceptance faults that wait for all voters,
and the timeouts of 60 s in `TestCluster`.

## Directory stamps, queued calls and completions

The core's changes from `3ed3fdbe` to `a79dee03`, and those of `fc180496`, were read for ways to break a promise. The likeliest ran on
three member processes that shared 3 cores, once each unless a count is given.

### Restores

Each run wrote 500 rows, took a backup after `stop`, wrote 500 more, and restored every directory.

| Restore | Result |
| --- | --- |
| `cp -a` or `tar` into a new directory; `cp -a` over the original | Waits for `accept-loss` |
| A backup of hard links (`cp -al`) | Opens with all 1,000 rows, because it shares the live files |
| Files deleted and copied back while the members run, and a kill 2 s later | **Opened with 500 rows, and `status` exited with 0.** Fixed in `b17c956a`. |
| A backup of `f50aa4d8`, restored after the upgrade | Opens with 500 rows. It has no stamp, which the manual lists as an assumption. |

The stamp thread never checked the files that it replaced, so it validated the restored copy. It now writes nothing while a stamp
that it wrote is deleted or overwritten. Our first idea, to check only the stamp that is kept, fails if a restore reaches the two
files a second apart. `DirectoryStampTest.runningProcessDoesNotRenewStampsThatRestoreHasChanged` fails without the fix.

An old backup that is written over an upgraded directory could be detected, as format 4 beside a stamp. We rejected that: the stamp
also stays after a return to the old release, so the next upgrade would need `accept-loss` although nothing is missing.

### False alarms

None occurred, and every row was present, after:

- five kills of each member during the upgrade from `f50aa4d8`, some of which left an empty stamp;
- three power losses of all hosts, and `chmod -R`, `chown -R`, a rename and `touch`;
- two kills on full disks, and a power loss while half of the writes and syncs failed;
- the manual's backup, and a copy to a new directory of one host at a time.

`stop` exits with 1 after a non-owner was killed, although `status` exits with 0. The cluster has then stopped, so it is too late
for `--assume-exited`. That is safe but inconvenient, and unchanged.

### Other changes

16,000 virtual threads of a member without copies called `get`, 6,000 of them after `awaitVersion`, through the kill of an owner
and `close`. None of 910,441 rows was older than an acknowledged update or an awaited version, or belonged to another key.
The longest call took 1.1 s. The row limit, gap buffers, `TableSet`, the mapping, the relief bound and `Completion` were read
without a find, and got no runs of their own, except that a member survived exhausted direct memory.

The reproductions of bugs 1, 2, 4 to 7, 9, 11, 24, 27, 95, 109 to 111, 119, 128, 134 and 137 passed. That of 38 passed once it named the
old hosts in `--fenced`. Two of the three of bug 29 passed. The third asks for 4 cores, and failed 1 of 2 runs; `f50aa4d8` passed 2 of 2.
The reader had one refused blocking read in that run, in which other processes too stalled for 0.5 s as the load began.
The heap stayed flat, so this resembles K42 rather than starvation, but the cause is not established.

### Replaced tests

Those of waits, gap buffers, completions and marks are as strict as before under the new rules. The expected failures of bugs 14,
75 to 77, 82, N80 and N136 became tests of a guard or of the stated behaviour, and require less. In particular, bug 75 and N136 are
now tested with file copies only; volume snapshots are an assumption.

### Not tried

`rsync`, other file systems, real power losses, container memory limits, and `cluster_id`, `--assume-exited` or a network partition
with `--fenced` on real processes.
