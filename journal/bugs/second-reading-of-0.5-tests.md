# Second reading of the tests that changed for 0.5

An independent, model-run review of each change to a test of release 0.4 (`d56f4e6f`), up to `3d9d9ca6`. The reviewer wrote none of them.

It found one loosened test that hid a wrong answer, three lost cases, and one clause that asked more of the venue. All are corrected.
No fault test has a looser limit or other timing. One seed was replaced by a scripted case.

The verdicts come from reading, and the corrections were read but not run. Only the seed, its replacement, and the two gateway tests that have a duration below were run, once each at `1d792b08`.

## Changed assertions and inputs

| Test | Change | Verdict |
| --- | --- | --- |
| `LateLimitTest.reservesWorkingOrderThatEarlierReleaseStoredAsClosed` | Got an exposure row, to pass with the fix of 255 (`de82ad9d`). | **Loosened.** Without that row, the book granted its whole limit until its first statement. `21f510f5` restores the test and the scan; 255 is open again. |
| `GatewayKillTest.haltsAfterKillThatPrecededHalt` | Waits for the halt, and not for both books to resume (322). It took 9.9 s. | **Lost** the other book's resumption. `86254011` restores it, and asserts that the halted book stays suspended. |
| `GatewaySuspensionTest.logoutAtEndTimeSuspendsNothing` | Pads `MsgSeqNum` (276). | **Lost** the unpadded case. `86254011` runs both. |
| `AllowanceProcessorsTest.releaseNeedsStatementOfHoldersSource` | Released through the new overload. | **Lost** the success of the overload that the gateway calls. `48592b27` runs both. |
| `SeededSimulationTest.recoversAfterMovedReplicaLeavesWhilePrimaryRestarts` | Seed 170428, which was expected to fail, became a scripted case in `DirectoryCasesTest`. | As strict. The seed now passes although the bug is open. The script fails at its last assertion, with the same absent replica. |
| `StatementTest.bookThatIsCreatedAfterLossNeedsNoConfirmation` | Removed. | Required: its first half asserted O20. `FirmControlsTest.confirmationForNewBooksCoversOnlyItsOwnLoss` has its second half. |
| `LateLimitTest.amountIgnoresExposureWithoutOrder` | Asserts the opposite, under a new name. | Required by O32. |
| `LateLimitTest.amountIgnoresExposureIfDeletedLimitIsCreatedAgain` | Books a fill instead of a priced trade, under a new name. | Follows from O32, after which only such a book is a plain counter. |
| `LateLimitTest.amountCountsExposureOfEarlierOrder`, `CutoffAndStatementTest.confirmationKeepsHeadroomOfUpgradedBookWithoutOrders`, `BookUpgradeTest.liveTradeDoesNotHideThatEarlierImportMayHaveFlattenedPosition` | The setup deletes a row that the earlier release did not write. | As strict. |
| `ReportProcessorTest.summaryStaysReservedUntilItsLegsAreBooked`, `GatewaySpreadTest.assertAwaitingLegs` | Expect booked legs to be reserved on their opposite sides. | Required by 202. The amounts are still exact. |
| `ControlCommandsTest.revokesAndReleasesAllowanceOfCrashedProcess` | Passes a working order. | Required by O37, and stricter: it asserts the refusal without one. |
| `TryReserveTest.moveToHaltedDeskBindsNextCheck` | Calls `moveBooks`. | Required by 201. |
| `GatewayReportTest.haltsAllBooksOfSessionWhenBookIsUnknown` | Waits for the halts, and not for a resumption. | Follows from 322. The halts and the quantity are still checked. |
| `PositionReaderTest` | `007` is no spelling of 7. | Required by 231. Four refusals are new. |
| `ImportExportTest` | The tick that is kept follows the file. | Required by O42. `ExportStateTest` has the other order. |
| `ReadAccessTest.requiresTheTokenIfItHasOne` | Checks the public address without a secret, and the loopback address with one. | Stricter (O54). |
| `UpgradeTest` | Adds the archives of 0.4, which skip the confirmation. | As strict for earlier releases. A book of 0.4 must trade without one. |
| `RiskModelTest` | Expects 49 processors instead of 43. | As strict. |
| `ArchitectureTest` | Exempts `ClusterValueWriter`. | Accepted: it runs on the application's thread, like `BlockingScanner`. |
| `RequestRepairTest` | An offset follows the longer header. | As strict. |
| `AcceptLossCommandTest`, `RealFileTest`, `ReleaseUpgradeTest` | More steps, assertions or archives. | Stricter. |

## Changed fixtures

| Fixture | Change | Verdict |
| --- | --- | --- |
| `FirmSimulation`, `SimulatedCaller`, `FirmSimulationTest` | Parents' limits are set through the processor. The proxy unwraps exceptions, and refuses to set a cluster value. | Accepted: the update, faults, seeds and checks are the same. The firm's new guard is outside this simulation; `PrefixTest` and `ClusterValueTest` cover it. |
| `VenueModel`, `VenueMessages` | An empty trade reply has `TradeRequestStatus=1`. | Accepted. `GatewayTradeCaptureTest` covers status 0, but the random trading no longer sends it. |
| `BookFixture.setCutoff`, `InMemoryBook`, `AllowanceProcessorsTest.acceptOrder` | Use the epoch, retention and counter that the product uses. | As strict. |
| `GatewayKillTest`, `SuspendingGateway`, `SocketVenue` | Read the output in the background, print no event for a read-only processor, and can pad numbers. | As strict. The kill points are the same. |
| `ReleasedDirectories`, `ReleasedGateway`, `ReleasedCluster` | Support the archives of 0.4. | As strict. No earlier archive was regenerated. |
| The scenario runner's `BlockingCaller` | Detaches its books if the scenario has orders. | Follows from O33. Its rate and the goals are the same. |
| `AuditCommandTest`, `RepeatedImportTest`, `OperatedCluster`, `DescriptorLimitTest`, `Counters`, `ElapsedTimeTest`, `OnlineBackupTest`, `RestoreDetectionTest`, and `createReport` in two tests | Follow a signature, or share a method. | No assertion changed. |

The other changed files only gained tests. `stategrid-acceptance` and `scenarios` are unchanged.

## Guarantees and the venue contract

| Line | Verdict |
| --- | --- |
| `guarantees.md`: an accepted loss; overload | Both promise more. |
| `gateway.md`: an empty trade reply needed `TradeRequestStatus=1` | **Asked more of the venue,** and put bug 216 outside the contract. `86254011` restores the wording of 0.4. |
| Clause 3, and the fields of a `TradeCaptureReport` | Ask less (215). |
| A statement file does not release a pending replacement; a name outside ISO 8859-1 is refused; an unreadable entry keeps its book suspended | Each replaces a wrong answer by a refusal or a reservation (327, 326, 322). |
| A gateway that falls behind leaves 20 s | Release 0.4 stated that limit too. A killed gateway's is now shorter. |

## New tests

These were skimmed. None needs a fixed port, and those without a timeout of their own have the build's 10 minutes.

| Test | Finding | State |
| --- | --- | --- |
| `ExportStateTest.tickThatPrecedesFileDoesNotReplaceItsMark` | A file's modification time lags, so a tick in the first milliseconds of a second could seem to follow the file. | Fixed in the product (`5768386c`). |
| `GatewayTradeCaptureTest.grantsNothingBeforeLateFirstEntry` | Expected to fail, but it could not have passed after a fix. | Fixed (`86254011`). |
| `FullMemoryTest.allowanceRecordsItsLastOrderAndAcceptsNoMore` | Did not assert the record. | Fixed (`21f510f5`). |
| `SustainedOverloadTest.slowCallsKeepTheirThroughputWhileBacklogReachesTimeout` | `bcbdebff` raised its load, and excluded its first 6 s. | Accepted: it had offered no overload. `57203f4c` tests the excluded burst, as expected to fail. |
| `SendWindowTest` | `dd3827c1` removed a new test together with its mechanism, and changed an exact count to a bound. | Accepted. |
| `GatewayPipelineTest.keepsSessionAndCancelsWhileReportWaitsForGrid` | Holds a report for most of its 10.4 s, under a lease of 20 s. | Unchanged. A stall of about 10 s would fail it. |
