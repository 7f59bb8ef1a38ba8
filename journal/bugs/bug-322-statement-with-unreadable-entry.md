# A statement was applied without its unreadable entry (322 to 324, 343)

- **Found by:** independent, model-run testing.
- **Symptom:** The book halted, but the entry's order was released, so another book took the desk to 18,000 under a limit of 10,000. After the name was registered and the halt cleared, the book traded without that order, or without a trade that the cursor had passed; also after a restore. An entry of a known order without `Account` had the same effect on all books of the session.
- **Cause:** The halt was taken to make the rest harmless. But a parent's sum reads a halted book too, and clearing a halt requests no statement.
- **Fix:** Such a statement changes nothing in that book, which stays suspended beside its halt. Clearing the halt requests the next statement at once. An unreadable execution before the book's cutoff is ignored, so an import ends the condition. An entry without `Account` has its order's.
- **Cost:** An execution that can never be read now needs an import with `--as-of`; clearing the halt no longer suffices.
- **Test:** `GatewayStatementTest.keepsReservationOfOrderWhoseEntryCannotBeRead`, `listedOrderMayOmitItsAccount`, `GatewayNamesTest.reservesOrderOfUnknownNameBeforeItsBookResumes`.
