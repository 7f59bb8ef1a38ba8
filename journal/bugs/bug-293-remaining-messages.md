# Bug 293: the remaining false statements

**Found by.** Independent, model-run testing of release 0.4.

| Symptom | Cause | Fix |
| --- | --- | --- |
| At a signal, `audit` printed that records are unavailable in a healthy cluster. | The shutdown hook closes the command's member, whose calls then fail. | It ends without that line once its connection is closing. |
| `--metrics-address` refused a port alone, which `--http-address` accepts. | Two parsers. | One; the host is 127.0.0.1 by default. |
| The progress table's `failed` counted other updates than the summary's. | One word for two figures. | The column is `not acked`. |
| The guide's example printed a desk as a 19-digit id. | A decision has no registry. | The example calls `formatName`. |
| Javadoc and the manual contradicted each other on a trade's price, the end of waits, the sequence, the exposure, the default row memory, low-priority updates in a failover, rounding, positions that only ticks wrote, and the gateway's secret. | They were not updated together. | Each states the actual behavior. |

**Cost.** None.

**Test.** `AuditCommandTest.signalReportsNoUnavailablePartition`, which failed in two of three runs without the fix; `ClusterCommandsTest.runsMemberUntilClusterStops`.
