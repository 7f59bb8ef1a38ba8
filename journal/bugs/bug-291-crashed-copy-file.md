# A crashed writer's copy stayed in shared memory

- **Found by:** independent, model-run testing of release 0.4.
- **How it showed:** Beside a sibling with other `copied_tables` or a private copy, the file remained 30 s after the crash.
- **Cause:** Unlocked copies were removed only when a mapping was created or closed, and such a sibling never opens that copy.
- **Fix:** The removal of a sibling's ring also removes the unlocked copies.
- **Test:** `FileHostRingsTest.removesCopyOfRemovedMemberThatNobodyHasOpen`, and the script.
