# A running gateway booked a named instrument under the unnamed id with its digits

- **Found by:** independent, model-run testing.
- **Symptom:** One refused order in 7203 preceded the import of the name `7203`. Its fills were then booked without terms, at 100 times their value, and again after a restart.
- **Cause:** `SessionNames` cached the number's meaning for the life of the process.
- **Fix:** A number is looked up once for each report and order. Names never change, and stay cached.
- **Cost:** One local read for each report or order in an unnamed instrument. Such reports now also wait for the partition of `Firm.KEY`. In three alternating runs of `GatewayBenchmark` on four cores of a busy machine, the fourth round booked 43,200, 46,100 and 47,800 reports/s before, and 43,600, 49,800 and 43,000 after: no difference beyond the noise.
- **Test:** `GatewayNamesTest.readsNumberAsNameOnceItIsRegistered`.
