# CSV and call changed values, and a new audit directory was not synced

- **Found by:** independent, model-run testing.
- **Symptom:** One Base64 value in 64 got a leading apostrophe, and `=x` and `'=x` became equal. `call` stored 1e999 as infinity, rounded digits that a `double` or `float` cannot hold, and stored an unpaired surrogate as `?`. A system call trace showed no sync of a new archive's parent.
- **Cause:** Bytes were escaped as text, the escape character was not escaped, and the conversions were unchecked.
- **Fix:** Base64 is written as it is: it has no parenthesis, so it cannot call a spreadsheet's function. Text that begins with an apostrophe gets another. `call` refuses a value that does not convert back to its digits. The archive is created as a data directory is, with a sync of each new entry.
- **Cost:** None.
- **Test:** `ReadAccessTest.csvKeepsBytesAndDistinguishesEscapedText`, `refusesInvalidCall`. The sync has none of its own.
