# A lost heartbeat suspends the books until every closed order is checked

- **Found by:** independent model-run testing of the clients and the gateway, at `4c25034`.
- **Symptom:** After a disconnection that lost one heartbeat, every process's orders were refused for 35 s, with 2,000 closed orders on busy cores.
- **Cause:** The check of [bug 146](bug-146-report-discarded-in-reset.md) follows each gap fill of a number that has never arrived, and applied each reply as an update.
- **Fix:** A reply that agrees with its closed order is only compared with it. On four cores, the same case went from 14.7 s (one run) to 7.3 s and 7.6 s.
- **Second fix:** The books are checked one after another, smallest first, and each resumes after its own orders. That was not timed.
- **Still open:** The wait grows with the closed orders, and the largest book waits for the whole check. A gap fill does not say what it replaces, so that of a heartbeat equals that of a bust, and only the statuses tell them apart.
- **Rejected:** Trusting a venue that still resends an older report. One that has failed over to a lagging store does so too, and has lost the newest.
- **Also rejected:** Granting orders during the check, or trusting a gap no longer than the heartbeats that were due. A venue omits a heartbeat when it sends a report, so a lost bust gives the same count.
- **Cost:** One more read for a status reply on a closed order.
- **Test:** `GatewayGapTest.checkAfterLostHeartbeatUpdatesNoClosedOrder`, `lostHeartbeatSuspendsBookOnlyUntilItsOwnOrdersAreChecked`; `lostHeartbeatRefusesNoOrderWhileStatusesAreDue` (expected to fail).
