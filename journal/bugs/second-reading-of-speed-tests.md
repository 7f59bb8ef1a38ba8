# Second reading of the tests that changed with the speed work

An independent, model-run review of the changes to existing tests from `5e5380fb` to `8e0b9aa7`. The reviewer wrote none of them.

It found no change that hides lost data, a wrong position or an order past a limit. Four tests check less than they could; their verdicts are bold, and none is corrected here.
A verdict that says "Run" has one run of the stated variant at `8e0b9aa7`. The others come from reading.

| Test | Change | Verdict |
| --- | --- | --- |
| `GatewayPipelineTest.otherProcessesRefuseWhileGatewayIsBehindItsReports`, bug O25 | No longer expected to fail. Waits for the first refusal, where it required one after 100 ms. | **No test bounds the documented 250 ms.** Run: the first refusal came after 322 ms, and the `otherProcessesRefuse*` tests also pass with `MAX_LAG_NS` at 5 s. `LagMonitor` needs a test with a manual clock. The remaining expected failure is not the old test: it also holds the notice, and checks at once. |
| `SlowHostTest.stallsMoveNothingWhileAllHostsAreSaturated` | Cycles of 13 ms instead of 4 ms. | Follows the new definition of saturation, but **lost the case of 4 ms**. Run: with it, a single stalling host gets a verdict that moves its primaries; five get none. Both cases are tests now. |
| `SaturationTest` | Waits 4 s more for the relay's return. | Loosened without need: the old test passes in a run, and is restored. |
| `NoisyClusterTest`, new in this range | At most 4 changes in 128 s became a condition for each change, with another model of stalls. | **Lost the bound on the number of changes.** Equal shortage is tested more strictly. It now allows 30 changes, and has 27. |
| `ReroutingTest.pauseOfEitherRelayCausesNeitherLossNorGap` | Allows 120 deliveries of 80 messages, and no gap. | Justified: a new route resends, and `Transport` has always allowed duplicates. Run: 102 and 103 deliveries. |
| `ImportCutoffTest.cutoffBeforeExpiredExecutionsAddsThemOrHaltsBook` | 18 trades 1 ms apart, instead of 8. | Justified. Run: the old input halts nothing, and gives the exact quantity, 145. |
| The fault `SLOW_AGENT` | 25 ms for 3 s, instead of 10 ms for 1.5 s. | Justified. Run: the old fault breaks no promise in 8 seeds, but saturates in only 4. |
| The fault `starveHost` | Is new, so the fixed seeds draw other faults. | Accepted. Run: the 200 seeds also pass without it. |
| `SaturationMeterTest`; the deleted `StallMeterTest`; the stall assertions of `ReroutingTest` | Lateness counts beyond half of the release delay, and the transport measures no stalls. | Follows the design. `SaturationMeterTest` and `SlowHostTest` assert the stalls. |
| `PrimaryPolicyTest`, `FailoverTest` | A single light owner now relieves the others. A paused primary's roles return after 5 to 8 s. | Follow the placement rule. Both have bounds on both sides, and the failover's 100 ms is unchanged. |
| `TickPolicyTest`, `WideClusterTest` | Longer ticks; 25 hosts for the same tick; the delay's bound excludes two rounds. | As strict. The product adds exactly that margin. |
| `executionIdsOfOneTradingDayFitTheRowMemory` | Moved, with 8,000 fills instead of 2,000, and also random ids. | Same bound. Trades remain an expected failure. |
| `ExecutionRetentionTest` | Deleted with its class. | Justified: every run has the default retention, which is longer. |
| `AllocationTest`, `InMemoryBook` | Rows of execution ids are reused. Rows expire at 1.0002 times their retention. | Same bound, and the expiry that `store.md` states. |
| `BackupCommandTest`, `BookUpgradeTest`, `LateLimitTest`, `RiskModelTest`, `CutoffAndStatementTest`, the scenario runner | Call `RESERVE_FROM_COUNTER`. | Required by O32, with the same expected values. `RESERVE` now refuses more. |
| Bug 203, `ExactFirm` | The expected failure requires the desk's limit to hold, instead of a halt. The model checks both sides. | Stricter. The bug is still open. |
| Bug 255 | The expected failure covers only an upgraded cluster. | Justified. `reservesWorkingOrderThatEarlierReleaseStoredAsClosed` is unchanged. |
| `BookUpgradeTest`, `FirmControlsTest`, `StatementCheckTest`, `TradeTimesTest`, `ImportedSubtotalTest`, `GatewayTradeCaptureTest`, `OpenOutagesTest` | Expected failures pass, or name what remains. Two setups follow the upgrade. | Follow the fixes. |
| `GatewayKillTest`, `storesNoSequenceNumberOfUnsavedDropCopy` | Wait for the halt, and for the saved drop copy instead of a grace period. | Follow from 333. |
| `keepsSessionAndCancelsWhileReportWaitsForGrid`, `TradingFixture` | The test renews the leases. The fixture repeats a refused mark, and no longer takes a failed read for 0. | The test no longer depends on the lease's 20 s. The fixture is stricter. |
