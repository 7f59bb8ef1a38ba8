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
