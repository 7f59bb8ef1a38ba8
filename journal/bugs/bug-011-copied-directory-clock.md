# Bug 11: copied directories shared a clock identity

**Found by** independent model-run testing of storage.

**How it showed.** Two hosts had started on copies of a third's directory, whose wall clock was an hour behind. After that host's
crash, a third of the rows expired 10 s after their write.

**Cause.** Clock samples carried the id that was drawn with the directory, which a copy keeps. Each survivor was compared with the
first sample of that id, its other boot id counted as a reboot, and the offset between the wall clocks as downtime.

**Fix.** Samples carry the member's node id. A sample is compared with one of the same node and boot, wherever that stands, which
also repairs stored records. Since [bug 82](bug-082-clocks-ahead.md), no wall clock can expire a row.

**Cost.** None.

**Test.** `PartitionTimeTest.comparesHostWithItselfWhenCopiedDirectoriesShareNodeId`.
