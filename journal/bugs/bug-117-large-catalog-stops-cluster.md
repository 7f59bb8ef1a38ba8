# Bug 117: with default socket buffers, a large catalog stopped failovers and restarts

- **Found by:** independent model-run testing of the documented limits.
- **Symptom:** With a catalog of 800 KB and buffers of 208 KiB, updates failed after a crash, and no owner joined after a restart.
- **Cause:** Every proposal carried the whole catalog in one burst, which overflowed the buffers. Each retry had a new message id,
  so attempts never completed each other.
- **Fix:** Fragments are named by a 64-bit checksum and kept in a bounded store. Above 128 KiB, a sender sends only the list of
  checksums, and the receiver requests what it lacks, two fragments at a time. An unchanged catalog is thus not sent again. A
  leader sends its heartbeat separately from a long value, and a repeated proposal or join request is not decoded again.
- **Cost:** A new control format. A state above 128 KiB takes at least one more round trip. A member keeps up to four times its
  longest control message, and at least 2 MiB once it has seen that much in fragments.
- **Test:** `LargeCatalogTest`, `ControlFormatTest.largeRecordSurvivesFragmentationAndPacketLoss`.
