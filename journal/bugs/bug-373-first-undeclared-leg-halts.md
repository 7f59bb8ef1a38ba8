# Bug 373: after the fix of 204, a spread's first undeclared leg halted its book

**Found by.** Independent, model-run testing.

**Symptom.** A program booked two legs under their order's id and one execution id, as the manual allows. The book was far below its limits, and stayed halted.

**Cause.** When it arrives, the first leg equals a trade in a wrong instrument, which must [halt the book](bug-204-trade-contradicts-order.md).

**Fix.** `LegHalt` lists the trades that are the halt's only causes. A second trade with such an execution id removes it, and the last removal resumes the book. Any other halt or resumption with that reason deletes the list.
A reason of its own was rejected, because `SET_HALTED` and `reconcile --clear-halt` would not clear it.

**Cost.** The book is halted between the first two legs, and the audit trail records that. Declared legs avoid it. Undeclared legs with separate execution ids still halt it.

**Test.** `TradeTimesTest.secondLegEndsOnlyHaltOfFirstLeg`.
