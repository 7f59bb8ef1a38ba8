# K61: about 1,000 recoveries of the voters exhaust the epochs

Known from reading the code. Each `accept-loss` that replaces the voters skips 2^21 versions, and epochs and
caller ids are 32-bit numbers that follow the version. The 1,024th such recovery made the coordinator fail with an
`ArithmeticException`; nothing wraps around, so no answer is wrong. Wider epochs would change every log record and message. A
cluster that needs an operator every week reaches the limit after 19 years, and can export its rows into a new cluster before
that.

A smaller skip is no fix. It must exceed the 2^20 versions that absent voters may have committed, which is a year of an idle cluster, so
it could at most double the number of recoveries.

The limit therefore remains, and `ClusterStateTest` is expected to fail. But `VoterRecovery` now refuses a recovery that would leave
fewer than 2^20 versions, before it changes any directory, so the cluster resumes if the absent voters return. The last possible recovery says to
export the rows. It leaves at least a year of an idle cluster's versions; when those are used, the coordinator still fails.

`VoterRecoveryTest` runs the 1,023rd and the 1,024th recovery in simulated time, and fails without the change. It was not run on real processes.
