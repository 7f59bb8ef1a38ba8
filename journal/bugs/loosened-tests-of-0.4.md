# The tests that release 0.4 had loosened

O134 to O154 are tests that were loosened or had failed now and then. An independent, model-run review decided on each; the reviewer wrote none of them.
It found no lost update and no wrong answer, and two open outages, [600](bug-600-long-heartbeats-exceed-mtu.md) and [601](bug-601-slow-host-exceeds-bound.md).
"Run" means a run at `2cc31ef7` or a few commits later. The other verdicts come from reading.

| Id | What the test had lost | Verdict |
| --- | --- | --- |
| O134 | Expected failures became tests of guards. | **Cannot be restored:** [no member has the information](bug-o-core-without-fix.md). Volume snapshots are tested, though: `RestoreDetectionTest` and `SplitBrainTest` restore them, and assert both the detected case and the undetected one. |
| O135 | The black-box check releases a dead holder's unused allowances a second time. | **As strict, with other tests.** `AllowanceProcessorsTest.releaseOfSilentAllowanceEndsItsRise` requires that one release frees an unused allowance, and `OrderRulePropertyTest` releases each once. The second listing stays, because a request can be in flight at the kill. |
| O136 | Seeds of `--faults SLOW_HOST` exceed 500 ms. | **Traced, and open** as 601. Run: 7 of 700 seeds, at 502 to 572 ms. Without a required backup the bound cannot hold, since only the slow primary has the log. |
| O137 | Recovery is not required beyond the fault model, and 200 seeds missed a defect. | **Cannot be restored.** Those seeds still check every answer, and the recovery after `accept-loss`. No fixed count of seeds finds everything. The [defect of seed 252](bug-batch-hides-failed-write.md), a replaced exception, still has no test of its own. |
| O138 | A counter of the random seeds; `CopyCheck` skips a host; no seed refuses a low priority. | **As strict.** `ERASED_HOSTS` requires that counter in all 8 seeds, and `OverloadFaultsTest` has the refusals. The skip lasts only while an agent is interrupted within a step, when a row may be locked; the check repeats every 100 ms, and must have compared rows. |
| O139 | `GridMetricsTest` sleeps between batches. | **As strict.** The sleep paces the load, and no assertion depends on its length. |
| O140 | Rows may be freed after 55 ms instead of 20; the reader's copy is private. | The 50 ms of a backup are the design, and the primary must still accept an insert after 20 ms. The shared copy had no case, and is **restored:** `RowMemoryTest.writerWithoutReplicasPassesSharedCopyToSiblingInsteadOfFailing`. |
| O141 | `WakeUpTest` got `release_delay=25ms`. | The 20 processes pass with the original limit. The idle case is **restored** for the default, adaptive delay: 1,800 cycles against a bound of 2,400. With the fixture's 3 ms it has 5,301, as the manual says of a delay of at most a tick. |
| O142 | `CatchUpTest` allows 23 steps instead of 22. | **Cannot be restored** without removing the window's slow start. [The earlier reading](../decisions/release-check.md#second-readings) stands: the bound now holds for every snapshot. |
| O143 | A renewed overload is refused later. | **As strict** for the present rule: with a manual clock, a refusal is required after 1,010 ms, or 510 ms after a recent overload, and forbidden within 990 ms or for stalls. The old test required the defect. |
| O144 | `HostCopyTest` pauses for 20 s; `UpdateCasesTest` waits for the sibling. | **Both restored.** The first passes without the pause in 5 seeds. Only from the fifth stall on does its outage grow, from 28 to 47 ms. The second killed only in the last 40 ms of a move, and so missed the handoff to a backup, 210 ms earlier. Two new cases kill at each millisecond of that. |
| O145 | `LedgerFaultTest` interleaves at most 12 events with statements. | **Not restored.** Run: without the limit, 18 of 18 seeds pass. An unknown amendment must still void a statement, so a venue that sends one during each would never resume, and the test could then time out by chance. Ticks before an upgrade's first logon were not run again. |
| O146 | Books of `f4c13b4` may refuse after a missed fill. | **Cannot be restored:** their rows have no write time, so nothing tells a missed fill from an imported one. Each granting book is compared with the ledger, and all must resume after an import. |
| O147 | 8 seeds instead of 18. | **Accepted.** The 18 cases [are restored](second-reading-of-gateway-tests.md), and each seed has all faults. Run: seeds 8 to 17 of `LedgerFaultTest` pass too, in another 122 s. |
| O148 | The order scenario has ten prices. | **Not restored.** It is a benchmark, whose page states the ten prices. `MarkEffectTest.keepsOrdersAtManyPricesApart` checks the amounts of 100 levels. A mark's time still grows with the levels, and no scenario shows that. |
| O149 | 840 and 848 `duplicated`; a fix without a test. | **Traced as far as possible, and tested.** See below. |
| O150 | The history checker accepts what is ambiguous. | **Cannot be restored:** a history with an unknown outcome has several valid explanations. `RandomHistoryTest` injects its defects only into histories without failures, so the rate of detection among unknown outcomes is unmeasured. The simulation's oracle knows the true outcomes and times. |
| O151 | `GatewayNamesTest` has an instrument for each case. | **As strict.** Only the names changed. |
| O152 | `DegradedHostTest` depended on timing with `SMALL_MTU`. | **Traced, and fixed** as 600. The checkpoint's pacing was not the cause. The tests of N146 and of the cut link were not examined. |
| O153 | The seeds no longer detect a missing wait for copies. | **Stricter.** Run: with that wait set to 0, both cases of `sumWaitsForCopyThatLagsByMaxStaleness` fail. |
| O154 | Cases are skipped without root, namespaces, seccomp, IPv6 or cores. | **Cannot be restored:** tests may not require these. Each assumption probes only the machine, so no defect of the product can cause a skip. |

## O149

The run with 848 is explained by its examples: [a book was listed during its load](bug-runner-lists-book-during-load.md), and its positions began at counter 2.
The run with 840 can never be proven, since its history is gone. Its count fits that cause, which gives at most one book's 998 positions, and no `lost`.
The other candidate, [expired execution ids](bug-runner-expires-fills-of-orders.md), gave 91 `lost` beside 611 `duplicated` when simulated at that size. Both causes were in the runner.

The fix of the false `capacity_leaked` was said to need a timeout of 30 s. It needs only a journal that is not closed:
`OrderLoadTest.auditReconcilesOwnGatewayIfItHasNotClosed` takes 3 s, and fails without the fix.
