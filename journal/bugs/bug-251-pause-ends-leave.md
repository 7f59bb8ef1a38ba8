# A pause of 2 s ended a leave as `CLOSED`, with nothing handed over

**Found by** independent, model-run testing of release 0.4.

**Symptom.** One of three hosts closed while another was loading, and that one paused for 2 s. `close` returned, and all 60 partitions stopped until the load had ended.

**Cause.** The leaving member lost its vote after 200 ms. The two remaining voters had no quorum during the pause, and a leave ends after 1 s without one.

**Fix.** A leaving voter that no host can replace keeps its vote while it has replicas that the others will take. So one pause or crash leaves a quorum.

That left three ways to the same result, since a leave still ended as `CLOSED` after 1 s without a majority. We had kept that because waiting "would delay the close of every last member of a failed cluster".
But a pause and a crash look the same, so the short wait gave up every handover that a restart or the end of a pause would have allowed, and reported success.

| Case | Second fix |
| --- | --- |
| Both other voters pause. Or all other members are killed and restart (O65), and then need the directory of the member that has just exited. | A member with replicas, whose last state has enough other hosts, waits for `leave_timeout` and otherwise ends as `FAILED`. The timeout counts from the start of the outage, so a cluster that failed long ago delays no close. |
| The member has no vote, and one successor's host pauses for 250 ms: "too few hosts remain". | A host that is down counts as a successor until it expires, after 5 s. |

On real processes, three hosts under load, one run each:

| The two others | Before | After |
| --- | --- | --- |
| Pause for 2 s | `CLOSED` after 2.0 s; 12 of 12 partitions not handed over | `CLOSED` after 3.2 s; all handed over |
| Are killed, and restart 2 s later | `CLOSED` after 2.0 s; the cluster stays unavailable | `CLOSED` after 4.6 s; the cluster is healthy |
| Are killed for good | `CLOSED` after 1.2 s | `FAILED` after 10.1 s |

**What no rule can give (rest of O65).** If the others stay down for longer than `leave_timeout`, the member exits, and the restart needs its directory: two restarted replicas of three prove nothing, [as with a lost disk](bug-k56-one-lost-disk-in-cold-start.md).
It cannot seal their logs, because they do not run. It now says so and ends as `FAILED`. In `small-faults.yaml` on 4 cores, eight JVMs take longer than that to restart, so the runner now does what the error asks:
a worker whose leave has failed joins and leaves once more. The scenario is unchanged. In one run each, it ended with 53 of 60 partitions unavailable before, and without a violation after.

**Cost.** The vote moves after the replicas, which adds its two commits to the leave. A close within 10 s of the loss of a majority takes up to 10 s instead of 1 s, and one within 5 s of a crash that leaves too few hosts takes up to 5 s instead of 0.4 s.

**Test.** In `DepartureTest`: `pauseOfLoadingMemberDoesNotEndHandover`, `pauseOfBothOtherVotersDoesNotEndHandover`, `pauseOfOnlySuccessorDoesNotEndHandoverOfMemberWithoutVote` and `handoverCompletesAfterRestartOfAllOtherMembers`.
`memberThatLeavesAwaitsNoElectionWithoutQuorum` required the exit after 1 s, which was the bug. Three tests with the same limit of 1.2 s replace it: `leaveWithoutQuorumTimesOutOnceTheOutageHasLastedLeaveTimeout`,
`memberWithoutReplicasAwaitsNoElectionWithoutQuorum` and `membersThatLeaveInTurnAwaitNoTimeout`.
`MemberLifecycleTest.closingMemberRefusesNewUpdates` closes the last of three members after two crashes, and now expects `FAILED` instead of `CLOSED`.
