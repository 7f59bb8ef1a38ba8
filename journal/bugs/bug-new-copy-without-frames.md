# A member that received no frames reported no problem

- **Found by:** independent model-run review of the fix of [bug 94](bug-094-cut-link-stops-copies.md).
- **Symptom:** A member whose heartbeats passed, but not the frames of a partition, could not read it locally, and had no warning.
- **Cause:** The time for which a copy is behind grew only when a frame arrived.
- **Fix:** `COPY_BEHIND` also covers 3 s without a frame, unless the partition is unavailable or there is no coordinator, which `status` names by itself.
  Subscriptions do not overflow for it, since they have missed nothing if the primary is only failing over.
- **Test:** `CutLinkTest.copyThatReceivesNoFramesIsReported`. With real processes, `status` warned of a client that received no datagram
  above 400 bytes, and the client's problem ended with the repair.
