# One slow HTTP client blocked all queries

- **Found by:** independent, model-run testing.
- **Symptom:** A client that stopped reading a replicas-only table made three further queries wait, and `/books.csv` then had status 503.
- **Cause:** Those scans shared one lock, which was held while writing to the client, and the waiting ones kept their permits.
- **Fix:** The lock is removed. Each scan has its own temporary member.
- **Cost:** Up to four temporary members instead of one.
- **Test:** `ReadAccessTest.servesReplicasOnlyTableBesideClientThatStopsReading`.
