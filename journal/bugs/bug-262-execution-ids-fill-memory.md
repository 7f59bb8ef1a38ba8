# Execution ids fill the row memory within a trading day

- **State:** Open.
- **Found by:** independent, model-run review of release 0.4.
- **How it showed:** By calculation: at 30,000 fills/s on one key, 48 GiB last 3.2 hours, and fills are then rejected.
- **Cause:** Each id is a row of 130 to 150 bytes for the whole retention of 7 days.
- **Direction:** Not attempted. It needs ranges of ids, or older ids on disk.
- **Test:** `OpenOutagesTest.executionIdsOfOneTradingDayFitTheRowMemory` is expected to fail.
