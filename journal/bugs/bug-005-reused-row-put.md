# Bug 5: a put of a reused row overwrote appended components

**Found by** independent model-run testing of the client API.

**How it showed.** In a rolling deploy, an old build read book 1 into a `Row`, set every component that it knew, and put it as
book 2. Book 2's halt and gross limit, which only the new build knows, became book 1's.

**Cause.** A read leaves the unknown trailing bytes in the `Row`, and a put sent them. The primary saw a complete record, and did
not merge it with the stored row. The same bytes reverted a newer value under the same key, and travelled from a result into the
arguments of the next call.

**Fix.** `ValueBuffer.getEncodedLength` ends at the last component of the schema. Puts and calls both take their length from it,
so a member sends only what it knows, and the primary takes the rest from the target row.

**Other options.** Dropping the bytes in `setKey` would have missed the put to the same key and the reused result. Dropping them
in `set` would break processors, which must keep them.

**Cost.** A put or call walks the variable-length components once more. Not measured.

**Test.** `MixedBuildsTest.oldPutOfReusedRowKeepsAppendedComponentsOfItsTarget`.
