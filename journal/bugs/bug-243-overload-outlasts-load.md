# An overloaded partition acknowledged nothing, also after the load had fallen

- **Found by:** independent, model-run testing of release 0.4.
- **How it showed:** Four callers offered one book 16,000 calls/s of 200 us. After 15 s every update ended `UNKNOWN`, and that lasted 123 s beyond the overload. With long arguments, the same queue dropped the requests of the primary's other partitions.
- **Cause:** A timeout freed a request's part of the send window while the request still waited at the primary, so the window stopped limiting anything. The primary held up to 600,000 requests in one budget for all partitions, and ran each, although its caller had abandoned it.
- **Fix:** Each message says how long it may wait, and the primary drops it then. A partition holds no more of the queue than stays free, its turn ends after 2 ms, and a caller whose calls exceed a turn gets its own queue. Sessions get back pressure from a backlog of a tenth of `update_timeout`. See [the decision](../decisions/sustained-overload.md).
- **Cost:** Four bytes in each request message, and a new wire version. `trySubmit` returns false earlier under overload.
- **The same mistake:** The place at which a message was interrupted was one field for all partitions. It is now part of the queue that holds the message.
- **Test:** `SustainedOverloadTest`, `HotPartitionTest.neighbourWaitsForOneSlowCallWithShortArguments` and `fullQueueOfHotPartitionLeavesRoomForNeighbour` fail on the old code; `SendWindowTest` covers the scale. Both scripts pass on real processes.
