# Bug 376: an export omitted a desk without books, and that a book is detached

**Found by.** Independent, model-run testing.

**Symptom.** After an import into another cluster, a book that joined a halted desk with a limit of 1,000 was granted 500,000. A detached book refused every order.

**Cause.** The limits file was built from the books: it had only their desks, and was not written at all if no book had a parent or other limits. That also lost a limit or a halt of the firm.

**Fix.** It has every desk, the firm and the detached books, and is written if any of them has a value. `LimitChange.createDesk` creates a desk without a book. An import detaches no book that its cluster has listed.

**Cost.** One more list in the file, which those of release 0.4 may lack.

**Test.** `ControlCommandsTest.importOfExportRestoresEmptyDeskFirmLimitAndDetachedBook`.
