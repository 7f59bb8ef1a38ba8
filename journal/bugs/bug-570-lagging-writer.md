# A copy's writer that lagged was never replaced

- **State:** Fixed where the host has a standby that is no owner.
- **Found by:** an independent, model-run design review of release 0.4, and then reproduced on real processes.
- **Cause:** A standby led only if its copy was ahead. That needs a change of the relay, and so a pause of 20 ms. The release delay does not cover the slowest hosts.
- **Fix:** At each of its checks, the standby notes whether the leader is over 1 ms overdue while a partition is stale. After a tenth of 500 checks, it takes the next term, which costs no import.
  It does not if a quarter as many of its own checks were 5 ms late. Each attempt quadruples the time before its next one, up to 320 s, until it sees a window without lag.

One host of three members, whose writer was confined to one core with busy loops. The figures are a sibling's refused reads in successive 5 s, in %; one run each:

| Trigger | Before | After |
| --- | --- | --- |
| None | 0.1 to 0.3 | 0.1 |
| 2 loops | 2.5, 5.1, 4.2, 6.1 | Not run; below the threshold |
| 2 loops, and `nice` 5 | 22, 22, 22, 23 | 18, 24, 9.3, 0.1 |
| 4 loops, `nice` 5, `tick_interval=4800us` | 37, 30, 28, 28 | 22, 0.2, 0.1, 0.2 |

- **Wrong guess:** that two busy loops take most local reads. The scheduler prefers the thread that sleeps.
- **Rejected, by reading:** Stale reads alone as the trigger: a slow link or an overloaded primary would move every host's relay. Counting lag as a pause in `Candidacy`: that takes 30 s, and then replaces the standby by an import.
- **What remains:** Without a standby, or if that is the owner, the writer stays. A replacement would cost an import, or put the work on the host's primaries.
- **Cost:** If whichever process leads is late, a host has three takeovers in the first 45 s.
- **Test:** `HostCopyTest.standbyReplacesWriterThatLagsWithoutPausing`, `takeoversBecomeRareIfWhicheverProcessLeadsLags` and `standbyThatLagsTooReplacesNoWriter`.
