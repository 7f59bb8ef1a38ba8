# A row that was commented out with `#` was imported

**Found by** independent, model-run testing, as a lead; then reproduced with the command.

**Symptom.** `#EQ,8,1,10` created the book `#EQ`. With a label in the first column, the row was loaded into its own book.

**Cause.** A name may start with `#`.

**Fix.** Such a row is refused, except in an export, or if every row has a label that starts with `#`. Skipping the row would drop the positions of a book that has such a name. `="#A"` states that name.

**Tests.** `RealFileTest.refusesByCause` and `readsNumberSignThatStartsNoComment`.
