# A pause of 2 s ended a leave as `CLOSED`, with nothing handed over

**Found by** independent, model-run testing of release 0.4.

**Symptom.** One of three hosts closed while another was loading, and that one paused for 2 s. `close` returned, and all 60 partitions stopped until the load had ended.

**Cause.** The leaving member lost its vote after 200 ms. The two remaining voters had no quorum during the pause, and a leave ends after 1 s without one.

**Fix.** A leaving voter that no host can replace keeps its vote while it has replicas that the others will take. So one pause or crash leaves a quorum.
A member that loses the majority all the same still ends as `CLOSED` after 1 s, as the manual says. Waiting for `leave_timeout` there would delay the close of every last member of a failed cluster.

**Cost.** The vote moves after the replicas, which adds its two commits to the leave.

**Test.** `DepartureTest.pauseOfLoadingMemberDoesNotEndHandover`. For the leave without a majority, `OpenRestartIssuesTest.pauseOfBothOtherVotersDoesNotEndHandover` is expected to fail.
