# 600: a host with a wrong MTU is removed, because its heartbeats are too long

- **State:** Open. Shown in simulation; [one earlier run](bug-new-restart-awaits-small-mtu.md) on real processes with 240 partitions had seen the removal.
- **Found by:** Independent, model-run tracing of O152, a failure of `DegradedHostTest.degradedHostOfThreeRegainsItsVoteAfterPause` on [a rejected branch](../rejected/snapshot-window.md).
- **How it shows:** One of three hosts drops packets above 1,500 bytes. It is removed as silent, and two voters remain. If one of them then crashes, the cluster stays without a coordinator, also after the link's repair. Nothing is lost.
- **Cause:** A heartbeat is one packet with all of its member's reports, up to three for each partition. A long cluster state does not reach the host either, so it keeps reporting
  `PRIMARY_EXPIRED`, `BACKUP_UNREACHABLE` and `LOAD` for roles that it has lost. Its heartbeats then exceed the MTU for good.
- **Why it depended on timing:** The count of reports depends on the last state that arrived. At `75b97e03`, with 120 partitions, a failing seed had 200 reports and a passing one 134.
- **Wrong guess:** That the checkpoint's pacing mattered. It only shifted the seed.

| Commit | Partitions | Seeds in which the test fails |
| --- | --- | --- |
| `75b97e03` | 120 | 2 of 4 |
| `2cc31ef7` | 60, the default | 0 of 4 |
| `2cc31ef7` | 120 | 0 of 50; the traced one has 81 reports |
| `2cc31ef7` | 240 | 4 of 4; the traced one has 401 reports |
| `2cc31ef7` | 480 | 4 of 4 |

17 other cases of that class with a small MTU passed in 30 seeds each.

- **Not tried:** After unanswered heartbeats, sending one without the partitions' reports. The coordinator takes each heartbeat as the complete list, so that needs a flag, and a check of every rule that counts a report's age.
- **Test:** `DegradedHostTest.hostWithSmallMtuAndHundredsOfPartitionsKeepsItsVote`, expected to fail. It fails in 8 of 8 seeds.
