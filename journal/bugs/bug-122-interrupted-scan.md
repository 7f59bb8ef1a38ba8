# Bug 122: an interrupted scan leaked a copy of its table

**Found by** independent model-run reproduction of the documented limits (K51).

**How it showed.** After some 25 interrupted scans, leaked pins held up to 500,000 rows.

**Cause.** The agent created the pin just as the caller gave up, and nobody received it.

**Fix.** The agent closes any closeable result that it cannot deliver.

**Cost.** None.

**Test.** `AgentThreadTest`, for the delivery. The race itself is only in the bug's script.
