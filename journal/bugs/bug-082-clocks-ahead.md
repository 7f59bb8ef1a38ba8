# Bug 82: after a reboot with all clocks ahead, a fill was booked twice

**Found by** independent model-run reproduction of the documented limits (K20).

**How it showed.** All hosts rebooted an hour ahead. An execution id of 30 s expired, with a retention of 160 s, and its resent
fill doubled the position.

**Cause.** After a reboot of every host, the least difference of the wall clocks counted as downtime. A long night and a wrong
time server look the same.

**Fix.** Only monotonic clocks advance the clock of the retention. That removed the rules for backward steps, for the number of
wall clocks, and for their correction. The clock is now recorded at least every 10 minutes. Without that, a partition whose
processors never read the time was recorded only every sixteenth of its retention, 10.5 hours for 7 days, and a cluster that runs
8 hours between reboots would never have expired a row.

**What remains, and why no fix exists.** A retention promises two bounds: no row expires early, and each has expired after 1.125
retentions. The second no longer holds across a reboot of all of a partition's hosts. Take a time D above 1.125 retentions, and two
runs with a row written just before a power loss. In one, the hosts are off for D and boot with correct clocks. In the other, they
boot at once with all clocks D ahead. Disks, boot ids, monotonic clocks, wall clocks and messages can be the same in both, so any
program gives both the same answer. But the row must be absent in the first run and present in the second. The grid keeps it: an
early expiry books a fill twice, and a late one costs memory and refuses an id that is used again.

**Other options.** The time since the new boot is also a lower bound, but not in a container that virtualizes its boot id and
keeps the host's clock.

**Cost.** Rows outlive their retention by the time for which all of their hosts were down: 21 days instead of 7, with three times
the memory, if all are powered off for 16 hours a day. A stop without a reboot still counts. Three tests required that a power-off
counts. They now require that it does not, and that the row expires after a stop of its whole retention.

**Test.** `ElapsedTimeTest.countsOnlyUptimeWhenEveryHostBootsWithItsClockAhead`,
`PartitionTimeTest.countsUptimeButNoDowntimeAcrossReboots`. `ElapsedTimeTest.countsDowntimeOfEveryHostTowardsRetention` is the
other run of the proof, and is expected to fail.
