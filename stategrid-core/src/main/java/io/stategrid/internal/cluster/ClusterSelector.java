package io.stategrid.internal.cluster;

import static io.stategrid.internal.cluster.SeedList.describeAddresses;
import static java.util.stream.Collectors.joining;

import io.stategrid.internal.cluster.ControlChannel.MessageType;
import io.stategrid.internal.consensus.WireReader;
import io.stategrid.internal.consensus.WireWriter;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides which cluster the seeds denote, for a process whose directory names none.
 *
 * <p>A foreign cluster with the same name and secret may run at a seed's address, so one answer is
 * no proof. Seeds that answer for different clusters select none. Otherwise a cluster is selected
 * if enough seeds answer for it, or are <em>recognized</em> by it as its own seeds or members.
 * Recognition also covers seeds that have all lost their directories, and that a member of their
 * cluster contacts. Each address of a name is a seed.
 */
final class ClusterSelector {
  /** Asks the process at {@code target} for its cluster, and which of {@code seeds} it knows. */
  record Query(InetSocketAddress target, List<InetSocketAddress> seeds) {
    void write(WireWriter writer) {
      writer.writeAddress(target).writeList(seeds, writer::writeAddress);
    }

    static Query read(WireReader reader) {
      return new Query(reader.readAddress(), reader.readList(reader::readAddress));
    }
  }

  /**
   * The outcome so far.
   *
   * @param clusterId the selected cluster, or 0
   * @param obstacle why no cluster is selected although one has answered, or null
   */
  record Selection(long clusterId, @Nullable String obstacle) {}

  private record Answer(long clusterId, Set<InetSocketAddress> recognizedSeeds, long timeNs) {}

  /** How long a silent seed, or a member that is not a seed, has to reveal a second cluster. */
  private static final long SILENCE_TIMEOUT_NS = 1_000_000_000;

  /** An address that has been silent for this long counts as it would after a restart. */
  private static final long ANSWER_LIFETIME_NS = 5_000_000_000L;

  private static final long MIN_ROUND_INTERVAL_NS = 20_000_000;
  private static final long INTERVAL_PER_ADDRESS_NS = 1_000_000;
  private static final int LATE_INTERVAL_FACTOR = 5;
  private static final int MAX_CONTACT_COUNT = 16;

  private final SeedList seeds;
  private final ControlChannel channel;
  private final @Nullable InetSocketAddress ownAddress;
  private final Map<InetSocketAddress, Answer> answers = new LinkedHashMap<>();
  private final LinkedHashSet<InetSocketAddress> contacts = new LinkedHashSet<>();
  private List<InetSocketAddress> queriedSeeds = List.of();
  private long silenceDeadlineNs = Long.MAX_VALUE;
  private long nextRoundNs = Long.MIN_VALUE;

  /** {@code ownAddress} is null for a process that is not a member. */
  ClusterSelector(SeedList seeds, ControlChannel channel, @Nullable InetSocketAddress ownAddress) {
    this.seeds = seeds;
    this.channel = channel;
    this.ownAddress = ownAddress;
  }

  /** Also queries the member at {@code address}, which has sent a message with a cluster id. */
  void addContact(InetSocketAddress address) {
    if (contacts.add(address) && contacts.size() > MAX_CONTACT_COUNT) {
      contacts.removeFirst();
    }
  }

  /** Records an answer, whose seeds are those that its cluster recognizes. */
  void onAnswer(long clusterId, Query answer, long nowNs) {
    answers.put(answer.target(), new Answer(clusterId, Set.copyOf(answer.seeds()), nowNs));
  }

  /** Sends the next round of queries if it is due, and returns whether it was. */
  boolean sendQueries(long nowNs) {
    if (nowNs < nextRoundNs) {
      return false;
    }
    List<InetSocketAddress> seedAddresses = seeds.getAddresses();
    Set<InetSocketAddress> targets = new LinkedHashSet<>(seedAddresses);
    targets.addAll(contacts);
    targets.remove(ownAddress);
    answers.keySet().retainAll(targets);
    answers.values().removeIf(answer -> nowNs - answer.timeNs() > ANSWER_LIFETIME_NS);
    long intervalNs = Math.max(MIN_ROUND_INTERVAL_NS, targets.size() * INTERVAL_PER_ADDRESS_NS);
    if (!queriedSeeds.containsAll(seedAddresses)) {
      silenceDeadlineNs = nowNs + SILENCE_TIMEOUT_NS + intervalNs;
    }
    queriedSeeds = seedAddresses;
    nextRoundNs = nowNs + intervalNs * (hasSilenceTimedOut(nowNs) ? LATE_INTERVAL_FACTOR : 1);
    Map<Long, List<InetSocketAddress>> unconfirmedByCluster = new HashMap<>(Map.of(0L, List.of()));
    for (InetSocketAddress target : targets) {
      List<InetSocketAddress> unconfirmed =
          unconfirmedByCluster.computeIfAbsent(
              getClusterId(target),
              id -> seedAddresses.stream().filter(seed -> getClusterId(seed) != id).toList());
      Query query = new Query(target, unconfirmed);
      channel.send(target, MessageType.CLUSTER_QUERY, query::write);
    }
    return true;
  }

  Selection selectCluster(long nowNs) {
    Map<Long, List<InetSocketAddress>> clusters = groupByCluster(queriedSeeds);
    long seedClusterId = clusters.size() == 1 ? clusters.keySet().iterator().next() : 0;
    if (seedClusterId != 0 && hasSeedMajority(seedClusterId)) {
      return new Selection(isSurveyComplete(nowNs) ? seedClusterId : 0, null);
    }
    Map<Long, List<InetSocketAddress>> contactClusters = groupByCluster(List.copyOf(contacts));
    contactClusters.forEach((clusterId, addresses) -> {
      if (hasEnoughSeeds(clusterId)) {
        clusters.putIfAbsent(clusterId, addresses);
      }
    });
    if (clusters.size() > 1) {
      return new Selection(0, describeConflict(clusters));
    }
    Map<Long, List<InetSocketAddress>> candidates = clusters.isEmpty() ? contactClusters : clusters;
    return candidates.entrySet().stream()
        .findFirst()
        .map(entry -> checkCandidate(entry.getKey(), entry.getValue(), nowNs))
        .orElse(new Selection(0, null));
  }

  /** Returns whether every seed has answered, or has had the time to. */
  boolean isSurveyComplete(long nowNs) {
    return hasSilenceTimedOut(nowNs)
        || (seeds.getUnresolvedNames().isEmpty()
            && seeds.getAddresses().stream().allMatch(this::hasAnswered));
  }

  boolean hasSeenCluster() {
    return answers.values().stream().anyMatch(answer -> answer.clusterId() != 0);
  }

  List<InetSocketAddress> getAnsweringSeeds() {
    return queriedSeeds.stream().filter(answers::containsKey).toList();
  }

  private Selection checkCandidate(long clusterId, List<InetSocketAddress> addresses, long nowNs) {
    boolean isAtSeed = !Collections.disjoint(addresses, queriedSeeds);
    if (!(isAtSeed ? isSurveyComplete(nowNs) : hasSilenceTimedOut(nowNs))) {
      return new Selection(0, null);
    }
    if (hasEnoughSeeds(clusterId)) {
      return new Selection(clusterId, null);
    }
    String obstacle =
        ("clusterId=%x at %s may be a foreign cluster: it has no seed or member at %s, and those"
             + " seeds do not answer for it. If it is the right cluster, leave them out of seeds")
            .formatted(
                clusterId,
                describeAddresses(addresses),
                describeAddresses(findUnrecognizedSeeds(clusterId)));
    return new Selection(0, hasSilenceTimedOut(nowNs) ? obstacle : null);
  }

  /**
   * Returns whether the cluster accounts for every seed, or else for at least two and for more than
   * are silent. Seeds that run without a cluster may be new members, and count for neither side.
   */
  private boolean hasEnoughSeeds(long clusterId) {
    List<InetSocketAddress> unrecognized = findUnrecognizedSeeds(clusterId);
    int recognizedCount = queriedSeeds.size() - unrecognized.size();
    long silentCount = unrecognized.stream().filter(seed -> !hasAnswered(seed)).count();
    return unrecognized.isEmpty() || recognizedCount > Math.max(1, silentCount);
  }

  private boolean hasAnswered(InetSocketAddress address) {
    return answers.containsKey(address) || address.equals(ownAddress);
  }

  private boolean hasSilenceTimedOut(long nowNs) {
    return nowNs >= silenceDeadlineNs;
  }

  private boolean hasSeedMajority(long clusterId) {
    return queriedSeeds.stream().filter(seed -> getClusterId(seed) == clusterId).count()
        > queriedSeeds.size() / 2;
  }

  private List<InetSocketAddress> findUnrecognizedSeeds(long clusterId) {
    List<InetSocketAddress> unrecognized = new ArrayList<>(queriedSeeds);
    unrecognized.removeIf(seed -> getClusterId(seed) == clusterId);
    for (Answer answer : answers.values()) {
      if (answer.clusterId() == clusterId) {
        unrecognized.removeAll(answer.recognizedSeeds());
      }
    }
    return unrecognized;
  }

  private long getClusterId(InetSocketAddress address) {
    Answer answer = answers.get(address);
    return answer == null ? 0 : answer.clusterId();
  }

  private Map<Long, List<InetSocketAddress>> groupByCluster(List<InetSocketAddress> addresses) {
    Map<Long, List<InetSocketAddress>> clusters = new TreeMap<>();
    for (InetSocketAddress address : addresses) {
      if (getClusterId(address) != 0) {
        clusters.computeIfAbsent(getClusterId(address), _ -> new ArrayList<>()).add(address);
      }
    }
    return clusters;
  }

  private static String describeConflict(Map<Long, List<InetSocketAddress>> clusters) {
    return clusters.entrySet().stream()
        .map(entry ->
            "clusterId=%x at %s".formatted(entry.getKey(), describeAddresses(entry.getValue())))
        .collect(
            joining(
                " and ",
                "the seeds lead to different clusters: ",
                ". Stop the foreign cluster, or remove its addresses from seeds"));
  }
}
