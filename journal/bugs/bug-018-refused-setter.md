# Bug 18: a setter that threw created its row

**Found by** independent model-run testing of the limits, and of earlier leads.

**How it showed.** A processor called `setBytes` with 20,000 bytes on an absent row, and caught the exception. The row then
existed.

**Cause.** The row was created and marked as modified before the length was checked. `set(record)` was worse: it could leave half
of a record.

**Fix.** The length is checked first. `set` restores the earlier value if any component is refused.

**Cost.** `set` copies the earlier value once. Not measured.

**Test.** `ValueBufferTest.setterThatThrowsChangesNothing`.
