# An import did not halt a book that another halt bound

**Found by** independent, model-run testing of the fix of [740](bug-740-halt-hides-unreconciled-book.md).

**Symptom.** A standby with the morning's file and a firm's halt imported an export with `--drop-orders-and-executions`. After the firm's resumption, a book granted 4,000 beside a working order of 4,000 that it did not know.

**Cause.** The import skipped its own halt in a book that was halted for any reason. A copy of the firm's halt also counted as the book's other limits, so their loss without `FILE.limits.json` halted nothing.

**Fix.** The import always adds its halt. A copy of the firm's halt that the file's book lacks no longer counts as those limits.
The first version missed that: the file is compared twice, and the first comparison had added the halt to its state. The book now records that.

**Not changed.** Without that file, any stored limit or parent counts as the file's, and so does a halt that both have: the position file has only one flag for them all.
Halting there would halt every such book at the import of a cluster's own edited export.

**Test.** `ExportStateTest.standbyThatFirmHaltsKeepsHaltForWhatImportLacks`.
