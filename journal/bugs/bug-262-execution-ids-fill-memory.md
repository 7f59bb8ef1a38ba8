# Execution ids fill the row memory within a trading day

- **State:** Fixed for the fill processor, which is the main job's. Open for the trade processor and for gateways.
- **Found by:** independent, model-run review of release 0.4.
- **How it showed:** By calculation: at 30,000 fills/s on one key, 48 GiB last 3.2 hours, and fills are then rejected. Three members measured 131 bytes for each fill. The scenario runner hid it with a retention of 70 s.
- **Cause:** Each id was a row of 70 bytes for 7 days. The review missed the other half: the execution log took 61 bytes for each fill.
- **Fix:** [Streams and buckets of ids, and a packed log](../decisions/execution-ids.md): 1.4 bytes for counters, and 8.3 for random ids. The runner uses the default retention.
- **Tried for trades:** [Packing them in the buckets](../decisions/execution-ids.md#tried-trades-in-buckets) saved 77% of their memory, or 26% with their orders, and tripled the log bytes. It was not kept.
- **Cost:** Random ids take twice the primary's time and up to 40% more log bytes. Fills of rarely traded positions take 3 to 30% more of its time, but no more of all three replicas'. An id can live for 1.14 retentions instead of 1.125.
- **Tests:** `ExecutionIdRetentionTest`, `ExecutionIdsPropertyTest` and `ExecutionLogTest`. `tradesOfOneTradingDayFitTheRowMemory` is expected to fail.
- **On real processes:** 0.4 booked 20,000 fills. After a restore of its backup, and after an upgrade in place, all were duplicates. So were 80,000 later ones, after `kill -9` of one member and of all three.
- **Changed tests:**
  - `executionIdsOfOneTradingDayFitTheRowMemory` has moved, and also runs with random ids. It sends 8,000 fills instead of 2,000, because it extrapolates a window's fixed 150 KB for random ids as if each fill paid it.
  - `ImportCutoffTest.cutoffBeforeExpiredExecutionsAddsThemOrHaltsBook` needs a page that expires. Trades of one millisecond are now one entry, so it sends 18 at different times.
  - `AllocationTest` had one row for each table, and repeated one id. It now has real keys, and covers flushes, splits and merges.
  - `ExecutionRetentionTest` went with its mechanism.
