# A restored owner served a sibling's copy of the discarded history

- **Found by:** independent, model-run testing of release 0.4.
- **How it showed:** All owners were restored from volume snapshots beside a paused reader. The restore was revealed and its loss accepted. One owner then read 200 as fresh, while all others read the acknowledged 300.
- **Cause:** A copy was trusted if its writer was in the cluster state, and the restored state listed that reader. Both histories use the same epochs, so the imported rows passed for current ones. With a higher epoch in the copy, the owner never joined.
- **Fix:** A copy's header has its writer's committed state, as a coordinator's term and a version. It is trusted only if that state has led to the member's own, or has the same coordinator.
- **Cost:** Two words in the header, and a new layout version.
- **Rejected:** Skipping epochs when the loss is accepted: the restored cluster can open epochs before it is revealed. Waiting until the writer has seen the new member: a starved writer would then cause a second copy at each join.
- **What remains:** By reading, a writer that pauses between a new epoch's first frame and the state that announces it has an earlier state than its rows.
- **Test:** `RestoreDetectionTest.restoredOwnerServesNoRowOfSiblingFromDiscardedHistory`; on the old code the owner does not join. The script passes with the sibling paused and running.
  `HostCopyTest.copyOfRemovedMemberIsNeitherReadNorImported` fails without the older condition, that the writer is a member.
