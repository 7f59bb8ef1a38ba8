# Bugs of 1d28820

[Those of release 0.4](bugs-of-0.4.md) have their own index.

Independent model-run testing of `1d28820` found the bugs 1 to 158. The K numbers are limits that its manual admitted. The N numbers
were found while these were fixed, some of them in the fixes; their files are named `bug-new-*`. A partly fixed or open bug is in
the [known issues](../../docs/operations/known-issues.md). The journal of the rewrite that was not shipped names no bug of `1d28820`
beyond 92, 122 and K56. Four of the testers' reproductions [had to change](changed-reproductions.md).

Release 0.4 replaced the gateway's heuristics and marks from trades. The rows of bugs in those mechanisms name their tests at `f50aa4d8`;
[another entry](replaced-tests.md) maps these to the present ones.

| Bug | State | What happened, or still happens | Test |
| --- | --- | --- | --- |
| [1](bug-001-late-frame-corrupts-copy.md) | fixed | A frame after its retransmission left another row's value in a copy. The seeded simulation now has the fault and compares copies with primaries; without the fix 8 of seeds 1-400 fail. | `LateFrameTest`; `SeededSimulationTest` |
| [2](bug-002-failed-sync-hole.md) | fixed | A restart after failed syncs left a hole in the log; a later power loss dropped what followed. | `SyncFaultTest.bytesOfFailedSyncLeaveNoHoleBeforeLaterEntries`; simulation: `StorageFaultCasesTest.powerLossAfterRestartWithFailedSyncsLosesNothing`, `CrashRecoveryTest.recoversEverySavedEntryAlthoughSyncsFail` (both fail on the old code) |
| [3](bug-003-process-without-host-name.md) | fixed | A process without `host_name` counted as another host than its machine's named one. | `HostNamesTest`, `ContainerHostTest` |
| [4](bug-004-replicas-on-one-host.md) | fixed | After a change of `host_name`, replicas of a partition shared a host. | `MembershipCasesTest.replicasStayOnDistinctHostsAfterTwoDirectoriesExchangeTheirHostNames`, `backupThatRestartsWithTheNameOfAnotherHostIsNotRequiredBackup` |
| [5](bug-005-reused-row-put.md) | fixed | A put of a reused `Row` overwrote appended components. | `MixedBuildsTest.oldPutOfReusedRowKeepsAppendedComponentsOfItsTarget` |
| [6](bug-006-stop-on-full-disk.md) | fixed | `stop` and members reported success after a failed last sync. | `FailedClusterCommandsTest.stopAndMemberReportThatTheLastSaveHasFailed`, `SyncFaultTest.closeOnFullDiskFailsAndKeepsTheRing` |
| [7](bug-007-all-files-lost.md) | fixed | `stop` and `close` discarded the only copy after all files were lost. A kill still does. | `FailedClusterCommandsTest.stopRefusesToDiscardTheOnlyCopyAndCloseSavesIt`, `LostFilesTest.closeSavesAnewWhatWasLost` |
| [8](bug-008-unsynced-window.md) | fixed | Slow or hung syncs, or a blocked log handler, made the `process_crash` loss unbounded. | `SyncFaultTest.savesAtMost100MsOfEntriesWhileSyncHangsAndReportsIt`, `NativeDiskTest.blockedLogHandlerDoesNotBlockDiskTask` |
| [9](bug-009-lost-cache-without-ring.md) | fixed | Without ring files, a lost page cache rolled back every replica. | `SyncFaultTest.lostPageCacheTakesNoSavedEntryOfMemberWithoutRingFile` |
| [10](bug-010-deleted-ring-slow-sync.md) | fixed | With slow syncs, a kill after the deletion of the rings counted as a power loss. | `SyncFaultTest.killAfterDeletionOfRingLosesNothingAlthoughSyncHangs` |
| [11](bug-011-copied-directory-clock.md) | fixed | Copied directories shared a clock identity, and a failover expired young rows. | `PartitionTimeTest.comparesHostWithItselfWhenCopiedDirectoriesShareNodeId` |
| [12](bug-012-late-clock-sample.md) | fixed | Rows expired early after a clock step, although one host had not rebooted. | `PartitionTimeTest.ignoresWallClocksWhileHostWithoutRebootIsAbsent` |
| [13](bug-013-expired-row-read.md) | fixed | The first forwarded reads after an outage returned expired rows. | `ForwardedReadTest.firstReadAfterPauseFindsNoExpiredRow` |
| [14](bug-014-suspended-clock.md) | [assumption](../decisions/restored-directories.md) | A resumed host served replaced values. It still does if a hypervisor freezes every clock of its guest. | `RawMonotonicClockTest`; `FrozenClockTest` |
| [15](bug-015-retained-row.md) | fixed [by design](../decisions/caller-owned-completion.md) | As of 0.3: A `Completion` that a handler keeps, and first uses exactly 31 completions later, shows that update instead of throwing. | `CompletionTest.retainedCompletionKeepsItsUpdate` |
| [16](bug-016-shared-value-guard.md) | fixed | The guard of a shared `Value` missed a race. | `AccessGuardTest` |
| [17](bug-017-version-of-absent-row.md) | fixed | The version of a refused or absent row ordered nothing. | `SimulatedListenerTest.tokenOfAbsentRowWaitsUntilCopyWithoutTheDeleteIsStale` |
| [18](bug-018-refused-setter.md) | fixed | A setter that threw created its row. | `ValueBufferTest.setterThatThrowsChangesNothing` |
| [19](bug-019-close-stops-cluster.md) | fixed | A `close` during a short silence stopped every member. | `MembershipCasesTest.memberThatIsPausedWhileTheOthersCloseKeepsRunning` |
| [20](bug-020-proposals-outgrow-state.md) | fixed | Retried joins in an outage grew the state beyond what can be sent. | `OutageCasesTest.repeatedJoinsDuringOutageDoNotGrowTheState`, `AssignmentTest` |
| [21](bug-021-compaction-starvation.md) | fixed | Overload starved compaction until the disks were full. | `CompactionTest.overloadNeverFillsDisk`, `compactsLogWithWhichEarlierReleaseHasFilledDiskAlthoughStartIsKilled` |
| [22](bug-022-sync-stall-fills-disk.md) | fixed | A sync stall left the disks full. | `CompactionTest.resumesAfterSyncerHasHungUnderLoad` |
| [23](bug-023-unreachable-joiner-takes-vote.md) | fixed | Processes that other hosts cannot reach took the votes. | `MembershipCasesTest.processesThatOtherHostsCannotReachGetNoVote` |
| [24](bug-024-failed-join-takes-vote.md) | fixed | A failed join exited with a vote. | `MembershipCasesTest.processesWhoseJoinsFailDuringOutageTakeNoVote` |
| [25](bug-025-votes-return-to-lost-directories.md) | fixed | Votes returned to members without a directory. | `MembershipCasesTest.votesStayAwayFromMembersWithoutDirectories` |
| [26](bug-026-one-way-isolation-of-host.md) | fixed | A host with several processes that received nothing kept its roles. | `MembershipCasesTest.hostWithTwoProcessesThatReceivesNothingLosesItsRoles` |
| [27](bug-027-upgrade-after-seeds-closed.md) | fixed | After the upgrade, seeds that had closed never joined. | `RestartTest.seedsThatHadLeftBeforeUpgradeFromFormatVersionOneJoin` |
| [28](bug-028-results-exhaust-heap.md) | fixed | Large results exhausted the owners' heap. | `LargeEntryTest`; `SendWindowTest` |
| [29](bug-029-forwarded-reads-starve.md) | fixed | Forwarded reads starved partitions and filled the heap. | `ForwardedReadTest.readsThatAwaitOnePrimaryDelayNoRetryOfOtherPartitions` |
| [30](bug-030-overwrite-after-refused-import.md) | fixed | After a refused import, a completed `--overwrite` undid fills. | `RepeatedImportTest.completedOverwriteKeepsFillAfterRefusedImport` |
| [31](bug-031-overlapping-imports.md) | fixed | Overlapping imports undid fills, marks and limits, or completed a half-loaded name. | `ImportFenceTest`, `RepeatedImportTest` |
| [32](bug-032-correction-undoes-fill.md) | fixed | A repeated or racing correction undid a fill. | `ValuationTest.repeatedCorrectionKeepsFillThatRestoredExpectedQuantity` |
| [33](bug-033-export-into-traded-cluster.md) | fixed | An export with open orders loaded into any cluster that had traded. | `RepeatedImportTest.exportHaltsBookOfStandbyThatHasTraded` |
| [34](bug-034-file-of-flat-books.md) | fixed | A file of flat books kept yesterday's positions. | `RepeatedImportTest.fileOfFlatBooksOmitsTheirPositions` |
| [35](bug-035-misread-files.md) | fixed [by design](../decisions/import-cutoff.md) | As of 0.3: Scale notes were ignored, and cut files were loaded. A cut that leaves a well-formed file, or a scale in free text, still passes. | `PositionReaderTest.refusesEveryPrefixOfExport` |
| [36](bug-036-resumed-import-reverts-tick.md) | fixed | A repeated import replaced a newer tick. | `ValuationTest.resumedImportKeepsTickThatFollowedItsFirstRun` |
| [37](bug-037-restored-book-ignores-exposure.md) | fixed | In a restored book, `RESERVE` ignored the exposure. | `RepeatedImportTest.restoredBookCountsItsExposureAgainstReservation` |
| [38](bug-038-accept-loss-reports-no-loss.md) | fixed | `accept-loss` said that nothing was lost although logs were unsynced. | `OutageCasesTest.recoveryOfMovedDirectoriesNamesLogsThatWereNotSynced` |
| [39](bug-039-upgrade-execution-ids.md) | fixed | After the upgrade, a fill or a bust was dropped, and a correction doubled. | `GatewayIdentityTest.detectsFillWithExecIdThatVersionOneStored`, `GatewayIdentityTest.detectsAmendmentOfTradeThatVersionOneCorrected` |
| [40](bug-040-orders-before-upgrade.md) | fixed [by design](../decisions/sources-and-statements.md) | As of 0.3: Stored open orders were not revalued. Still, `RESERVE` ignores the exposure in a book of `f4c13b4` whose orders were all canceled unfilled. | `BookUpgradeTest.refusesOnlyAmountThatDependsOnUntraceableOrder` |
| [41](bug-041-upgrade-halts-no-book.md) | fixed [by design](../decisions/venue-contract.md) | As of 0.3: After the upgrade, a halt of all books halted none. It still misses a book that only a deleted message log linked to the session. | `ReleaseUpgradeTest` |
| [42](bug-042-garbled-report-before-reset.md) | fixed | A garbled report before a connection reset was consumed. | `GatewayGapTest.requestsGarbledReportThatFollowsDisconnection` |
| [43](bug-043-gap-never-closes.md) | fixed | A sequence gap stopped all booking while orders flowed. | `GatewayGapTest`, `GatewaySuspensionTest` |
| [44](bug-044-gateway-after-cluster-stop.md) | fixed | After a cluster stop, the gateway stayed logged on and booked nothing. | `GatewayGapTest.logsOutOnceGridHasTerminated` |
| [45](bug-045-tag-in-header.md) | fixed | A user-defined header tag caused a logout loop. | `GatewayGapTest.booksFillWithUnknownTagInHeader` |
| [46](bug-046-closed-order-in-other-book.md) | fixed | An execution of a closed order went to the book of its `Account`. | `GatewayIdentityTest.bustOfClosedOrderWithOtherAccountGoesToOrdersBook` |
| [47](bug-047-correction-with-reused-id.md) | fixed | A correction with the `ExecID` of an earlier trade was dropped. | `GatewayIdentityTest.booksCorrectionWithExecIdOfEarlierTrade`, `GatewayRandomTest.bookEqualsVenueOrRefusesOrders` |
| [48](bug-048-replaced-order.md) | fixed | A replaced order became two orders. | `GatewayIdentityTest.replacedOrderStaysOneOrder` |
| [49](bug-049-spread-leg-ids.md) | fixed | Spread legs were dropped or booked twice. | `GatewayIdentityTest.booksLegsThatRepeatExecIdButNotTheirCopies` |
| [50](bug-050-sequence-reset-by-one.md) | fixed | A `SequenceReset` that skipped one number halted nothing. | `GatewayGapTest.haltsForSequenceResetThatSkipsOneRequestedNumber` |
| [51](bug-051-kill-during-logon.md) | fixed | After a kill during the logon, the next reset halted nothing. | `GatewayResetTest.haltsAfterResetThatFollowsUnrecordedLogon`, `GatewayResetTest.unansweredLogonsBeforeResetHaltNothing` |
| [52](bug-052-gap-fill-covers-reply.md) | fixed | A gap fill that covered a status reply hid a fill. | `GatewayGapTest.statusRevealsFillAfterGapFillThatCoversReply` |
| [53](bug-053-order-without-client-id.md) | fixed | The status of an order without a `ClOrdID` was never requested. | `GatewayGapTest.statusRevealsFillAfterGapFillThatCoversReply` |
| [54](bug-054-rejection-disables-halt.md) | fixed | One rejection disabled the halt for a denied order. | `GatewayIdentityTest.haltsBookForDeniedOrderWhoseCopyWasRejected` |
| [55](bug-055-drop-copy.md) | fixed | A drop copy on a second session was booked again. | `GatewayIdentityTest.booksDropCopyOnSecondSessionOnce` |
| [56](bug-056-bust-of-cross.md) | fixed | The bust processor confused the sides of a cross. | `ExecutionIdTest.bustReversesOnlyItsOwnSideOfCross` |
| [57](bug-057-two-processors.md) | fixed | Two processors booked one execution id. | `ReportProcessorTest.booksExecutionOnceThroughAnyProcessors` |
| [58](bug-058-mark-effect-not-reserved.md) | fixed | Without a tick, an order's effect on the mark was checked on one side and not reserved. | `MarkEffectTest.reservesRevaluationOfPosition`, `checksSellThatRaisesMarkOnBuySide`; `LimitPropertyTest.exposureStaysWithinLimitWhileFillsSetMarks` |
| [59](bug-059-correction-sets-mark.md) | fixed | The correction of an old trade restored its price as the mark. | `ReportProcessorTest.correctionReplacesOnlyMarkOfItsOwnTrade` |
| [60](bug-060-bust-sets-valid-mark.md) | fixed | After a tick at 0, a bust's price became a valid tick. | `MarkEffectTest.bustAfterTickAtZeroSetsNoValidMark` |
| [61](bug-061-max-mark-age.md) | fixed | SET_MAX_MARK_AGE revalued no open order. | `MarkEffectTest.changeOfMaxMarkAgeRevaluesOrders` |
| [62](bug-062-old-order-resent.md) | fixed | An old order was sent again under a new reservation. | `GatewayResetTest.resendsOnlyNewestOrderWithClientId` |
| [63](bug-063-session-name-prefix.md) | fixed | A gateway released another session's orders. | `GatewayIdentityTest.leavesOrdersOfSessionWithLongerName` |
| [64](bug-064-rejected-copy-after-restart.md) | fixed | After a restart, the rejection of a copy released a pending order. | `GatewayGapTest.rejectionAfterRestartKeepsPendingOrderReserved` |
| [65](bug-065-daily-restatement.md) | fixed | A good-till-cancel order was unreserved from its second restatement on. | `GatewayIdentityTest.reservesOrderAfterEachRenewal` |
| [66](bug-066-foreign-id-next-day.md) | fixed | A foreign order with yesterday's id was not reserved. | `GatewayIdentityTest.reservesForeignOrderWithIdOfPreviousDay` |
| [67](bug-067-replaced-price.md) | fixed | A replaced price was ignored. | `GatewayIdentityTest.reservesReplacedPrice` |
| [68](bug-068-legs-in-parts.md) | fixed | Legs that filled in parts released a spread early. | `GatewayIdentityTest.spreadStaysReservedAfterLegsInParts` |
| [69](bug-069-late-report-reopens.md) | fixed | A late status reply or a resent correction reopened a canceled order. | `GatewayIdentityTest.lateReportLeavesCanceledOrderClosed` |
| [70](bug-070-calculated-report.md) | fixed | A Calculated report reopened a finished order. | `GatewayIdentityTest.calculatedReportReopensNothing` |
| [71](bug-071-full-message-store.md) | fixed | With a full message store, orders were `APPLIED` but never sent. | `GatewayGapTest.releasesOrderThatMessageStoreRefuses` |
| [72](bug-072-bust-before-trade.md) | fixed | A bust before its trade left a correct book unreconciled. | `GatewayIdentityTest.bustBeforeTradeOfForeignOrderLeavesBookReconciled` |
| [73](bug-073-orders-at-mixed-prices.md) | fixed | Open orders at different prices counted less than the rule. | `MarkEffectTest.valuesEachOrderAtGreaterOfItsPriceAndMark` |
| [74](bug-074-old-directories.md) | fixed [by design](../decisions/restored-directories.md) | As of 0.3: Several old directories rolled the cluster back. It still goes undetected while only old directories run, or with a backup from the last 70 s. | `RestoredProcessTest` |
| [75](bug-075-outdated-voter-majority.md) | [assumption](../decisions/restored-directories.md) | `accept-loss` with outdated voters left two clusters. The old one now joins or ends within 0.2 s of being reachable; during a network split both can still serve. | `SplitBrainTest.absentVotersJoinClusterThatWasRecoveredFromOutdatedVoters` |
| [76](bug-076-minority-accepts-loss.md) | [assumption](../decisions/restored-directories.md) | The same after `accept-loss` by a minority, with the same limit. | `SplitBrainTest.majorityEndsOnceItReachesMinorityThatHasAcceptedItsLoss`; `onlyOneSideOfSplitServesAfterMinorityHasAcceptedItsLoss` |
| [77](bug-077-second-init.md) | [assumption](../decisions/restored-directories.md) | The cluster of a second `init` served beside the first. It now ends once the first reaches it; until then it serves. | `SplitBrainTest.clusterOfSecondInitEndsOnceTheFirstReachesIt` |
| [78](bug-078-foreign-log.md) | fixed | Another member's log counted as complete. | `DamagedLogTest.longerLogOfAnotherDirectoryIsNotComplete` |
| [79](bug-079-ring-header.md) | fixed | A lowered ring tail dropped updates. | `DamagedLogTest.loweredTailPositionOfRingDropsNoEntry` |
| [80](bug-080-damaged-synced-end.md) | fixed | Damage to synced records passed for a torn end. | `DamagedLogTest.defectInLastSyncedBatchAfterPowerLossMakesReplicasIncomplete` |
| [81](bug-081-missing-node-files.md) | fixed | No command recovered a log without node files. (Not for a directory that loses them before its first start with this version.). | `StorageFaultCasesTest.logsWithoutAnyNodeFileAreRecovered` |
| [82](bug-082-clocks-ahead.md) | [limit](../decisions/restored-directories.md) | After a reboot with all clocks ahead, a resent fill was booked twice. Rows now outlive their retention by such a downtime. | `ElapsedTimeTest.countsOnlyUptimeWhenEveryHostBootsWithItsClockAhead`; `countsDowntimeOfEveryHostTowardsRetention` |
| [83](bug-083-clocks-behind.md) | fixed | After a reboot with all clocks behind, an expired mark was valid. | `ElapsedTimeTest.datesRebootOfEveryHostAfterAllEarlierTimes` |
| [84](bug-084-repeated-release.md) | fixed | A release that ended as `UNKNOWN` could not be repeated safely. | `ReservationTest.repeatedReleaseWithIdFreesNoOtherReservation` |
| [85](bug-085-foreign-staging-ring.md) | fixed | A member adopted another user's file as its ring. | `NativeDiskTest.ignoresForeignEntryWithTheNameOfItsRing` (the other-owner case is skipped without root) |
| [86](bug-086-stalled-metrics-clients.md) | fixed | Stalled clients of the metrics port stopped updates. | `EnvironmentTest.metricsEndpointClosesStalledConnectionsAndServesAgain` |
| [87](bug-087-secret-in-posix-locale.md) | fixed | Under `LC_ALL=C`, different non-ASCII secrets were equal. | `GridConfigTest.refusesSecretThatLocaleCouldNotDecode` |
| [88](bug-088-run-directory.md) | fixed | `stategrid run` sent the secret to another local user. | `RunCommandTest.refusesRunDirectoryThatOtherUsersCanEnter` |
| [89](bug-089-secret-in-scenario.md) | fixed | A secret in a scenario was printed and reported. | `RunCommandTest.refusesSecretInScenarioWithoutPrintingIt` |
| [90](bug-090-slow-primary-never-replaced.md) | fixed | A primary with a round trip above its lease was never replaced. | `DegradedHostTest.rolesLeaveHostWithDegradedLinkAndReturnAfterItsRepair` |
| [91](bug-091-degraded-link.md) | fixed | A host with a lossy or narrow link, or a wrong MTU, kept its roles. | As for 90, and `nothingMovesWhenEveryLinkDropsLongPackets` |
| [92](bug-092-ip-fragments.md) | fixed | Congestion filled the kernel's fragment memory. No datagram exceeds the path MTU now. | `SegmentingEndpointTest` |
| [93](bug-093-slow-disk-keeps-roles.md) | fixed | A slow, failing or hung disk kept its roles. | `DegradedHostTest.slowDiskDelaysUpdatesOnlyUntilItsRolesHaveMoved` |
| [94](bug-094-cut-link-stops-copies.md) | fixed | With one link cut, copies were not repaired, joins hung and subscriptions missed changes silently. | `CutLinkTest` |
| [95](bug-095-catch-up-never-ends.md) | fixed | A follower never caught up with a hot partition. | `CatchUpTest` |
| [96](bug-096-takeover-restarts.md) | fixed | Takeovers by snapshot restarted without end. | `CatchUpTest.sourceIsSilentOnlyIfRequestsHaveBeenSent` |
| [97](bug-097-second-crash.md) | open | If a large book's next primary crashes while its new backups still load, it stops until one has loaded and saved it: about 4 s for 1,000,000 rows. Nothing is lost. Tried: faster transfers for takeovers; committing earlier would break required_backups. | `SecondCrashTest` (expected to fail) |
| [98](bug-098-gap-buffers-exhaust-direct-memory.md) | fixed | Gap buffers exhausted direct memory. | `CatchUpTest.followersWithGapsShareOneMemoryBudget` |
| [99](bug-099-subscription-exhausts-heap.md) | fixed | A subscription buffered other tables' writes until the heap was full. | `SubscriptionMemoryTest` |
| [100](bug-100-descriptor-burst.md) | fixed | A second without free descriptors ended every member. | `LogHandlerTest.errorOfHandlerDoesNotReachThreadThatLogs` |
| [101](bug-101-failover-at-thread-limit.md) | fixed | At the thread limit, the coordinator's crash ended every member. | `SystemResolverTest` |
| [102](bug-102-failed-join-leaks.md) | fixed | A failed join leaked its port or directory lock. | `DescriptorLimitTest` |
| [103](bug-103-locked-memory.md) | fixed | `mlockall` faulted in the 64 GiB reservation. | `AnonymousMappingTest.lockOfUnusedPageDoesNotFaultItIn` |
| [104](bug-104-new-process-halves-row-limit.md) | fixed | A process without rows halved its neighbor's row limit. | `RowMemoryTest.processWithoutRowsLeavesNeighborWhatItUses` |
| [105](bug-105-container-row-limits.md) | fixed | Each container of a machine took half of its memory as its row limit. | `ContainerHostTest` |
| [106](bug-106-reload-rejects-inserts.md) | fixed | A reloading replica counted twice towards max_row_memory. | `RowMemoryTest.replicaThatReloadsCountsOnce` |
| [107](bug-107-restart-loads-expired-rows.md) | fixed | A restart loaded expired rows, and inserts were rejected. | `RowMemoryTest.restartLoadsNoExpiredRows` |
| [108](bug-108-empty-tables-fill-memory.md) | fixed | Empty tables kept a member at max_row_memory. | `ReplicaRowsTest.emptyTableKeepsNoSlots` |
| [109](bug-109-unopened-set-blocks-restart.md) | fixed | A set that could never open blocked its partition. | `OutageCasesTest.partitionOpensWithAllItsReplicasAfterProcessWithoutReplicaHasCrashed` |
| [110](bug-110-sealed-log-does-not-open.md) | fixed | A backup's sealed log did not open its partition. | `OutageCasesTest.anyOneSealedLogOpensItsPartition` |
| [111](bug-111-restart-wait-never-ends.md) | fixed | Repeated joins kept a restarted cluster closed. | `MembershipCasesTest.repeatedJoinsOfClientDoNotKeepRestartedClusterClosed` |
| [112](bug-112-leave-without-handover.md) | fixed | A leave with many partitions timed out. (Reporting the timeout is part of bug 6's fix.). | `RestartTest.halfOfTheHostsHandOverManyPartitionsAsFastAsFew` |
| [113](bug-113-staggered-close.md) | fixed | After staggered closes, one moved host needed an operator. | `DirectoryCasesTest.hostsThatClosedOneByOneNeedNoOperatorAfterOneHasMoved` |
| [114](bug-114-status-during-voter-change.md) | fixed | The status dropped a voter that a restart needed. | `StorageFaultCasesTest.clusterWithoutDirectoriesAcknowledgesNothingAndHandsItsRowsToNewMembers` |
| [115](bug-115-moved-container-merges-hosts.md) | fixed | A moved container merged two machines into one host. | `HostNamesTest.machineGivesUpTheNameOfContainerThatHasMoved` |
| [116](bug-116-container-ring-leak.md) | fixed | Each container crash leaked shared memory. | `NativeDiskTest.deletesItsRingAfterNewMountButNotOneOfUnknownDirectory`, `FileHostRingsTest.removesRingOfDeadProcessWithAnotherHostName` |
| [117](bug-117-large-catalog-stops-cluster.md) | fixed | A large catalog or join request did not fit the default socket buffers. | `LargeCatalogTest` |
| [118](bug-118-large-read-blocks-agent.md) | fixed | Large reads ran on the agent and caused failovers. | `ForwardedReadTest.agentLeavesOversizedReadToExecutor` |
| [119](bug-119-safe-to-stop-full-disk.md) | fixed | `safe-to-stop` counted an idle member with a full disk. | `ClusterSurveyTest.idleMemberWithoutDiskSpaceIsNoSurvivor` |
| [120](bug-120-lagging-backup.md) | fixed | `safe-to-stop` counted a backup that saved nothing. | `ClusterSurveyTest.laggingBackupIsNoSurvivorButMayBeStopped` |
| [121](bug-121-processor-exit.md) | fixed | `System.exit` in a processor ended the next primary too. | `ProcessorExitTest` |
| [122](bug-122-interrupted-scan.md) | fixed | An interrupted scan leaked a copy of its table. | `AgentThreadTest` |
| [123](bug-123-old-agrona.md) | fixed | With Agrona 2.6.0, an owner failed under overload. | `PlatformsTest.agronaWithOverflowingRingIsRefused` |
| [124](bug-124-sparse-broadcast-ring.md) | fixed | Full shared memory without `fallocate` ended the member. | `RingAllocationTest` |
| [125](bug-125-closed-subscriptions-keep-memory.md) | fixed | Closed subscriptions kept their direct memory. | `SubscriptionMemoryTest.closeFreesBufferOfSubscriptionThatIsStillReachable` |
| [126](bug-126-returned-call-rejected.md) | fixed | A call that had returned stayed rejected. | `FaultyProcessorTest.runsIdenticalCallOnceFirstOneHasReturnedAfterItsMemberFailed` |
| [127](bug-127-closed-member-reported-failed.md) | fixed | A closed member was recorded as failed. | `MembershipCasesTest.memberWithoutReplicasThatClosesIsNotRecordedAsFailed` |
| [128](bug-128-stop-with-silent-member.md) | fixed | `stop` exited with 0 while a member kept running. | `FailedClusterCommandsTest.namesFailedNonOwnerOnlyWhileItMayStillRun` |
| [129](bug-129-many-processors-fail-status.md) | fixed | With hundreds of processors, `status` reported a healthy cluster as failing. | `ManyProcessorsTest` |
| [130](bug-130-lowest-seed-without-route.md) | fixed | Commands failed if the lowest seed had no route. | `SeedConnectionTest.skipsLowestSeedIfItHasNoRoute` |
| [131](bug-131-init-denies-own-cluster.md) | fixed | `init` exited with 1 for the cluster that it had created. | `LostCreationReplyTest` |
| [132](bug-132-lost-command-output.md) | fixed | Commands exited with 0 although their output was not written. | `EnvironmentTest.commandFailsIfItsOutputIsNotWritten` |
| [133](bug-133-low-priority-call-blocks.md) | fixed | A low-priority call blocked for a whole outage. | `BackPressureTest` |
| [134](bug-134-queued-updates-outlive-timeout.md) | fixed | Queued session updates were applied after update_timeout. | `BackPressureTest.everyAcceptedUpdateEndsAtItsTimeout` |
| [135](bug-135-short-scan-never-finishes.md) | fixed | A short scan or snapshot never finished at a high write rate. | `BusySnapshotTest` (subscriptions only) |
| [136](bug-136-subscription-overflows-forever.md) | fixed | A subscription to a hot key in a large partition overflowed after every snapshot. | `SubscriptionMemoryTest.scanEmptiesRingWhileItSkipsRowsOfOtherRoutingKeys` |
| [137](bug-137-concurrent-copy-string.md) | fixed | Two threads that called `copyString` broke a `Row`. | `ValueBufferTest.copyStringIsReadThatOtherThreadsMayOverlap` |
| [138](bug-138-readmission-reverts-retention.md) | fixed | A readmission reverted `set-retention`. | `CatalogAdmissionTest.restartDoesNotLengthenRetentionAgainstOwnersThatAreReadmitted` |
| [139](bug-139-shortened-retention.md) | fixed | After `set-retention`, stored rows outlived the new retention by a sixteenth of the old one. | `ElapsedTimeTest.shortenedRetentionAppliesToStoredRowsAtOnce` |
| [140](bug-140-order-during-logon.md) | fixed | An order that was submitted during the logon waited 30 s. | `GatewayGapTest.sendsOrderThatWasStoredDuringLogon` |
| [141](bug-141-stale-session-halt.md) | fixed | A resolved halt of all books halted a new book later. | `GatewayGapTest.resolvedHaltOfAllBooksHaltsNoFurtherBook` |
| [142](bug-142-relative-data-directory.md) | fixed | A relative `data_directory` failed with `user.dir`. | `NativeDiskTest.resolvesRelativeDirectoryAgainstUserDir` |
| [143](bug-143-getting-started-init.md) | fixed | The `init` line of the getting-started page failed on one machine. | `EnvironmentTest.emptySecretVariableCountsAsUnset` |
| [144](bug-144-hot-key-missed.md) | fixed | The hot-key meter missed the busiest key. | `HotKeySamplerTest.findsBusiestKeyWithOnePercentOfTheLoadInEveryWindow` |
| [145](bug-145-replaced-segment.md) | fixed | A replaced segment of equal length was not reported. | `LostFilesTest.stopsSavingWhenFullSegmentGetsOtherContentOfSameLength` |
| [146](bug-146-report-discarded-in-reset.md) | fixed [by design](../decisions/venue-contract.md) | As of 0.3: A report that a reset discarded was never booked. Remains: a report on an order that the venue has also forgotten, that closed over 7 days ago, or that the gateway never saw. | `GatewayResetTest.booksLostReportsOfOpenClosedAndUnknownOrders` |
| [147](bug-147-overwrite-after-upgrade.md) | fixed | After the upgrade, an overwrite that `f4c13b4` had completed undid fills. | `RepeatedImportTest.overwriteThatFormatVersionOneCompletedKeepsFill` |
| [148](bug-148-upgrade-spread-leg.md) | fixed | After the upgrade, a spread's leg was dropped. | `GatewayIdentityTest.detectsFillWithExecIdThatVersionOneStored` |
| [149](bug-149-renewal-after-done-for-day.md) | fixed | A renewal with `ExecType=0` reserved nothing. | `GatewayIdentityTest.reservesOrderAfterEachRenewal` |
| [150](bug-150-acknowledged-without-directory.md) | fixed | `process_crash` acknowledged updates after the directory was gone. | `SyncFaultTest.savesNoEntryThatFollowsDeletionOfDirectory` |
| [151](bug-151-syntax-error-prints-secret.md) | fixed | A syntax error in a settings file printed the secret. | `RunCommandTest.syntaxErrorOfSettingsFileDoesNotPrintItsText` |
| [152](bug-152-upgrade-with-new-ip-addresses.md) | open | In the upgrade from `f4c13b4`, directories with stable DNS names and new IP addresses count as moved, and need `accept-loss`. | `UpgradedAddressTest` |
| [153](bug-153-retention-of-closed-orders.md) | fixed | After `set-retention` of `risk.closed_orders`, every member was refused. | `CatalogCommandTest.memberJoinsOnlyWithTheRetentionInForce` |
| [154](bug-154-newer-non-owner-waits.md) | fixed | After a restore of the owners, a newer non-owner waited without a cause. It is now refused with the cause. | As for 74 |
| [155](bug-155-large-writes-overrun-backups.md) | fixed | Large writes overran the backups. | `LargeEntryTest.longWritesStayWithinSendWindow` |
| [156](bug-156-large-declarations-do-not-join.md) | fixed | A large catalog or join request did not fit the default socket buffers. | `LargeCatalogTest` |
| [157](bug-157-seed-names.md) | fixed | Commands failed with some seed names. | `DualStackSeedTest` |
| [158](bug-158-small-faults.md) | fixed | Small faults. | `LogHandlerTest.recordNamesClassThatLogged`, `LoopbackCheckTest` |
| [K12](bug-k12-old-primary-without-required-backup.md) | fixed [by design](../decisions/restored-directories.md) | As of 0.3: With `required_backups=0`, an old primary directory won over a running backup. Without a running backup, no member can know. | `StorageFaultCasesTest.oldDirectoryOfOnlyMemberServesNoOldValue` |
| [K50](bug-k50-abandoned-call-unmapped.md) | fixed | An abandoned call could read unmapped rows. | `AbandonedCallTest` |
| [K61](bug-k61-epochs-after-many-recoveries.md) | partly fixed | The 1,024th recovery of the voters made the coordinator fail. It is now refused, which leaves the limit. | `VoterRecoveryTest`; `ClusterStateTest` (expected to fail) |
| K83 | fixed | Two tests needed fixed ports and depended on the date. | `UpgradeTest`, `FirstCatalogTest` |
| N1 | fixed | A crash during `accept-loss` erased partitions whose last disk was intact. | `OutageCasesTest.acceptedLossWaitsForLastReplicaThatCrashes` |
| N2 | fixed | A crash during `accept-loss` erased partitions whose last disk was intact. | `OutageCasesTest.acceptedLossWaitsForLastReplicaThatCrashes` |
| N3 | fixed | A paused seed's `stop` request stopped the next start. | `OutageCasesTest.stopRequestOfPausedMemberDoesNotStopTheNextStart` |
| N4 | fixed | A completed `--overwrite` with `--ignore-column` undid fills. | `RepeatedImportTest.completedOverwriteKeepsFillWithOtherRowOrderOrIgnoredColumn` |
| N5 | fixed | A copy of an f4c13b4 directory deleted the original's ring. | `NativeDiskTest.deletesItsRingAfterNewMountButNotOneOfUnknownDirectory` |
| N6 | fixed | `accept-loss` said "the latest updates" where all rows were at stake. | `OutageCasesTest.lossIsDescribedAsAllRowsIfOnlyEmptyReplicasRun` |
| N7 | fixed | An old `accept-loss` applied to a later outage. | `OutageCasesTest.acceptedLossDoesNotCoverNextOutage` |
| N8 | fixed | `--drop-orders-and-executions` could not halt an existing book. | `RepeatedImportTest.exportHaltsBookOfStandbyThatHasTraded` |
| N9 | fixed | A foreign order with the same `ClOrdID` released the gateway's order. | `GatewayIdentityTest.foreignOrderWithOwnClientIdReleasesNothing` |
| N10 | fixed [by design](../decisions/venue-contract.md) | As of 0.3: A reset was missed if the new numbers had passed the old ones. Remains: a one-sided reset whose messages the venue does not resend. | `GatewayResetTest.booksLostReportsOfOpenClosedAndUnknownOrders` |
| N11 | fixed | A gap fill discarded a report that had arrived. | `GatewayGapTest.booksReceivedReportThatGapFillCovers` |
| N12 | fixed | Three kinds of working foreign order reserved nothing. | `GatewayIdentityTest.reservesPendingForeignOrder`, `GatewayIdentityTest.haltsBookForWorkingOrderWithoutValue`, `ReportProcessorTest.valuesForeignOrderWithoutPriceAtExpiredMark` |
| N13 | fixed | A trade that repeated a busted one was dropped. | `GatewayIdentityTest.detectsTradeThatRepeatsBustedOne` |
| N14 | fixed | A daily reset halted a book whose order an operator had closed. | `GatewayResetTest.resetHaltsNothingForOrderThatOperatorClosed` |
| N15 | fixed | Reports after a Logon were lost if the venue reset at each logon. | `GatewayResetTest.booksFillAfterLogonOfVenueThatResetsAtEachOne` |
| N16 | fixed | With a long retention, the fill of a reused `ClOrdID` was dropped. | `GatewayIdentityTest.detectsFillWithIdsThatOutliveTheirClosedOrder` |
| N17 | fixed | With two-hop fan-out, a host whose link lost long packets kept forwarding. | `ReroutingTest.routesAroundForwarderWithLossyLink` |
| N18 | fixed | `--overwrite` could not load a corrected limit under a completed name (caused by the fix of 30). | `RepeatedImportTest.overwriteLoadsCorrectedLimitUnderCompletedName` |
| N19 | fixed | The advice to ignore an export's state columns led to the same refusal (caused by the fix of 33). | `RepeatedImportTest.ignoredStateColumnsKeepValuesOfCluster` |
| N20 | fixed | Ten more scale notes were accepted. | `ColumnMeaningTest` |
| N21 | fixed | A regression of my first fix of 93: disks that were all slow lost replicas and votes in turn, and a crash then stopped the cluster. | `DegradedHostTest.disksThatAreSlowInTurnKeepTheirVotesAndSurviveCrash` |
| N22 | fixed | `chmod` or a hard link of the log stopped updates for seconds (caused by the fix of 145). | `NativeDiskTest.fileVersionIgnoresModeAndHardLinks` |
| N23 | fixed | After lost files, `close` saved nothing for a voter without replicas. | `LostFilesTest.closeSavesAnewRegisterOfVoterWithoutReplicas` |
| N24 | fixed | After another trade's bust, a correction kept its trade's old price as the mark (caused by the fix of 59). | `ReportProcessorTest.correctionReplacesMarkOfItsTradeAfterBustOfAnother` |
| N25 | fixed | An original that started while its copy read the ring treated it as lost. | `LostFilesTest.originalWaitsWhileCopyReadsItsRing` |
| N26 | fixed | A stored order was sent before the venue's queued reports were booked. | `GatewayGapTest.sendsStoredOrderOnlyIfItFitsAfterQueuedReports`, `resendsUndeliveredOrderOnlyIfItFitsAfterQueuedReports` |
| N27 | fixed | A trade booked without its order was booked again by its report. | `ReportProcessorTest.countsTradeThatWasBookedWithoutItsOrder` |
| N28 | fixed [by design](../decisions/venue-contract.md) | As of 0.3: The status of a newer order with both ids reopened a closed one. An order without a `ClOrdID` in the same book still ends unreconciled. | `GatewayResetTest.newerOrderWithSameOrderIdLeavesBookReconciled` |
| N29 | fixed [by design](../decisions/venue-contract.md) | As of 0.3: A stop during an unanswered Logon made the next reset halt all books. A kill still does, since it cannot be told from bug 51. | `GatewayKillTest.killDuringUnansweredLogonHaltsNothing` |
| N30 | fixed | A temporary reject (reason 4 or 8) ended the check of a closed order; other reasons still count as "unknown order". | `GatewayResetTest.asksAgainForClosedOrderAfterTemporaryReject` |
| [N31](bug-new-stored-order-precedes-reset-check.md) | fixed | A stored order was sent ahead of the check after a reset. | `GatewayResetTest.storedOrderWaitsForCheckAfterReset` |
| N32 | fixed | The first reset after the upgrade reopened an order that 1d28820 had seen replaced. | `GatewayResetTest.statusOfReplacedOrderGoesToStateOfItsNewClientId` |
| N33 | fixed | A flagged drop copy with the next TradeDate halted its book. | `GatewayIdentityTest.booksDropCopyOnSecondSessionOnce` |
| N34 | fixed | A kill forgot a required status of a closed order. | `GatewayIdentityTest.asksForDoubtfulClosedOrderAgainAfterRestart` |
| N35 | fixed | A large unsaved replica starved behind small ones. | `CompactionTest.largeReplicaIsSavedWhileSmallOnesKeepArriving` |
| N36 | fixed | The only seed did not rejoin after losing its node files (found by the simulator). | `StorageFaultCasesTest.onlySeedRejoinsAfterLossOfItsNodeFiles` |
| N37 | fixed | A shared setting was adopted without absent owners (D2). | `CatalogAdmissionTest.settingDoesNotChangeWhileOwnerIsAbsent` |
| N38 | fixed | A delayed snapshot could replace a backup's content with less than it had acknowledged. Shown only by a unit test. | `CatchUpTest.lateSnapshotDoesNotUndoEntriesThatHaveArrivedSince` |
| N39 | fixed | Each new epoch discarded a snapshot in progress, and a response larger than the socket buffer never arrived. | `CatchUpTest.snapshotContinuesThroughNewEpochsOfItsSource`, `snapshotCompletesAlthoughNoResponseFitsSocketBuffer` |
| [N40](bug-new-failovers-on-busy-cores.md) | open | Saturated cores cause failovers without a fault, in `1d28820` too. Garbage collections there outlast the lease. | `SaturationTest.garbageCollectionOf100MsCausesNoFailover` (expected to fail) |
| [N41](bug-new-upgrade-counts-as-reboot.md) | fixed | The upgrade from `1d28820` invalidated every mark. | `PartitionTimeTest.newNodeIdInSameBootIsNoReboot` |
| [N42](bug-new-corrected-limit-undoes-others.md) | fixed | A corrected limit undid other limits, or failed after a tick. | `RepeatedImportTest.correctedLimitKeepsLimitOfOtherBook` |
| [N43](bug-new-undone-restore-stops-cluster.md) | partly fixed | A client of an undone restore stopped the correct cluster. One that exited before the restore was revealed still does. | `SplitBrainTest.memberFromMistakenRestoreStopsClusterOnlyIfRestoreIsRepeated`; `memberThatExitedDuringMistakenRestoreDoesNotStopTheCorrectCluster` (expected to fail) |
| [N44](bug-new-migration-lists-all-trades.md) | fixed | After an upgrade, a book with millions of trades blocked each primary. | `OrderMigrationTest.storedBookDoesNotListItsTrades` |
| [N45](bug-new-migration-exceeds-update-length.md) | fixed | After an upgrade, 2,000 order prices in one instrument stopped their book. | `OrderMigrationTest.migratesLongLadderInUpdatesOfLegalLength` |
| [N46](bug-new-export-after-upgrade.md) | fixed | Bugs 147 and 37 still showed through an export after the upgrade. | `RepeatedImportTest.exportDetectsOrdersInBookOfFormatVersionOne` |
| [N47](bug-new-reset-skips-order-closed-elsewhere.md) | fixed | A reset lost the fill of an order that no report had closed. | `GatewayResetTest.detectsDiscardedFillOfOrderThatOperatorClosed` |
| [N48](bug-new-lagging-report-books-again.md) | fixed | Reports that lagged the trade processor booked an execution twice. | `ReportProcessorTest.laggingReportsDoNotBookTradeOfTheirOrderAgain` |
| [N49](bug-new-correction-keeps-wrong-mark.md) | fixed | A price correction left its trade's wrong price as the mark. | `ReportProcessorTest.correctionReplacesMarkThatTradeProcessorHasSet` |
| [N50](bug-new-order-overtakes-reset-check.md) | fixed | An order during the Logon overtook the check after a reset. | `GatewayResetTest.orderDuringLogonWaitsForCheckAfterReset`, `orderThatIsReservedBeforeLogonWaitsForCheckAfterReset` |
| [N51](bug-new-stored-sell-without-mark.md) | fixed | A stored sell was sent after its mark had expired. | `GatewayGapTest.releasesStoredSellWithoutValidMark` |
| [N52](bug-new-second-init-without-coordinator.md) | fixed | A first cluster without a coordinator never ended that of a second `init`. | `SplitBrainTest.clusterOfSecondInitEndsEvenIfTheFirstHasNoCoordinator` |
| [N53](bug-new-uniform-loss-moves-roles.md) | fixed | Equal packet loss on all links took roles from hosts in turn. | `DegradedHostTest.equalLossOnAllLinksLeavesClusterThatSurvivesCrash` |
| [N54](bug-new-missed-call-announcement.md) | fixed | An owner that missed an announcement ran a call that had ended a member. | `LongCallTest.rejectsIdenticalCallOnOwnersThatMissedAnnouncementsAtTheirJoin` |
| [N55](bug-new-timeout-ends-final-save.md) | fixed | `leave_timeout` ended the save of the only copy. | `SlowFinalSaveTest` |
| [N56](bug-new-ring-order-flaps.md) | fixed | A partition never got its backup, because each move reordered the hosts. | `MemberPlanningTest.ringOfHostsDoesNotDependOnWhichOwnerHoldsMoreReplicas` |
| [N57](bug-new-moved-directory-counts-as-copy.md) | fixed | Under overload, a moved directory counted as a copy. | `MemberPlanningTest.movedDirectoryInOverloadedClusterIsCopyOnlyIfItsOriginalIsHeard` |
| [N58](bug-new-single-lossy-link.md) | fixed | One link that dropped long packets failed the updates between its hosts. | `DegradedHostTest.longUpdatesBypassSingleLinkWithSmallMtu` |
| [N59](bug-new-book-added-to-flat-file.md) | fixed | Adding a limit to a completed file of flat books erased the day's positions. | `RepeatedImportTest.bookAddedToFileWithoutPositionsKeepsFillAndOtherLimit` |
| [N60](bug-new-limit-correction-after-upgrade.md) | fixed | After the upgrade from `1d28820`, a limit correction undid the day's fills. | `RepeatedImportTest.overwriteThatFormatVersionTwoCompletedKeepsFillWithOtherLimit`, `migratedCompletionOfFormatVersionTwoKeepsFillWithOtherLimit` |
| [N61](bug-new-interrupted-limit-correction.md) | fixed | The limit of an interrupted correction outlived the next one. | `RepeatedImportTest.correctedLimitReplacesLimitOfInterruptedCorrection` |
| [N62](bug-new-correction-after-loss.md) | fixed | After a loss, a limit correction recreated a book without its positions. | `RepeatedImportTest.correctedLimitDoesNotRecreateLostBookWithoutItsPositions` |
| [N63](bug-new-refused-import-claims-books.md) | fixed | A refused import ended a valid one, and a third claim removed a fence. | `RepeatedImportTest.refusedImportDoesNotEndImportOfOtherName` |
| [N64](bug-new-export-without-update-ids.md) | fixed; the rest concerns no release | An export restored `reserved` without the ids of `RESERVE`. It still misses ids from before the upgrade. | `RepeatedImportTest.otherClusterRefusesExportWithoutUpdateIdsOfReservations`; `exportReportsUpdateIdWithoutDigest` |
| [N65](bug-new-scale-after-currency.md) | fixed | A scale after a currency was ignored, and so was a cut before a trailing minus sign. | `PositionReaderTest` |
| [N66](bug-new-unclear-file-errors.md) | fixed | Some refusals of position files did not name their cause. | `ColumnMeaningTest` |
| [N67](bug-new-get-after-reboot.md) | fixed | After a reboot of all hosts, `get` showed marks as valid that refused every sell. | `ClusterCommandsTest.getShowsMarkWhoseAgeIsUnknownToItsPartition` |
| [N68](bug-new-stop-with-rejecting-firewall.md) | fixed [by design](../decisions/restored-directories.md) | As of 0.3: `stop` exited with 0 while a member ran behind a rejecting firewall. It still does if the coordinator cannot hear that member either. | `stopFailsWhileMemberRunsBehindRejectedPort` |
| [N69](bug-new-rollback-across-recovery.md) | fixed | A restart on backups from before a recovery of the voters was not revealed. | `SplitBrainTest.memberRevealsRestoreOfBackupsFromBeforeRecovery` |
| [N70](bug-new-running-member-hides-restore.md) | fixed | A running client or a current voter did not reveal a restore. | `RestoreDetectionTest`; `SplitBrainTest.memberThatRunsAtTheRestoreRevealsIt`, `currentVoterRevealsThatAllReplicasOfPartitionAreOld` |
| [N71](bug-new-serving-member-joins-recovery.md) | fixed | Members that served without a coordinator joined a recovered cluster unnoticed. | `SplitBrainTest.membersThatServeWithoutCoordinatorEndOnceTheyReachRecoveredMajority` |
| [N72](bug-new-lineage-drops-terms.md) | fixed | After 32 coordinators, a member of a lost history joined a restored cluster. | `SplitBrainTest.memberWithNewerStateEndsAfterAnyNumberOfElections` |
| [N73](bug-new-cut-link-blocks-failover.md) | fixed | With the link between two backups cut, a primary's crash stopped its partitions. | `CutLinkTest` |
| [N74](bug-new-two-hop-link-without-detour.md) | fixed | In some two-hop layouts, one cut link had no detour. | `CutLinkTest.everyLinkOfTwoHopLayoutHasDetour` |
| [N75](bug-new-cut-link-between-voters.md) | fixed | With the link between two voters cut, the third one's crash left no coordinator. | `CoordinatorLinkTest` |
| [N76](bug-new-small-mtu-blocks-join.md) | fixed | A member could not join while its link to the coordinator dropped long packets. | `CoordinatorLinkTest` |
| [N77](bug-new-coordinator-with-small-mtu.md) | fixed | A coordinator that could not send a long state stayed in office. | `CoordinatorLinkTest` |
| [N78](bug-new-safe-to-stop-ignores-detour.md) | fixed | `safe-to-stop` approved the host that carried the only detour. | `ClusterSurveyTest.hostThatCarriesTheOnlyDetourIsUnsafeToStop` |
| [N79](bug-new-epochs-restart-reboot-wait.md) | fixed | After a reboot of every host, frequent epochs kept all rows from expiring. | `PartitionTimeTest.expiresRowsAfterRebootAlthoughEpochChangesEveryMinute` |
| [N80](bug-new-stop-during-reboot-wait.md) | [limit](../decisions/restored-directories.md) | A row written just after a reboot does not age during a stop that follows at once. | `PartitionTimeTest.rowWrittenDuringSampleWaitAgesDuringFollowingStop` |
| [N81](bug-new-full-log-lost-with-ring.md) | partly fixed | A kill during the upgrade of a full disk lost the replicas with a private `/dev/shm`. Losing the ring while it is written back still does, and is detected. | `CompactionTest.ringThatIsLostWhileItIsLoadedLeavesFullLogValid` |
| [N82](bug-new-long-updates-exhaust-heap.md) | fixed | A bulk load of long rows exhausted the heap before back pressure began. | `BulkLoadTest` |
| [N83](bug-new-secret-with-newline.md) | fixed | `setClusterSecret` kept a newline that the commands strip. | `GridConfigTest.stripsNewlineOfSecretAsCommandsDo` |
| [N84](bug-new-report-after-trade-processor.md) | fixed | A report booked or busted an execution again that the trade processor had booked. | `MixedProcessorsTest` |
| [N85](bug-new-stored-report-without-trade-row.md) | fixed [by design](../decisions/sources-and-statements.md) | As of 0.3: After the upgrade, the trade processor booked a reported execution again. It still does if the call names no order. | `ReportProcessorTest.tradeAndBustProcessorsRefuseGatewayIds` |
| [N86](bug-new-filled-order-leaves-book-without-orders.md) | fixed | `RESERVE` ignored the exposure of orders that were never open. | `ReportProcessorTest.amountCountsExposureOfOrderThatWasNeverOpen` |
| [N87](bug-new-stored-order-checked-on-one-side.md) | fixed | A stored order was checked on its own side only. | `MarkEffectTest.checksStoredSellThatRaisesMarkOnBuySide` |
| [N88](bug-new-restart-forgets-order-closed-elsewhere.md) | fixed | A restart forgot an order that another process had closed. | `GatewayResetTest.detectsLostFillOfOrderThatWasClosedWhileGatewayWasStopped` |
| [N89](bug-new-resent-status-ends-check.md) | fixed | A resent status reply with a lower total ended the check after a reset. | `GatewayResetTest.resentStatusReplyWithLowerTotalDoesNotEndCheck` |
| [N90](bug-new-status-request-id-collision.md) | fixed | Two orders with one id got one status request. | `GatewayResetTest.checksEachOfTwoClosedOrdersWithEqualId` |
| [N91](bug-new-reset-discards-price-correction.md) | fixed | A reset discarded a price correction unnoticed. Without `AvgPx` in the status, it is bug 146. | `GatewayResetTest.detectsPriceCorrectionThatResetDiscards` |
| [N92](bug-new-gap-fill-replaces-legs.md) | fixed | A gap fill replaced a spread's legs, and the book traded on. | `GatewayIdentityTest.refusesOrdersWhileLegsThatGapFillReplacedAreMissing` |
| [N93](bug-new-gap-without-resend-request.md) | fixed | With `EnableNextExpectedMsgSeqNum`, a gap before the Logon suspended no book. | `GatewaySuspensionTest.gapBeforeLogonSuspendsBookWithoutResendRequest` |
| [N94](bug-new-retry-forgets-uncertain-report.md) | fixed | The repetition of a report forgot that it was uncertain. | `GatewayIdentityTest.checksLateCorrectionWhoseResultWasLost` |
| [N95](bug-new-drop-copy-ids-on-next-day.md) | fixed | A drop copy of the next day was dropped as the copy of an earlier execution. | `GatewayIdentityTest.haltsForSecondDropCopyThatMatchesOneExecution` |
| [N96](bug-new-copy-on-same-session.md) | fixed | A drop copy on the session of its original was booked again. | `GatewayIdentityTest.booksCopyOnSessionOfItsOriginalOnce` |
| [N97](bug-new-foreign-spread-not-reserved.md) | fixed [by design](../decisions/venue-contract.md) | As of 0.3: A working foreign spread was neither reserved nor halted its book. Remains: legs under another order's `ClOrdID`, and a lost bust of closed legs. | `GatewaySpreadTest.reservesSpreadThatOnlyLegFillsReport` |
| [N98](bug-new-lost-heartbeat-suspends-books.md) | fixed [by design](../decisions/venue-contract.md) | As of 0.3: A lost heartbeat suspended all books until every closed order was checked. Each still waits for its own orders, and those of smaller books. | `GatewayStatementTest.lostHeartbeatCostsTwoRequestsForAnyNumberOfOrders` |
| [N99](bug-new-accept-loss-after-crash.md) | fixed | After a crash of all members, `accept-loss` needed a second confirmation. | `AcceptLossCommandTest.oneConfirmationSufficesAfterCrashOfAllMembersWithOneAbsent` |
| [N100](bug-new-gateway-start-fails-on-unavailable-read.md) | fixed | An unavailable read ended the gateway at its start. | `GatewayGapTest.startRepeatsUnavailableRead` |
| [N101](bug-new-foreign-cancel-releases-other-order.md) | fixed [by design](../decisions/venue-contract.md) | As of 0.3: A cancellation or replacement released another order with its `OrigClOrdID`. Remains: an unseen order with the same terms. | `GatewayIdentityTest.changeOfForeignOrderWithOwnClientIdReleasesNothing` |
| [N102](bug-new-pending-new-overwrites-own-order.md) | fixed | A foreign Pending New or rejection took an own order's reservation. | `GatewayIdentityTest.unacceptedForeignOrderWithOwnClientIdReleasesNothing` |
| [N103](bug-new-foreign-order-after-own-rejection.md) | fixed | A foreign order with a rejected order's `ClOrdID` went to the wrong book. | `GatewayIdentityTest.booksForeignOrderWithClientIdOfRejectedOneInItsAccount` |
| [N104](bug-new-late-fill-closes-working-order.md) | fixed | A late last fill released an order that had been increased. | `GatewayIdentityTest.lateLastFillLeavesIncreasedOrderReserved` |
| [N105](bug-new-foreign-spread-legs-lost.md) | fixed [by design](../decisions/venue-contract.md) | As of 0.3: A foreign spread was released before its legs, whose loss went unnoticed. Remains: surplus legs hide lost ones, and a lost bust of one leg. | `GatewayResetTest.booksLostReportsOfOpenClosedAndUnknownOrders` |
| [N106](bug-new-drop-copy-applies-twice.md) | fixed [by design](../decisions/venue-contract.md) | As of 0.3: With a drop copy session, a trade or bust applied twice. Remains: a call with another price. | `GatewayDropCopyTest.tradeProcessorRefusesGatewaysExecutionAtAnyPriceOrDay` |
| [N107](bug-new-daily-ids-release-working-order.md) | fixed | A foreign order with the ids of an earlier day's replaced or busted order was not reserved. | `GatewayIdentityTest.reservesForeignOrderWithIdsOfOneThatWasReplacedOnPreviousDay` |
| [N108](bug-new-status-request-without-order-id.md) | fixed [by design](../decisions/venue-contract.md) | As of 0.3: A newer order's status ended the check of an older one, so a lost bust went unnoticed. Remains: a venue that ignores the request's `OrderID`. | `GatewayResetTest.booksLostReportsOfOpenClosedAndUnknownOrders` |
| [N109](bug-new-check-restarts-at-each-logon.md) | fixed | The check of closed orders began again at each logon. | `GatewayResetTest.checkOfClosedOrdersContinuesAfterEachLogon` |
| [N110](bug-new-recovery-adopts-discarded-history.md) | fixed | `accept-loss` continued a history that a restore had discarded. | `RestoreDetectionTest.recoveryOfVotersKeepsOutMemberOfDiscardedHistory` |
| [N111](bug-new-uncommitted-voter-hides-restore.md) | fixed | A voter that had crashed just after a commit did not reveal a restore. | `RestoreDetectionTest.voterWhoseLastStateIsNotMarkedAsCommittedRevealsRestore` |
| [N112](bug-new-running-member-hides-restore.md) | fixed | Restored owners without a vote adopted a client's later state, and the cluster did not open. | `RestoreDetectionTest.restoredOwnerWithoutVoteIsNotRefusedAsNewer` |
| [N113](bug-new-stored-order-below-mark.md) | fixed | An order of `1d28820` below the mark let its book pass the limit. | `OrderMigrationTest.orderOfVersion2MayHaveAnyPriceBelowItsReservedOne` |
| [N114](bug-new-flat-file-after-upgrade.md) | fixed | After the upgrade from `4c25034`, adding a book to a file without positions erased the day's fills. | `RepeatedImportTest.bookAddedToFlatFileOfEarlierReleaseKeepsFill` |
| [N115](bug-new-scale-punctuation.md) | fixed | A title's scale was ignored if its punctuation or word order differed. | `PositionReaderTest.refusesScaleWithAnyPunctuation`, `refusesScaleBesideHeader` |
| [N116](bug-new-stalled-disk-never-resumes.md) | fixed | After a disk stall, a member never got a role again. No release has this bug. | `StorageFaultCasesTest.memberWhoseRingFilledDuringStallRegainsItsRoles` |
| [N117](bug-new-paused-member-never-returns.md) | fixed | After a pause of 1 s, a member could stay without replicas. | `StorageFaultCasesTest.entriesFetchedWithoutAssignmentBlockNoCheckpoint` |
| [N118](bug-new-slow-disk-backup-never-returns.md) | fixed | A backup with slow syncs never returned under load. | `DegradedHostTest.backupWithSlowSyncsReturnsUnderLoadAndLetsAnotherMemberLeave` |
| [N119](bug-new-stalled-disk-of-two-members.md) | fixed | Two members on one stalled disk kept their replicas for 5 s. | `DegradedHostTest.rolesLeaveFullDiskThatTwoOwnersOfOneHostShare` |
| [N120](bug-new-copy-without-frames.md) | fixed | A member that received no frames reported no problem. | `CutLinkTest.copyThatReceivesNoFramesIsReported` |
| [N121](bug-new-delayed-sample-extends-retention.md) | fixed | One delayed clock sample extended a retention. | `PartitionTimeTest.delayedSampleDoesNotShortenElapsedTimeThatAnotherHostProves` |
| [N122](bug-new-dead-hosts-fill-send-buffer.md) | fixed | Packets to two dead hosts filled a small send buffer. | `UdpEndpointTest` |
| [N123](bug-new-restart-awaits-small-mtu.md) | fixed | With three hosts, a voter's restart waited while another voter's link dropped long packets. | `DegradedHostTest.votersRestartWhileThirdVoterDropsLongPackets`; `votersRestartBesideSmallMtuWithStateAbove64KiB` |
| [N124](bug-new-upgrade-reset-skips-closed-orders.md) | fixed [by design](../decisions/venue-contract.md) | As of 0.3: A reset did not check the orders that an old gateway had closed. Remains: those of `f4c13b4`. | `GatewayResetTest.booksLostReportsOfOpenClosedAndUnknownOrders` |
| [N125](bug-new-upgrade-replaced-order-reserved-twice.md) | fixed [by design](../decisions/sources-and-statements.md) | As of 0.3: An order that was replaced before the upgrade was reserved twice. Remains: no message log, or a later report that `1d28820` booked. | `BookUpgradeTest.reservesOrderThatIsStoredUnderTwoIdsOnce` |
| [N126](bug-new-logout-lock-order.md) | fixed | A Logout for fallen sequence numbers could deadlock the gateway. | `SequenceGuardTest` |
| [N127](bug-new-departed-member-admitted-again.md) | fixed | A delayed heartbeat admitted a member that had left. | `MemberPlanningTest.removedMemberIsAdmittedAgainOnlyByLaterHeartbeat` |
| [N128](bug-new-refused-start-hides-old-copies.md) | fixed | A refused start, an election or an overloaded coordinator made old copies look current. | `RestoreDetectionTest.refusedStartDoesNotChangeWhetherDirectoriesAreOld`, `currentVoterRevealsOldReplicasAfterRecentElection`, `currentVoterRevealsOldReplicasAfterSlowCoordinator` |
| [N129](bug-new-undo-of-partial-restore.md) | fixed | After a restore was undone, `accept-loss` could keep the rows of the old copies. | `RestoreDetectionTest.undoneRestoreThatVoterRevealedKeepsUpdates`, `undoneRestoreKeepsUpdatesAfterFailoverOnOldCopies` |
| [N130](bug-new-waiting-member-names-wrong-voter.md) | fixed | A waiting member named a former voter as absent. | `RestoreDetectionTest.waitingMemberWithOutdatedStateNamesOnlyCurrentVoters` |
| [N131](bug-new-slow-joiner-endless-handoff.md) | fixed | A joiner with slow syncs caused endless handoffs. No release has this bug. | `SlowJoinerTest` |
| [N132](bug-new-hidden-opposite-effect.md) | fixed | Other orders hid an order's effect on the mark, and its fill passed the limit. | `MarkEffectTest.checksSellWhoseEffectEqualSellHides`, `checksSellWhoseEffectValueOfBuysHides` |
| [N133](bug-new-tick-ends-after-grant.md) | fixed [by design](../decisions/trades-never-set-marks.md) | As of 0.3: A fill passes the limit if the tick has ended since the grant. Two fixes were worse, and were undone. | `MarkEffectTest.fillStaysWithinLimitIfTickExpiresAfterGrant` |
| [N134](bug-new-close-ends-during-slow-election.md) | fixed | A closing coordinator exited with its roles if its successor's election took over 1 s. | `DepartureTest` |
| [N135](bug-new-leave-before-vote-moves.md) | fixed | A member on a voter's moved directory could leave before that vote had moved. | `DepartureTest.movedVoterLeavesOnlyAfterItsPredecessorsVoteHasMoved` |
| [N136](bug-new-unavailable-partition-hides-restore.md) | fixed [by design](../decisions/restored-directories.md) | As of 0.3: An unavailable partition hid the restore of others. Remains: the coordinator changes before the copies start. | `RestoreDetectionTest.restoredReplicasServeNothingAfterVoterRestartDuringAnotherOutage` |
| [N137](bug-new-degraded-host-never-regains-vote.md) | fixed | One of three hosts with a degraded link never regained its vote, so one crash stopped the cluster. | `DegradedHostTest.degradedHostOfThreeRegainsItsVoteAfterPause`, `degradedHostOfThreeRegainsItsVoteAfterRestart` |
| [N138](bug-new-moved-directory-has-two-votes.md) | fixed | A directory that had moved to another host held two votes. | `VoterPlacementTest.directoryThatMovesToAnotherHostDoesNotHoldTwoVotes` |
| [N139](bug-new-backup-pause-during-reload.md) | fixed | A short pause of the last backup stopped a large partition for 9 s. | `SecondCrashTest.updatesResumeSoonAfterPauseOfLastBackupWhileNewBackupLoads` |
| [N140](bug-new-orders-before-limit.md) | fixed [by design](../decisions/sources-and-statements.md) | As of 0.3: A book that got its limit late ignored its earlier orders. Remains: orders that an earlier release received, and a needless halt after `CLOSE_ORDER`. | `LateLimitTest.reservesWorkingOrderThatEarlierReleaseStoredAsClosed` |
| [N141](bug-new-fill-reports-raised-price.md) | fixed [by design](../decisions/trades-never-set-marks.md) | As of 0.3: A new order price that a fill reported first was not reserved. [The gateway now asks for it](bug-new-fill-reports-new-price.md). Remains: a fill without `Price`, and other callers. | `MarkEffectTest.reservationCoversFillsAtUnreportedHigherPrice` |
| [N142](bug-new-grouped-scale.md) | fixed [by design](../decisions/import-cutoff.md) | As of 0.3: An import ignored the scale "in CHF 1'000". Some other spellings still pass. | `PositionReaderTest.refusesPowerOfThousandInAnySpelling` |
| [N143](bug-new-repeated-load-reported-as-fill.md) | fixed | After a network cut, an import reported fills that did not exist. | `RepeatedImportTest.loadWithUnknownOutcomeIsNotReportedAsFill` |
| [N144](bug-new-get-headroom-overflow.md) | fixed | `get` showed a negative headroom for the largest limit. | `ClusterCommandsTest.getShowsHeadroomAboveLargestAmount` |
| [N145](bug-new-adoption-over-lossy-link.md) | fixed | A failover fetched uncommitted entries over the lossy link that had caused it. | `DegradedHostTest.failoverDoesNotAwaitUncommittedEntriesBehindLossyLink` |
| [N146](bug-new-restart-awaits-narrow-link.md) | partly fixed | With three hosts, a voter's restart stopped updates for up to 16 s if another voter's link had 1 Mbit/s. Remains: such a link with a long queue. | `DegradedHostTest.voterRestartsQuicklyBesideLinkOfOneMegabit` |
| [N147](bug-new-status-of-replaced-id-releases-order.md) | fixed [by design](../decisions/venue-contract.md) | As of 0.3: The status of a replaced `ClOrdID` halted the book or released a working order. Remains: a restatement that overtakes a status reply. | `GatewayIdentityTest.statusThatRestatementHasOvertakenReleasesNothing` |
| [N148](bug-new-renewed-foreign-order-splits.md) | fixed [by design](../decisions/venue-contract.md) | As of 0.3: A replaced foreign order that resumed after done for day became two. Remains: a new `OrderID` at each renewal. | `GatewayIdentityTest.renewalsWithNewOrderIdsKeepOneOrder` |
| [N149](bug-new-changed-order-not-reserved.md) | fixed [by design](../decisions/venue-contract.md) | As of 0.3: A replacement with another `Account`, or reported as a new order, was not reserved. The original now stays reserved if the venue never ends it. | `GatewayIdentityTest.replacedOrderStaysOneOrder` |
| [N150](bug-new-first-fill-lowers-reserved-price.md) | fixed | A first fill without `Price` on a later day replaced a foreign order's price. | `GatewayIdentityTest.firstFillOnLaterDayKeepsLimitPrice` |
| [N151](bug-new-restart-forgets-order-state.md) | fixed [by design](../decisions/venue-contract.md) | As of 0.3: After a restart, a renewal split an order and a resent fill was booked twice. Remains: a halt after an accepted order's rejection. | `GatewayStatementTest.confirmationOfRejectionAfterRestartHaltsNothing` |
| [N152](bug-new-equal-keys-miss-status-check.md) | fixed | An open order missed the status check if another book had one with its key, so a lost fill went unnoticed. | `GatewayIdentityTest.detectsLostFillOfOpenOrdersWithEqualKeysInTwoBooks` |
| [N153](bug-new-upgrade-leaves-orders-unreserved.md) | fixed | Foreign, renewed and reopened orders of `f4c13b4` stayed unreserved. The fix needs the message log, which the upgrade steps keep. | `WorkingOrderMigrationTest.reservesWorkingForeignOrder` |
| [N154](bug-new-moderate-loss-keeps-roles.md) | fixed | A host that lost 20% of its jumbo frames kept its roles, so a burst stalled updates for up to 10 s. | `DegradedHostTest.rolesLeaveHostThatLosesOneInFiveJumboFrames` |

The other K numbers that were examined have no fix. Their own files, and [this table](bug-k-without-fix.md), say why.
