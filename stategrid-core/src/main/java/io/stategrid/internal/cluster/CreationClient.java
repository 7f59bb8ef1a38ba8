package io.stategrid.internal.cluster;

import static io.stategrid.internal.cluster.SeedList.describeAddresses;

import io.stategrid.internal.catalog.Catalog;
import io.stategrid.internal.cluster.ControlChannel.MessageType;
import io.stategrid.internal.cluster.CreationMessages.Reply;
import io.stategrid.internal.cluster.CreationMessages.Request;
import io.stategrid.internal.cluster.CreationMessages.SeedAddresses;
import io.stategrid.internal.transport.Transport;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Asks for a new cluster from outside. It never blocks: the caller polls it and decides when to
 * give up. The lowest seed decides; the others matter only while it is silent.
 */
public final class CreationClient {
  /**
   * A seed that has just started with an empty directory has not yet been contacted by its cluster.
   * This covers a failover of the coordinator and several of its notices to absent seeds.
   */
  public static final long MIN_SEED_UPTIME_NS = 2_000_000_000;

  private static final long RETRY_INTERVAL_NS = 100_000_000;
  private static final long REPLY_LIFETIME_NS = 1_000_000_000;

  private record Answer(CreationStatus status, long timeNs) {}

  private final Transport transport;
  private final ControlChannel channel;
  private final SeedList seeds;
  private final long requestId;
  private final Catalog catalog;
  private final Map<InetSocketAddress, Answer> answers = new HashMap<>();

  /** These knew no cluster at first, so the one that they know later may be this request's. */
  private final Set<InetSocketAddress> initiallyEmptySeeds = new HashSet<>();

  private CreationStatus status = CreationStatus.createWaiting("no seed has been asked yet");
  private long nextSendNs = Long.MIN_VALUE;
  private long creatorDeadlineNs = Long.MIN_VALUE;

  /** Creates a client whose {@code requestId} is random. */
  public CreationClient(Transport transport, SeedList seeds, long requestId) {
    this(transport, seeds, requestId, Catalog.EMPTY);
  }

  /** Creates a client whose cluster starts with {@code catalog}. */
  public CreationClient(Transport transport, SeedList seeds, long requestId, Catalog catalog) {
    this.catalog = catalog;
    this.transport = transport;
    this.seeds = seeds;
    this.requestId = requestId;
    channel = new ControlChannel(transport);
  }

  /** Sends and receives. A final status never changes. */
  public CreationStatus pollStatus(long nowNs) {
    if (status.isFinal()) {
      return status;
    }
    channel.pollReplies(
        MessageType.CREATION_REPLY,
        message -> {
          Reply reply = Reply.read(message.body());
          if (reply.requestId() == requestId) {
            answers.put(reply.target(), new Answer(reply.status(), nowNs));
            if (!reply.status().isFinal()) {
              initiallyEmptySeeds.add(reply.target());
            }
          }
        });
    if (nowNs >= nextSendNs) {
      if (nextSendNs == Long.MIN_VALUE) {
        creatorDeadlineNs = nowNs + REPLY_LIFETIME_NS;
      }
      nextSendNs = nowNs + RETRY_INTERVAL_NS;
      SeedAddresses addresses = SeedAddresses.copyFrom(seeds);
      for (InetSocketAddress target : seeds.getAddresses()) {
        Request request = new Request(requestId, target, addresses, MIN_SEED_UPTIME_NS, catalog);
        channel.send(target, MessageType.CREATION_REQUEST, request::write);
      }
    }
    transport.flush();
    answers.values().removeIf(answer -> nowNs - answer.timeNs() > REPLY_LIFETIME_NS);
    status = findStatus(nowNs);
    return status;
  }

  private CreationStatus findStatus(long nowNs) {
    List<InetSocketAddress> addresses = seeds.getAddresses();
    List<InetSocketAddress> unresolvedNames = seeds.getUnresolvedNames();
    Answer creatorAnswer = unresolvedNames.isEmpty() ? answers.get(addresses.getFirst()) : null;
    if (creatorAnswer != null) {
      return creatorAnswer.status();
    }
    CreationStatus undecided = null;
    for (InetSocketAddress address : addresses) {
      Answer answer = answers.get(address);
      if (answer != null && answer.status().isFinal() && nowNs > creatorDeadlineNs) {
        if (answer.status().kind() != CreationStatus.Kind.EXISTS
            || !initiallyEmptySeeds.contains(address)) {
          return answer.status();
        }
        undecided = answer.status();
      }
    }
    if (undecided != null) {
      return CreationStatus.createWaiting(
          "only the lowest seed can tell whether this request has created the cluster; "
              + undecided.description());
    }
    return unresolvedNames.isEmpty()
        ? CreationPoll.describeSilence(
            addresses.stream().filter(address -> !answers.containsKey(address)).toList())
        : CreationStatus.createWaiting(
            "the seed names " + describeAddresses(unresolvedNames) + " do not resolve yet");
  }
}
