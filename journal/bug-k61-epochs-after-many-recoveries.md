# K61: about 1,000 recoveries of the voters exhaust the epochs

Known from reading the code, and not changed. Each `accept-loss` that replaces the voters skips 2^21 versions, and epochs and
caller ids are 32-bit numbers that follow the version. The 1,024th such recovery makes the coordinator fail with an
`ArithmeticException`; nothing wraps around, so no answer is wrong. Wider epochs would change every log record and message. A
cluster that needs an operator every week reaches the limit after 19 years, and can export its rows into a new cluster before
that.

A smaller skip is no fix. It must exceed the 2^20 versions that absent voters may have committed, which is a year of an idle cluster, so
it could at most double the number of recoveries.

`ClusterStateTest` is expected to fail.
