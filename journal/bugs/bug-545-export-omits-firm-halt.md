# An export omitted the firm's halt of a later book

**Found by** independent, model-run testing.

**Symptom.** A book that was created during the firm's halt was exported with `halted=0` and `has_other_limits=0`. Another cluster granted 11 and 12 orders during the import, and all orders if `FILE.limits.json` was missing. An unlisted book under a limit of the firm did the same.

**Cause.** Only [the firm's guard](../decisions/firm-guard.md) binds such a book, and the export read only the book's own rows.

**Fix.** The export reads the parents first, and sets `has_other_limits` for each book that the firm's halts or limits bind. The import then halts it until the limits file is restored, as it does a desk's book.
A repeated import accepts the firm's restrictions as those limits, and ignores the copy of the firm's halt that the first import has made. Without the latter, the repetition exited with 1.

**Rejected.** `halted=1` would differ from the exporting cluster's own row, and would outlast the firm's resumption. Counting the guard as the book's stored limits in every comparison would not halt a standby's unlisted book while its desk is restored.

**Cost.** An import into the exporting cluster halts such a book too, and without the limits file that halt stays.

**Tests.** `ExportStateTest.bookThatOnlyFirmRestrictsRefusesOrdersThroughoutImport` and `bookThatOnlyFirmRestrictsStaysHaltedWithoutLimitsFile`.
