# N123: a voter's restart waited while the third voter's link dropped long packets

- **Found by:** simulation of [an earlier fix](bug-new-uniform-loss-moves-roles.md), which lets that host keep its vote.
- **Symptom:** With three hosts, of which one lost all packets above 1,500 bytes, another host's restart waited until the link was repaired.
- **Cause:** After a restart, all three voters must sync a proposal. It was one datagram with the whole cluster state.
- **Failed attempt:** Taking that host's vote, which caused a worse outage; see the earlier fix.
- **Fix:** If a majority has synced a proposal that is still uncommitted, the leader also sends it to the others as a manifest of 1,000-byte fragments.
  Receivers already accepted fragments of any length, so no message changed. The condition keeps a leader whose own link is at fault from committing.
- **States above 64 KiB** needed three more changes. A long manifest is split in turn. Manifests of short and of long fragments have separate
  assemblies. And the degraded voter could win the election, since its cached catalog had kept it current; its own uncommitted proposal then
  made it the only possible leader. After that proposal has timed out, it now sends the next one in short packets, and resigns once that commits.
- **What remains:** A link that drops nearly
  everything delays a restart as a silent host does.
- **Wrong guess:** That dropping long packets suffices on real processes. With 240 partitions the host was removed, presumably since its heartbeats
  were long too, and restarts worked. It had to lose its roles to packet loss first.
- **Test:** `DegradedHostTest.votersRestartWhileThirdVoterDropsLongPackets`, which was expected to fail, and `oneVoterRestartsBesideDegradedHost`.
  `votersRestartBesideSmallMtuWithStateAbove64KiB` covers 1,000 and 2,500 tables, in simulation only.
  On real processes, a restart had not joined after 20 s before the fix (1 run). With it, 6 restarts in 2 runs joined in 2.0 to 3.2 s.
