# Over HTTP/1.0, a truncated table looked complete

- **Found by:** independent, model-run testing.
- **Symptom:** The owners crashed during a query. Behind nginx, the client got status 200 and 4,064 of 300,000 rows.
- **Cause:** HTTP/1.0 has no chunks, so the dropped connection that signals a failure is also its normal end.
- **Fix:** Such a response is held until it is complete, and sent with its length. One of over 1 MiB is refused with status 505 and the proxy's setting. Refusing all would have broken the live page behind a default nginx, and spooling any length would let a reader fill a member's disk.
- **Cost:** A proxy needs HTTP/1.1 for long tables.
- **Test:** `ReadAccessTest.sendsLengthOrRefusesOverHttp10`.
