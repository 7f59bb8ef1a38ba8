package io.stategrid.internal.cluster;

import io.stategrid.GridConfig;
import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.Set;

/** Decides from the seeds' answers whether a restarted sole voter may elect itself. */
final class SeedPoll {
  private static final long SOLE_VOTER_TIMEOUT_NS = 2_000_000_000;

  private final Member self;
  private final Set<InetSocketAddress> seeds;
  private final boolean canServeAlone;
  private final Set<InetSocketAddress> addressesWithoutNewerState = new HashSet<>();

  SeedPoll(GridConfig config, Member self) {
    this.self = self;
    seeds = new HashSet<>(config.getSeeds());
    canServeAlone = config.getRequiredBackups() == 0;
  }

  void onReply(HeartbeatReply reply, long acceptedVersion) {
    InetSocketAddress address = reply.sender().address();
    if (reply.coordinator() == null && reply.acceptedVersion() <= acceptedVersion) {
      addressesWithoutNewerState.add(address);
    } else {
      addressesWithoutNewerState.clear();
    }
  }

  /**
   * Returns whether a restarted sole voter may elect itself. Its directory may be an old copy from
   * before the group grew, which only other members can reveal.
   */
  boolean canResumeAlone(long nowNs) {
    return isSeedMajority(addressesWithoutNewerState)
        || (nowNs >= SOLE_VOTER_TIMEOUT_NS
            && (canServeAlone || !addressesWithoutNewerState.isEmpty()));
  }

  private boolean isSeedMajority(Set<InetSocketAddress> addresses) {
    int seedCount = 0;
    for (InetSocketAddress seed : seeds) {
      seedCount += addresses.contains(seed) || seed.equals(self.address()) ? 1 : 0;
    }
    return seeds.isEmpty() || seedCount > seeds.size() / 2;
  }
}
