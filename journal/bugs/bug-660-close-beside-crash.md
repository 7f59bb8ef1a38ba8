# Bug 660: a close beside one crash ended as `CLOSED`, although the cluster needed that directory

**Found by.** Independent, model-run testing of the fix of O65.

**Symptom.** Of three hosts, A closed, and B was killed 50 ms later. A exited after about 6 s as `CLOSED`, with no warning, and was still a voter and a replica.
B restarted and could not rejoin, so no partition served until A was started again. Nothing was lost. It failed 3 of 3 runs; release 0.4 does the same.

**Cause.** Once B had expired, `Departure` found too few hosts for a handover, and ended the leave as it does in a cluster that was always too small. With two crashes the leave times out instead, and ends as `FAILED`.

**Fix.** A successor that falls silent, and expires during the leave, still counts. A thus stays a backup and a voter. If B returns within `leave_timeout`, the handover completes; otherwise A ends as `FAILED`, and says that its directory may be needed.

| Rejected by reading | Why |
| --- | --- |
| Ending as `FAILED` at B's expiry | A restart in the next 5 s would find no quorum. |
| Waiting only while the crashed host is a voter | The group shrinks to two voters 0.6 s after a crash, and a later close would end as before. |
| Counting every host that expires during the leave | A member that has left without a handover expires too, so an orderly shutdown with `required_backups=2` could end as `FAILED`. |

**On real processes.** Three hosts under load, one run each:

| B | Before | After |
| --- | --- | --- |
| Stays down during the close | `CLOSED` after 5.5 s | `FAILED` after 10.6 s |
| Restarts after 6.5 s | Not run: A had exited by then | `CLOSED` after 8.6 s; the cluster is healthy |

**Cost.** A close within 5 s of a crash that leaves too few hosts takes `leave_timeout` instead of up to 5 s.

**Unchanged.** If B has expired before the close, the cluster has two hosts, and closing one ends as `CLOSED` after 0.4 s. A voter without replicas never ends as `FAILED`.

**Tests.** In `DepartureTest`: `leaveBesideCrashFailsIfClusterNeedsItsVote` and `handoverCompletesAfterRestartOfSuccessorThatHasExpired`.
`leaveAwaitsNoHostThatExpiredBeforeIt` and `lastMembersThatLeaveTogetherAfterCrashAwaitNoTimeout` check that other leaves do not wait.
