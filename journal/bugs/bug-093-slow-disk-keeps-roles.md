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
- **Later failures of its script** are [N40](bug-new-failovers-on-busy-cores.md). On 3 cores of a busy machine, the slow host lost its primaries within 0.5 s in
  all 14 runs. In 7 of them a healthy member failed over 5 to 7 s later, at about the time of garbage collections of 38 to 59 ms. In 6, updates then
  waited 1.0 to 1.3 s, above the script's limit, presumably because the slow host was the only backup left. Two of those 6 were among the 7 runs from before
  [slow backups could return](bug-new-slow-disk-backup-never-returns.md). Five earlier runs passed. Beside 8 busy loops, 3 of 6 periods without a fault missed the limits too.
- **Wrong guess:** that rebalancing returned primary roles to the slow host. It had none in any sample.
- **Test:** `DegradedHostTest.slowDiskDelaysUpdatesOnlyUntilItsRolesHaveMoved` and `nothingMovesWhenEveryDiskIsSlow`.
