# A concurrent detachment left a listed book that no parent bound

**Found by** independent, model-run testing of release 0.4.

**Symptom.** `detachBook` and `addBooks` both returned. `limits` showed the book in its desk, and it granted `RESERVE_ORDER` past the desk's limit of 0, for good.

**Cause.** A listing sets the book's flag and then writes the hierarchy; a detachment read the hierarchy and then cleared the flag. Nothing ordered the two.

**Fix.** A fencing token. A detachment increases `detachVersion` in the firm's partition, in the update that finds the book unlisted. A listing reads that version first, stores it in the book, and is
repeated if the version has changed by its last step. The book refuses a detachment whose version a listing has already seen.
The suggested fix, setting the flag again afterwards, was not built: a caller that dies before that step leaves the same state.

**Cost.** A detachment takes one more update, and is refused if it loses the race.

**Test.** `PrefixTest.anyOtherOperationMayRunAfterEachPrefix`.
