# Bug 33: an export with open orders loaded into any cluster that had traded

**Found by** independent model-run testing of the operator's commands.

**How it showed.** A restored backup and a standby both took the file without a refusal or a halt, and granted 18,000 against a
limit of 10,000.

**Cause.** Any earlier order or trade of the book counted as proof that this cluster had written the file.

**Fix.** An export has a checksum of each book's open orders, and one of its positions' fills. Only equal checksums show that the
cluster has them.

**Other options.** The suggested cluster id and sequence do not suffice: a restored backup has the same id, and ticks raise its
sequence past the file's.

**Cost.** Two more columns. An export of `1d28820`, or one that the cluster has traded past, needs a new export or
`--drop-orders-and-executions`.

**Test.** `RepeatedImportTest.exportHaltsBookOfStandbyThatHasTraded`.
