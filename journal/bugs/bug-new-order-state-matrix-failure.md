# `OrderStateMatrixTest` failed once under load

**State.** Not reproduced, and its output is lost. The cause is unknown.

| Attempt, on three cores | Runs of its 26 cases | Failures |
| --- | --- | --- |
| Beside 14 spinning processes | 12 | 0 |
| Beside 6, with pauses of the JVM of up to 1.2 s | 12 | 0 |
| Beside 20, with pauses of up to 3.5 s | 3 | 0 |
| Two JVMs at once | 84 | 0 |

Reading found two ways in which load can fail it, both in `TradingFixture`. It ignored the outcome of the book's first mark, which has a low priority, so that a backlog can refuse it; the first order is then `NO_VALID_MARK`.
And it took an unavailable position for a quantity of 0. The mark is now repeated and checked, and such a read throws with its status. No assertion or timeout of the test has changed.
