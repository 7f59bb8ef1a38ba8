# Second reading of the tests that changed after the speed work

An independent, model-run review of the changes to existing tests and fixtures from `8e0b9aa7` to `9677098e`. The reviewer wrote none of them.
Its own [restorations](loosened-tests-of-0.4.md) in that range have had no second reader.

It found no change that hides lost data, a wrong position or an order past a limit. The verdicts on three tests that check less, or checked nothing, are bold.
Unless a verdict says "Run", it comes from reading.

| Test | Change | Verdict |
| --- | --- | --- |
| `BookChecker.assertGranting`, in the ledger tests | A refusal without a fault may last 15 s, after a notice of a lag or a change of a replica set. | The notice is required to be new. But the epochs are compared with those at the test's start, so **one failover excuses every later short refusal.** Each grant is still compared with the ledger, and no statement may be needed. Not corrected here. |
| `GatewaySuspensionTest`, two cases | Wait for another process's grant, where they required it at once. | **A short refusal without a cause now passes.** A suspension or a second statement does not. `LagMonitorTest` bounds the causes with a manual clock, so this is accepted. |
| `KnownOrderIssuesTest.allowanceOfDeadHolderIsReleased`, new | An expected failure. | **It compared a list with a map, so no fix could have made it pass.** Corrected. Run: it still fails. |
| `GatewayPipelineTest.otherProcessesRefuseOnlyOnceUnreadMessageFollowsFillOfReservedOrder` | Holds the report for 1.5 s instead of 0.5, and renews the leases itself. | As strict. A repeated renewal has an old lag number, and cannot end a wrong notice. |
| `otherProcessesRefuseBeforeNoticeOfLagArrives` | Waits for a grant before it holds the updates. | Stricter: an earlier refusal can no longer satisfy it. |
| `RowMemoryTest.rejectsGrowthAtLimitOfSmallestOwnerAndAcceptsEverythingElse` | Allowed six rows of excess instead of five; then paces its inserts, and allows one. | The first change only fitted the observations. The second is stricter, and a new case bounds unpaced inserts by the announcement's delay. |
| `SaturationTest`, `SlowHostTest`, `NoisyClusterTest`, `LagMonitorTest` | The wait is gone, the 4 ms are back, the changes have a bound, and the 250 ms have a test. | These answer [the previous reading](second-reading-of-speed-tests.md). The bound of 30 changes is still far above the former 4, for another model of stalls. |
| `ExecutionLogTest`, bug 440 | No longer expected to fail. It compacts the pages before it counts the rows. | Same bound of 40 rows, with up to 20,003 entries. `CutoffAndStatementTest` shows that an import compacts. |
| `FirmControlsTest.joinStopsBookWhosePositionEarlierReleaseOpenedWithoutMark` | No longer expects a grant before the join. | Justified: that grant was bug 590, and a new case requires the refusal. |
| `AllocationTest` | Runs with a completed upgrade. | Same bound. The count of unmarked positions before that is not covered, and is temporary. |
| `StatementTest.statementStartsAtCursorWhileTradesAreRetained` | The retention is the cluster's, not the caller's. | Follows 520, with the same two expected values. |
| `FirmFixture`, `FirmSimulationTest`, `InMemoryCluster`, `SimulatedCaller` | Intercept the sum's `tryRead`, and refuse its forwarded reads. | Follow 592. Run: `sumWaitsForCopyThatLagsByMaxStaleness` still fails without the wait. |
| `InMemoryBook` | Limits an update to 4,096 rows, and has one settable retention for executions. | Stricter. |
| `DataDirectoryTest`, `ArchitectureTest` | Format 6; one more method that returns a time. | Follow the code. The raise is now tested from all four released formats. |
| `BlockedCollapseTest`, bug 259 | No longer expected to fail. The growth may take 20 s instead of 2. | As strict: the collapse stays blocked throughout. A missing collapse now fails the test instead of skipping it. |
| `CgroupLimitsTest` | Expects every limit on the path, instead of the lowest. | Follows 260, and adds cgroup v1. `RowMemoryTest` asserts that the lower of a leaf's and a parent's share applies. |
| `HostCopyTest.hostWithoutSharedMemoryUsesPrivateCopiesUntilItHasSome`; bug 264 | The running members must return to one shared copy, without a new member. The expected failure moved here. | Stricter: 2 s instead of 40. |
| `OpenOutagesTest`, bug 290 | The old case passes, and the expected failure has two private copies. | Stricter: it reads in each of 300 ms, instead of once. |
| `hostReturnsToOneCopyAfterADeletionOfFiles`, `membersOfOneCgroupShareHalfOfItsLimit` | No longer expected to fail. | Unchanged otherwise. |
| The other classes | Only new cases, new arguments or formatting. | No assertion changed. |

## From `9677098e` to `6d6397e1`, and the restorations of `a31b18d8`

A second independent, model-run review, whose reviewer wrote none of these either. It found no change that hides lost data or a wrong answer. The four that check less are bold.

| Test | Change | Verdict |
| --- | --- | --- |
| `BookChecker.assertGranting`, `SourceProbe` and the fixtures that register it | A refusal needs a new notice of a lag, or a failure of the gateway's member since the book's last grant. | Stricter, and answers the first row above. A failure excuses refusals only until 2 s after the member's return. A member without one has a greater uptime, so the check can fail. |
| `HeapExhaustionTest` | Repeats a refused `trySubmit`, collects after it has filled the heap, and counts a future that fails with `OutOfMemoryError` as `UNKNOWN`. | The repetition follows the API, and the failure follows `TrackedFuture`, although the API guide promises an outcome. **A failed future now passes, and widens the sum's upper bound by one.** The test compares the timeout with the time of its `join`, not of the failure. Every `APPLIED` must still be in the sum. |
| `LostFilesTest.stopsSavingWhenFileIsOverwrittenInPlace` | Overwrites the file again if the member has written it meanwhile. | The old test had a race with the manifest's write. Without the detection it still times out. **The segments get the repetition too,** although no write restores them, so one missed detection there would pass. |
| The scenario runner's `Worker` | Joins and leaves once more after a leave that ended as `FAILED`. | Follows the error's instruction, and the history's checks are unchanged. But it applies to every cause of `FAILED`, and only the worker's log records it. **A handover that fails without an outage no longer shows in a scenario's result,** and the second leave's cause is not checked. |
| `SpreadOrderTest` | `legsThatAreBookedAgainCompleteNoLaterSummary` replaces a test and an expected failure. | The old input had no bust, and its legs matched the summary, so it did not show bug 527. The new one has the busts, no delay and two trades. **Surplus legs without a reported bust now complete a later summary at any age,** and no test covers that. |
| `DepartureTest.memberThatLeavesAwaitsNoElectionWithoutQuorum` | Three cases replace it. | The old one required bug 251. All three keep its 1.2 s, and also assert whether the leave has timed out. |
| `MemberLifecycleTest.closingMemberRefusesNewUpdates` | Expects `FAILED` instead of `CLOSED`. | The old value was bug 251. As strict. |
| `OpenRestartIssuesTest`, bug 251 | Moved to `DepartureTest`; no longer expected to fail. | Stricter: 9.9 s instead of 60, and the member must be removed. |
| `OpenRestartIssuesTest`, bug 258 | Moved to `OwnerEligibilityTest`; no longer expected to fail. | Stricter: it reads the status, with and without an upgrade. A second case requires the same prefix for a real loss, so the check can fail. |
| `DirectoryCasesTest.recoversAfterMovedReplicaLeavesWhilePrimaryRestarts` | No longer expected to fail. The leave begins after the member's admission. | Justified: an application has no `Grid` to close before that. Same assertion. That it fails without the fix is its author's result. |
| `OpenOutagesTest`, bug 290 | The passing case is an expected failure again, with one read. | Follows the revert for bug 610, and the README lists 290. The case with two private copies is gone; it has the same cause. |
| `ExportStateTest.repeatedOverwriteAsOfNowKeepsFillThatFollowsItsFirstRun` | Adds a refused run, a rewritten file and `reconcile`. | Stricter. |
| `FailedClusterCommandsTest.namesFailedNonOwnerOnlyWhileItMayStillRun` | `status` must name the client. | Stricter. |
| `CatchUpTest`'s source and sink | Support patches, where the source threw. | As strict: the earlier cases' sinks have no conflicting tail. |
| `KnownOrderIssuesTest.allowanceOfDeadHolderIsReleased` | The first review's correction. | Right: both sides are maps. |
| `RiskModelTest`, `ControlFormatTest`, `ClusterSurveyTest`, `StatementCheckTest`, `TradeTimesTest`, `RealFileTest` | 52 processors; new fields and inputs; an extracted method. | Follow the code, or check more. |
| `HostCopyTest.standbySleepsAndTradesRolesWithAWriterThatStalls` | The 20 s between two pauses are gone. | Stricter. |
| `UpdateCasesTest.crashAtAnyStepOfPartitionMoveLosesNothing` | Also crashes during the first of two handoffs. | Stricter: the four earlier cases remain. |
| `WakeUpTest`, `SlowHostTest.measureMaxLatencyNs` | Also runs with the adaptive delay; takes its load as parameters. | Stricter; the same load for the earlier cases. |

### New real-time tests under a pause of 600 ms

"Run" means once with `.ci/pause-test-jvms --pause-ms 600 600 --interval-ms 300 1000`, on 4 cores. All passed. The other new tests use the simulator, a manual clock or no clock.

| Test | Can the pause fail it? |
| --- | --- |
| `ExportStateTest.exportEndsAfterTradeOfVenueWhoseClockIsAhead` | No; run twice. Its source never renews its lease, so it would fail if its member were marked down before the export. Both members share the JVM, and a paused member suspects nobody. |
| `importOfExportKeepsLaterInvalidationOfMark`, `overwriteWithExportKeepsLaterFxRate`, `allowanceCountsAsOpenOrders` | No; run. |
| The other new cases of `ExportStateTest`, and `ControlCommandsTest.overwriteKeepsFullHaltThatExportHasAsReduceOnly` | No: they depend only on the order of their calls. |
| `FailedClusterCommandsTest.stopSucceedsAfterKillThatMemberOfSameHostConfirms` | No; run. It waits for each member count. |
| `AuditCommandTest.stopsOnceAnotherProcessArchivesToCopyOfItsDirectory` | No; run. The second command runs on the first one's thread. |
| `GatewayPipelineTest.refusesCancellationAfterDisconnectionWhileReportWaitsForGrid` | No; run. It waits for the new connection. |
| `GatewayPipelineTest.logsOnAgainWhileReportWaitsForGrid`, an expected failure | No; run. The report stays held, so it cannot pass by chance. It accepts any exception, also one of its setup. |
| `OrderLoadTest`; `MemberLifecycleTest.closingMemberRefusesNewUpdates` with its new value | No; run. |
| `ManyBooksTest`, `SocketBacklogTest.receiveBufferIsAtLeastTheDefault` | No: their only time limit is a timeout of 60 s or more. |
