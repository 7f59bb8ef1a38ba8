# A refused import ended a valid one, and a third claim removed a fence

- **Found by:** review of the fix of [bug 31](bug-031-overlapping-imports.md).
- **Symptom:** An import that was refused, and "has loaded nothing", ended a running import of another name with exit code 2. Worse, a
  claim with the limit of a paused overwrite let that overwrite replace the limit that a later import had completed with.
- **Cause:** Books were claimed before the comparison. And a limit was compared only with that of the book's latest claim.
- **Fix:** An import compares first, and claims the books and compares again only if it may proceed. A book also keeps the latest claim
  whose limit differs from the latest one's, so any later claim with another limit fences.
- **Rejected:** Releasing the claims after the refusal. The other import's loads are rejected before that.
- **Cost:** A second scan of the local copy in each import, and one more replica-only row for each book. Three imports of 1,000,000
  positions took 6.3 to 8.2 s before, and six took 7.1 to 9.4 s after (one member, three cores).
- **Test:** `RepeatedImportTest.refusedImportDoesNotEndImportOfOtherName`, `ImportFenceTest.claimWithEqualLimitDoesNotRemoveFenceOfOtherLimit`.
