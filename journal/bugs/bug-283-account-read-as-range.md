# The gateway read the account 1200-1299 as a range

- **Found by:** independent, model-run testing.
- **Symptom:** Its orders were `UNKNOWN_BOOK`, and the unrelated book 1250 stayed suspended after the gateway's exit. A name with a comma did not fit `Books`, and one with a space did not fit an input line.
- **Cause:** The parsers split the text before they asked the registry.
- **Fix:** A registered name takes precedence over a range and over a comma, and every other item goes to `Registry.getBookId`, so `08123456` keeps its zero. An input line is split at the one separator that gives a book and an instrument.
- **Cost:** None.
- **Test:** `GatewayNamesTest.readsNamesThatResembleARangeOrAList`, `readsInputLineWhoseNamesHaveSpaces`.
