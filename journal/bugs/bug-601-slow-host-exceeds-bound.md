# 601: a slow host delays the others' updates for over 500 ms

- **State:** Open. Shown only in simulation. No update is lost or fails.
- **Found by:** Independent, model-run tracing of O136. Of seeds 1 to 700 with `--faults SLOW_HOST` at `2cc31ef7`, seven exceed the bound, and the others pass.

| Seed | Fault | Latency, ms | Where the time went |
| --- | --- | --- | --- |
| 210 | 45% loss | 502 | The verdict took 183 ms. The old primary's fence reply came first, so the successor fetched 8 uncommitted entries over the lossy link, for 293 ms. It abandons such a source only [after 500 ms](bug-new-adoption-over-lossy-link.md). |
| 238, 393, 428 | Duty cycles of 37 to 65 ms | 506 to 520 | The host kept its primaries, since stalls need 2 s for a verdict. Their updates fell behind; which queue held them was not traced. |
| 274 | Disk steps of 129 to 258 ms, with `process_crash` | 505 | Saves waited 146 ms at most, below the threshold of 150. The late results had raised the caller's retry timeout, and the update completed after two timeouts, of 102 and 260 ms. |
| 307 | 1 Mbit/s | 572 | The verdict took 536 ms, [as known](../decisions/slow-hosts.md#the-bound-beside-a-narrow-link), and the new epoch 98 ms more. |
| 579 | 137 ms of delay | 544 | The verdict took 381 ms. The successor then waited 160 ms for the old lease. |

- **The seeds understate it,** because a run ends at its first late update. With 1,000 writes a second of up to 9 KB to one partition, 8 seeds each took 2.1 to 2.3 s beside cycles of 50 ms,
  and 0.9 to 1.2 s beside a link that drops long packets.
- **Wrong guess:** That slow cycles suffice. With rows of up to 400 bytes in all partitions of three hosts, cycles of 40 to 90 ms gave only 83 to 184 ms.
- **Tried, and not kept:** A shorter timeout for a source whose entries are not needed. The test of the lossy link took 931 ms with the present 500 ms, 566 ms with 100 ms, and 542 ms with 20 ms, so it still misses the bound.
  That timeout counts from the start of the recovery, so a short one would also cost healthy former primaries a snapshot after a slow fence.
- **Not tried:** A faster verdict on stalls [would move the primaries of healthy hosts](../decisions/starvation.md#the-stall-verdict).
- **Tests:** `SlowHostTest.stallingPrimaryOfLongRowsDelaysOthersByUnderHalfASecond` and `linkThatLosesLongPacketsDelaysOthersByUnderHalfASecond`, expected to fail.
