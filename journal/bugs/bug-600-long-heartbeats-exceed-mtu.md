# 600: a host with a wrong MTU was removed, because its heartbeats were too long

- **State:** Fixed. First shown in simulation; [one earlier run](bug-new-restart-awaits-small-mtu.md) on real processes with 240 partitions had seen the removal.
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

- **Fix:** While the link to a heartbeat's receiver has lost its last five long packets, and for 10 s more, an admitted member also sends a heartbeat above 1,000 bytes in fragments, as the consensus does. No message or rule of the coordinator changes.
  The long packet is still sent, because its loss is what shows the fault.
- **Wrong guess:** That the link's current state suffices. It did in 18 of 18 simulations with 240 to 1,024 partitions. On real processes the host was shown as down 4 times in 12 s, and twice lost its vote for a second.
  With the 10 s it was not shown as down in 30 s. Why the state lapses was not traced; one packet of 1,233 to 1,500 bytes would do it.
- **Rejected:** A heartbeat without the partitions' reports. The coordinator takes each heartbeat as the complete list, so that needs a flag, and a check of every rule that counts a report's age.
- **Cost:** Over such a link, long heartbeats take twice their bytes. The host now stays a member, as it does with few partitions. In one independent run each, with 3 hosts and 300 partitions, a healthy host's `close`
  then ended as `FAILED` after 10.7 s instead of `CLOSED`, and an incomplete `stop` took 32 s instead of 6. No test covers the 10 s.
- **On real processes:** With 300 partitions, two voters remained, and a crash then stopped the cluster. With the fix, three remained, and the cluster was healthy after the crash and the link's repair. One run each.
- **Test:** `DegradedHostTest.hostWithSmallMtuAndHundredsOfPartitionsKeepsItsVote`. Without the fix it fails in 8 of 8 seeds.
