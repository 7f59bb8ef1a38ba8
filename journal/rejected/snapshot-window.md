**Superseded** by [a later design](../decisions/snapshot-window.md). The code is in commit `75b97e03`. `DegradedHostTest.degradedHostOfThreeRegainsItsVoteAfterPause` fails for `SMALL_MTU` even with only its change of the checkpoint's pacing, which was later traced to [bug 600](../bugs/bug-600-long-heartbeats-exceed-mtu.md).

# A window for snapshots (not merged)

## Problem

In bug 97, a partition of 97 MB waits for a snapshot, which gets one response for each round trip, and then for its first checkpoint.

## Tried

Six JVMs shared 3 cores of a busy machine, and the builds alternated.

| Build | Outage, s | Earlier single runs |
| --- | --- | --- |
| Before | 4.68; 3.70; 3.22 | |
| Up to 64 chunks in transit, halved at a timeout, paced by the source's time | 3.30; 3.15; 3.43 | 4.50; 2.96 |
| That, and a first checkpoint at six times the pace while an epoch waits | 2.50; 2.23; 1.79 | 3.61 |

The window alone gains little, against expectation. In a trace of it, the transfer took 1.3 s without a retry, and the epoch opened
1.45 s later, which matches the checkpoint's pace of about 70 MB/s.

## Why it is not merged

With both changes, `DegradedHostTest.degradedHostOfThreeRegainsItsVoteAfterPause` failed for `SMALL_MTU`: an update timed out. The
cause is not traced. 300 seeds passed.
