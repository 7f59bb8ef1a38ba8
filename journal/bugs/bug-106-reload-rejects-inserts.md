# Bug 106: a short cut rejects inserts at 76% of `max_row_memory`

- **Found by:** independent model-run testing of reads.
- **Symptom:** after a cut of 300 ms, the former primary reported 113% of its limit for a moment, and 785 inserts were `REJECTED`.
- **Cause:** its log had diverged, so it loaded a snapshot beside its old replica, and both counted.
- **Fix:** of a replica and its replacement, only the larger counts.
- **Not chosen:** dropping the old replica first. It may be the best log that is left if the source fails.
- **Cost:** the process still holds both for that time, which the manual now says.
- **Test:** `RowMemoryTest.replicaThatReloadsCountsOnce`.
