# A backlog of futures refused every session of its process

- **Found by:** independent, model-run testing of that fix, before any release.
- **How it showed:** While `updateAsync` kept over 1 s of backlog to a partition, a session with nothing in flight got 0 of 200 fills submitted. Allowances and ticks use sessions.
- **Cause:** The first fix of [243](bug-243-overload-outlasts-load.md) gave each partition one count of permits. Futures used it up without needing any.
- **Fix:** The limit applies to what one session has in flight to the partition. Beside a longer backlog of others, it keeps a quarter.
- **Cost:** More than four sessions that overload one partition lengthen its backlog in proportion.
- **Test:** `SustainedOverloadTest.idleSessionIsNotRefusedForBacklogOfAnotherOne`, and the script.
