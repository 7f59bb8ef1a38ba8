# Tests failed when their JVM paused

- **State:** Fixed, in the tests, and one cause in the gateway.
- **Found by:** CI, which failed `ContractViolationTest` once with "a book refuses reservations without a fault". Its trace had a gap of 300 ms.
- **Method:** `.ci/pause-test-jvms` stops each test JVM and its child processes for 300 to 600 ms at random times.

## The failure in CI

With a pause every 0.2 to 1 s, 9 of the 33 cases failed with that message. A trace showed a notice of a lag before these refusals, and no member that was down.
A message had arrived just before the pause, and was still unread at the next poll of `LagMonitor`.

That refusal is [the documented behaviour](../decisions/source-liveness.md), and it is needed: the gateway cannot know what an unread message or its socket holds.
Ending the notice at the next poll instead of after 250 ms would only make the failure rarer, and would lose the bound on the number of notices. So the product is unchanged.

The first replacement of that check took a change of any replica set as the evidence of a member's failure. That was wrong in both directions: one failover excused all later refusals of a test,
and a gateway process owns no replica, so a pause of that process alone failed `LedgerFaultTest`. The check now asks the book's primary for that member's uptime.

## Two statements for one logon

`GatewayKillTest` once counted two mass status requests, although its log had one suspension and one statement of each book. `SessionBooks` read the session's progress anew for each book,
so one book could become due a poll before the other. It now reads it once. This cause comes from the log and from reading; no test provokes it.
It may also explain [the failure of `OrderStateMatrixTest`](bug-new-order-state-matrix-failure.md), which has the same assertion.

## Runs

Each run shared four cores with one or two others. The pauses lasted 300 to 600 ms in the first runs, and up to 1,200 ms in some later ones, which also paused single processes.

| Tests | Whole runs | Failures |
| --- | --- | --- |
| The gateway | 4 | `LedgerFaultTest` once, `GatewayKillTest` once |
| The risk model | 3 | None |
| The commands, the scenario runner, the acceptance test | 2 each | None |
| The core, the meters, the distribution | 1 each | None |
| 48 classes of the system tests, chosen for their use of threads, clocks or processes | 3 | `HeapExhaustionTest` once, `LostFilesTest` once |

## Changed tests

| Test | Before | Now | Why it is as strict |
| --- | --- | --- | --- |
| `RandomTrading.runSteps`, in `ContractViolationTest`, `LedgerFaultTest` and `ReleaseUpgradeTest` | Each book grants at once after each step. | `BookChecker.assertGranting` accepts only `UNRECONCILED`, only after a new notice of a lag or a failure of the gateway's member since the book's last grant, and only if it ends within 15 s. | The venue answers nothing during that wait, so a suspension still fails. The book is then compared with the ledger, and the number of statements is still checked. Under the same pauses, all 33 cases pass. |
| `GatewaySuspensionTest.refusesOtherProcessBeforeLogonAndAfterClose`, `logoutAtEndTimeSuspendsNothing` | The first reservation is granted. | They wait for the grant. | The book must not be suspended or halted at any attempt, and there must have been only the first statement. |
| `GatewayPipelineTest.otherProcessesRefuseOnlyOnceUnreadMessageFollowsFillOfReservedOrder` | Waited for a renewal after the held fill, and then 0.5 s. After a pause the gateway skips that renewal, and sends no other. | Waits 1.5 s, and repeats the last renewal itself. | The fill is held at least as long before the grant. A repeated renewal has an old lag number, so it ends no notice. |
| `GatewayPipelineTest.otherProcessesRefuseBeforeNoticeOfLagArrives`, expected to fail | Passed, and so failed the build, if the end of an earlier notice was among the held updates. | First checks that the book grants. | The later assertions are unchanged. |
| `HeapExhaustionTest` | Each of 5,000 calls of `trySubmit` succeeds at once. A pause inside a processor caused back pressure. | Polls and tries again, as the API asks. | The same 10,000 updates must each end with a true outcome. Back pressure is not its subject. |
| `HeapExhaustionTest`, two more causes | On saturated cores, 2 of 32 runs failed. In one, the test's first allocation after it had freed the heap threw. In the other, the heap was still full at a future's timeout, so `TrackedFuture` completed it exceptionally, as designed. | Collects garbage after freeing the heap. Such a future counts as `UNKNOWN`. | Only an `OutOfMemoryError` is accepted, and only once the update timeout has passed. The sum is checked as before. None of 69 runs failed. |
| `LostFilesTest.stopsSavingWhenFileIsOverwrittenInPlace` | Overwrote the file once. By reading, a write of the manifest that has passed its check restores it, and nothing is left to report. | Overwrites it again if the member has rewritten it. | A file that stays overwritten must still be reported, with the same assertions. |
