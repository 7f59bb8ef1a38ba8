# The members of a starved host were marked down and up every few seconds

- **State:** Fixed.
- **Found by:** runs on 60 virtual machines, of which 7 lost 35 to 55% of their time to the hypervisor: up to 100 members were marked down in 30 s, with up to 280 cluster states.
  Each state costs each of the 240 processes about 1.2 ms.
- **Cause:** One timeout served all members. An owner that exceeded it also left the ring, so replicas moved to and from the host that had least time for that.
- **Fix:** While a host is slow for its stalls, its members are down, and leave a replica set that commits without them, after 3 s. It has no primary role then, and failovers follow the leases anyway.
  A link's delay moves replicas only if it has itself lasted 750 ms; before, an older verdict of any kind counted as that time.
- **Cost:** If such a host really fails, its backups are replaced up to 2.4 s later. A book whose source runs there also refuses orders that much later.
  If the primary fails while such a backup is silent, the failover waits for that backup.
- **Test:** `SlowHostsTest.pausesOfStarvedHostChangeNoMembership` and `spikeOfLinkDelayMovesNoReplicaOfStarvedHost`.
