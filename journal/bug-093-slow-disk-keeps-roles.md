# Bug 93: a host with a slow, failing or hung disk kept its roles for too long

- **Found by:** independent model-run testing with disk faults (K34).
- **Symptom:** A hung sync stopped other hosts' updates for 2.3 s, against the documented 300 ms. With syncs of 400 ms, or 70%
  failing, the host kept its roles.
- **Cause:** The storage reported a stall only after 2 s without any progress, and one heartbeat without the report reset the
  coordinator's timer.
- **Fix:** `DiskHealth` reports a primary that has not saved for 300 ms what its backups have saved, which moves [only its primary roles](bug-new-slow-disks-block-failover.md). It adds up the time of a stall over recoveries of less than 1 s. For a minute after a stall, any failure
  or save that takes 300 ms counts at once, so the roles do not return to a disk that is still bad. The member reports the
  duration, so a new coordinator does not start from zero. A stall of more than 5 s no longer makes another one count as shared,
  and voters that own no partitions report stalls too.
- **Cost:** A single sync of over 300 ms now moves a member's primary roles for at least 6 s, as the manual has always said.
- **A later failure of its script** on a busy machine was checked with real processes on 3 cores. It passed 5 of 5 runs. Beside 8 busy loops, 5 of
  9 faults missed its latency limits, but so did 3 of 6 periods without a fault, and the disk's host had lost its primaries within 1.1 s each time.
  So the limits measure the lack of CPU time there, as in [N40](bug-new-failovers-on-busy-cores.md).
- **Test:** `DegradedHostTest.slowDiskDelaysUpdatesOnlyUntilItsRolesHaveMoved` and `nothingMovesWhenEveryDiskIsSlow`.
