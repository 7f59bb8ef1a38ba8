# A statement booked a trade again after its number became a name

- **Found by:** independent, model-run testing.
- **Symptom:** A book had sold 900 of the id 7203. After `Registry.registerInstrument` of the name `7203`, the next statement doubled the exposure.
- **Cause:** The instrument is part of an execution's key, and the same `SecurityID` now resolved to another one. An import refuses such a name, but the registry cannot see every book's positions.
- **Fix:** In a book with a position under the number, a statement's trade or bust that is booked there keeps that instrument. A correction of such a trade leaves the book unreconciled until an import. Keeping the number's meaning for as long as that position is open would have moved the same error to the moment at which it closes.
- **Cost:** One read for each numeric name in a statement, and a round trip for each entry in a book that also has the number.
- **Test:** `GatewayNamesTest.booksTradeOnceWhoseNumberBecomesAName`.
