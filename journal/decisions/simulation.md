# Deterministic simulation

## Problem

Failover bugs need several faults within milliseconds of each other, and a stale read is wrong by
microseconds. Real processes give neither the volume nor a common clock.

## Decisions

**Pauses run the scheduler reentrantly.** A thread must be able to stop between two statements of a
read or a duty cycle. Virtual threads would allow that, but add a scheduler that is not seeded.
Instead, each clock read, send and ring write can call the event loop on top of the paused stack. The
cost is that pauses nest: an outer one lasts at least as long as an inner one. A kill unwinds the
stack with an error.

**The processor reports to the oracle.** Each execution gets a unique id, so executions form a tree
and every observed value names its node. Checking needs no search: all observations must lie on one
path. The general history checker is not fed, because it needs the risk model and sees less.

**Staleness is measured from the release time**, which a local read exposes and the oracle converts
to true time. Acknowledgement times alone would miss updates whose caller died.

**Each seed enables a random subset of the faults**, and aims some at ownership changes and
acknowledgements.

**A wrong guess:** the first version woke an agent for each packet. The production agent runs once
per tick, so the simulated one now does too.

## Can it fail?

Each of these 42 mechanisms was removed in turn from a scratch copy; the library has no such switch. A scripted test in
`mvn verify` catches each one. The last column is the first of the seeds 1 to 500 that failed. Those seeds missed 16, and every
commit gives a seed a different run, so seeds alone would not do.

| Removed | Test that fails | Seed |
| --- | --- | --- |
| Fencing: a backup accepts an older epoch | `UpdateCasesTest.backupsRefuseReplacedPrimaryThatNeverLearnsOfItsReplacement` | 13 |
| Fencing of all but the newest older set | `FenceTallyTest.fencingOnlyTheNewestSetIsNotEnough` | 92 |
| Fencing of superseded proposals | `FenceTallyTest.oneSealedLogFencesOnlyItsOwnEpoch` | 180 |
| The fence quorum: one backup suffices | `FenceTallyTest.oneOfTwoBackupsDoesNotFence` | 33 |
| Catch-up: a restarted replica counts like its predecessor | `FenceTallyTest.restartedReplicaDoesNotCountInAnEarlierEpoch` | 28 |
| Distrust of one restarted replica | `FenceTallyTest.restartedReplicaDoesNotCountInAnEarlierEpoch` | 28 |
| The incomplete mark | `FenceTallyTest.incompleteLogDoesNotCountInAColdStart` | 444 |
| Distrust of one restarted voter | `ReplicatedRegisterTest.restartedVoterWithOldDiskDoesNotCompleteMajority` | none |
| The backup's acknowledgement | `UpdateCasesTest.backupsRefuseReplacedPrimaryThatNeverLearnsOfItsReplacement` | 8 |
| Waiting for the disk before acknowledging | `RestartCasesTest.powerLossOnEveryHostLosesNothingWithFsync` | 106 |
| The lease wait | `RestartCasesTest.newPrimaryWaitsForLeasesThatRestartedBackupsHaveForgotten` | 13 |
| The wait for leases that restarted backups forgot | `RestartCasesTest.newPrimaryWaitsForLeasesThatRestartedBackupsHaveForgotten` | none |
| The lease as the limit of closed timestamps | `ReadCasesTest.primaryClosesNoTimestampBeyondItsLease` | none |
| The lease check of forwarded reads | `ReadCasesTest.primaryThatIsReplacedWithinItsDutyCycleAnswersNoForwardedRead` | 286 |
| Completion records | `UpdateCasesTest.retriesAfterTimeoutAndAfterFailoverHaveOneEffectAndTheFirstResult` | 1 |
| The refusal of expired callers | `UpdateCasesTest.lateDuplicateOfExpiredCallerIsNotAppliedAgain` | 52 |
| The caller's wait for the release time | `ReadCasesTest.pausedSubscriberDelaysNoWriterAndIsNotBufferedFor` | 4 |
| A release time above the last closed timestamp | `ReadCasesTest.updateIsReleasedAfterTheClosedTimestampWhenTheReleaseDelayFalls` | none |
| The reader's clock check | `ReadCasesTest.copyThatMissesLastChangeRefusesWithinOneMillisecondAndRepairsItself` | 1 |
| The upper clock bound, replaced by the lower | `EarlyReadTest.isAnsweredOnlyOnLinkThatHasLongBeenSlow` | 8 |
| The drift allowance | `ClockBoundsTest.eachBoundWidensByTheDriftRate` | 7 |
| The whole read floor | `ReadCasesTest.copyThatLacksOwnUpdateRefusesAlthoughItIsWithinMaxStaleness` | 332 |
| The floor from results | `ReadCasesTest.copyThatLacksOwnUpdateRefusesAlthoughItIsWithinMaxStaleness` | 332 |
| The floor from early reads | `EarlyReadTest.isAnsweredOnlyOnLinkThatHasLongBeenSlow` | none |
| The floor from forwarded reads | `ReadCasesTest.copyThatLacksForwardedValueRefusesAlthoughItIsWithinMaxStaleness` | none |
| The reader's second look at its view | `LocalReaderTest.refusesIfTheViewIsReplacedDuringTheRead` | none |
| Both checks for purged deletes | `ChangeStreamTest.readerThatPausesAcrossAPurgeOfDeletesRefuses` | none |
| Withdrawing the view at a new epoch | `ChangeStreamTest.newEpochWithdrawsTheViewBeforeItsEntriesArrive` | 4 |
| Ignoring sections of older epochs | `ChangeStreamTest.sectionOfAnOlderEpochIsIgnored` | none |
| A new view's wait for its floor | `ChangeStreamTest.firstEntryOfAnEpochIsNotReadBeforeItsReleaseTime` | 56 |
| A snapshot's wait for its commit | `ChangeStreamTest.snapshotIsNotReadWhileItsRowsAreUncommitted` | 81 |
| A snapshot's wait for its release time | `ChangeStreamTest.snapshotIsNotReadBeforeTheReleaseTimeOfItsRows` | none |
| The refusal of a chunk older than applied entries | `ChangeStreamTest.chunkThatIsOlderThanAppliedEntriesDiscardsTheSnapshot` | none |
| Closing no timestamp across a gap | `ReadCasesTest.pausedSubscriberDelaysNoWriterAndIsNotBufferedFor` | 1 |
| Closing a timestamp only in its last section | `ChangeStreamTest.onlyTheLastFrameOfAReleaseTimeClosesIt` | none |
| Skipping the applied part of a batch | `ChangeStreamTest.overlappingBatchRepeatsNoWrite` | none |
| One release time per batch | `ChangeEncoderTest.keepsEveryCopiedWriteInOrderUnlessConflating` | 8 |
| Comparing routing keys before conflation | `ChangeEncoderTest.rowsWhoseHashesCollideAreNotConflated` | 79 |
| Comparing row keys before conflation | `ChangeEncoderTest.rowsWhoseHashesCollideAreNotConflated` | 293 |
| Suspending conflation for subscribers | `ConflationTest.framesOmitReplacedWritesOnlyWhileNobodySubscribes` | none |
| A subscriber's fetch of a conflated section | `ConflationTest.subscriberWhoseAnnouncementsAreLostFetchesEveryChange` | none |
| A subscriber's reset at a buffered conflated section | `ChangeStreamTest.conflatedBatchThatWasBufferedResetsALaterObserver` | none |

Two more mutations fail nothing. The lease check of a forwarded read may use the duty cycle's cached time, because
`AdmissionQueue` serves a read only after a clock read that follows its arrival. Without the check of `CopyView.purgedUntilNs`
alone, `CopyRows` still refuses the read.

Repeat the table after a rewrite. When it was repeated for the rewritten change stream, 16 of its mutations passed every
scripted test, and 10 of those also passed the seeds. `ChangeStreamTest` and the other tests for those 16 were written then.

No scripted test caught the removal of fencing at first: a replaced primary learns of the new epoch from
the cluster state before its appends matter. The first fault generator missed the superseded proposals in 800 seeds. They
were found after flapping links, second faults at the coordinator, and links that are slow from the
start were added. Slow disks on every host were added for the disk wait.

## Results

Seeds 1 to 6,000 passed in 183 s on 6 threads, which is 0.18 s per seed and thread (measured on a
loaded machine). They simulated 4.5 hours, and checked 5.4 million results and 20 million reads.
With a fixed heap, the resident size grew from 2.32 to 2.34 GB over 5,000 seeds.

| Path | Count | Seeds |
| --- | --- | --- |
| Truncated tails | 2,599 | 1,185 |
| Superseded proposals | 825 | 340 |
| Duplicate requests | 154,710 | 4,810 |
| Replica snapshots | 28,235 | 4,286 |
| Copy snapshots | 116,063 | 5,037 |
| Cold starts | 14,399 | 2,159 |
| Expired callers | 57,872 | 4,749 |
| Discarded executions | 12,727 | 1,119 |
| Unavailable beyond the fault model | 176 | 176 |
| Of those, restored by accepting the loss; the rest had no intact voter | 167 | 167 |

## 1,000 processes

Three things in the simulator itself did not scale. Its health check searched all processes for each replica. Clock reads
advance the one true time, so with 30 ns each a large cluster would have saturated it; above 24 processes they take 0.5 ns.
And a session slept until its next update, up to 12 s, which made the final writes look like a stall of the grid.

The counters showed one quadratic cost in the control plane, and reading the planner showed another.

| Cost | Before | Change | After |
| --- | --- | --- | --- |
| The coordinator sent the complete state to every joining member | 3.9 MB at 240 processes and 59 MB at 1,000, during formation | It serves one member in 24, which serves the others | 1.7 MB and 12 MB |
| Each admission scanned the member list three times | Not measured | Maps by node id and address | Not measured |

The first delegation was served on arrival, although it can overtake the state that it refers to. It now names the version, and waits.
Each member still needs the whole list, so the bytes of all senders together remain quadratic.
