# Bug 481: the runner called a run clean in which nothing was acknowledged

**Found by.** Independent, model-run testing of release 0.4.

**Symptom.** A partition acknowledged nothing for minutes, and the verdict was "no violation". With a delay on all hosts, the fault's outage was 0. Rejected updates counted as acknowledged, without a count of their own.

**Cause.** The verdict came from the history alone, in which an outage that ends breaks no promise. A fault's outage leaves out the processes that it has hit, which were all.

**Fix.** The verdict names the longest outage of updates from 2 s on, with its partition, process and start. A degradation that hits every process is measured in all of them.
A line above the verdict counts the rejections by status. The exit code still says only whether a promise was violated, as the scenario format requires.

The outage is that of one process. On a starved host it can be long while the partition serves all others, so `outages.csv` is the next thing to read.

**Test.** `RunReportTest.verdictNamesLongOutageAndCountsRejectionsByStatus` and `measuresOutageOfDelayThatHitsEveryProcess`. On real processes, the run of [bug 480](bug-480-lease-below-round-trip.md) now reports its 15.4 s.
