# A process could not join a third time under `ulimit -v`

- **Found by:** independent, model-run testing of release 0.4.
- **How it showed:** With the documented 512 GiB, the third or fourth `Grid.join` of a process failed in `mmap`.
- **Cause:** Only a collection unmaps a closed member's ranges, so that a late read cannot fault. A quiet heap needs none.
- **Fix:** A failed reservation requests a collection, and retries for half a second while the cleaner runs. That covers every kind of range.
- **Cost:** One full collection in place of a failure. It has no effect with `-XX:+DisableExplicitGC`.
- **Wrong guess:** The first test called `System.gc()` to age each member. That freed the previous one, so it passed on the old code.
- **Test:** `RestrictedProcessTest.processJoinsRepeatedlyWithinDocumentedAddressSpace`, and both scripts.
