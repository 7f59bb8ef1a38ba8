# Reading without Java, and the live page

## Problem

A trial user wrote an HTTP server to read a book from Python, and whoever could run `export` could also run `stop`. No view showed halts, limit usage or update latency.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Rows without their Java classes | A second, untyped read path in the core; generated classes; a record without components | The empty record. It is a prefix of every layout, so the catalog admits it, and rows keep unknown bytes. The read path did not change. |
| Tables that the member does not copy | A scan message for primaries; the backup's export on the member's agent; that export in a temporary member | The temporary member. On an owner, the export would share its transfer key with that owner's replica, and load rows on the thread that executes updates. A request took 0.75 s on a busy machine, against 12 ms for a book from the copy. |
| Prices in `risk.` tables | Apply `@DecimalPlaces(4)`; find each row's instrument; print the stored integer | The integer. A named instrument has eight places by default, so the annotation would print 97,000.5 as 970,005,000. Not every row names its instrument. `/books` decodes them. |
| A failure in the middle of a table | Buffer the whole result; append an error line; drop the connection | Drop it before the last chunk. A buffer is unbounded, and pandas would take an error line for a row. The status is sent with the first 64 KiB, so most errors still have one. |
| No token | Loopback alone; loopback and the `Host` header | Both. A web page can point its own DNS name at 127.0.0.1, and then read as the same origin. |
| The token in a browser | A query parameter; a login form; basic authentication | Basic: no state, and the token stays out of URLs and logs. |
| The page's figures | This member's; every member's, as `status` gets them | Every member's. `stategrid member` has no application, so its own reads and updates are none. |

## Latency and the share of local reads

A Micrometer timer on the agent thread would cost every update its atomic operations. The agent increments one plain counter instead, from a time that it already has for the update's deadline.
The metrics thread replays the increases into a timer once a second. Gauges named `_bucket` would avoid the replay, but only Prometheus reads those as a histogram.

No counter had the number of reads, only of the misses. An exact one would be a shared write on a path of about 100 ns, so it is estimated from a sample.
The first screenshot showed a local share of 0%, because that counter did not exist yet.
