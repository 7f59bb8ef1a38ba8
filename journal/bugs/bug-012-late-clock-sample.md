# Bug 12: rows expired early although one host had not rebooted

**Found by** independent model-run testing of earlier leads.

**How it showed.** Two of a partition's hosts rebooted an hour ahead, and the third started its member late. 597 of 3,000 rows
expired at a third of their retention.

**Cause.** "Every host has rebooted" was decided from the samples that had arrived.

**Fix.** That of [bug 82](bug-082-clocks-ahead.md): wall clocks never advance the clock of the retention.

**Cost.** If that host starts after the wait for its sample, the downtime does not count.

**Test.** `PartitionTimeTest.ignoresWallClocksWhileHostWithoutRebootIsAbsent`.
