package io.stategrid.internal.listener;

import io.stategrid.GridException;
import io.stategrid.Subscription;
import io.stategrid.Table;
import io.stategrid.VersionToken;
import io.stategrid.internal.caller.GuardedThread;
import io.stategrid.internal.clock.ClockBounds;
import io.stategrid.internal.copy.LocalReader;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.MessageReader;
import io.stategrid.internal.protocol.Partitioner;
import io.stategrid.internal.store.MemoryPool;
import io.stategrid.internal.stream.ConflationPolicy;
import io.stategrid.internal.stream.Frame;
import io.stategrid.internal.transfer.BlockPool;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.agrona.BitUtil;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Starts the subscriptions, scans and version waits of one member, from any thread, and feeds the
 * subscriptions on the agent thread. Without a subscription, a duty cycle costs it two branches.
 */
public final class ListenerAgent {
  /** Bounds the agent's work for each change. */
  private static final int MAX_SUBSCRIPTION_COUNT = 4096;

  private static final int MAX_BUFFER_SIZE = 1 << 30;

  private final MemberContext context;
  private final LocalReader localReader;
  private final ConflationPolicy conflation;
  private final int partitionCount;
  private final int maxSubscriptionCount;

  /** The channels whose rings the agent has not yet released. */
  private final Set<SubscriptionChannel> openChannels = ConcurrentHashMap.newKeySet();

  private final Queue<SubscriptionChannel> changedChannels = new ConcurrentLinkedQueue<>();
  private volatile boolean isClosed;
  private volatile boolean hasAgentEnded;

  // Only the agent thread uses the other fields.
  private final Map<SubscriptionChannel, SubscriptionWriter> writers = new HashMap<>();
  private final Set<SubscriptionWriter> busyWriters = new LinkedHashSet<>();

  /** By partition id, for the partitions that have a subscription. */
  private final Int2ObjectHashMap<ChangeFollower> followers = new Int2ObjectHashMap<>();

  private final BitSet nonEmptyFeeds = new BitSet();
  private final RequestWindow requestWindow = new RequestWindow();
  private final FeedBudget feedBudget = new FeedBudget();
  private final BlockPool blockPool;

  /** Buffers the entries that arrive after a gap in {@code memory}. */
  public ListenerAgent(
      MemberContext context,
      LocalReader localReader,
      ConflationPolicy conflation,
      MemoryPool memory) {
    this(context, localReader, conflation, memory, MAX_SUBSCRIPTION_COUNT);
  }

  ListenerAgent(
      MemberContext context,
      LocalReader localReader,
      ConflationPolicy conflation,
      MemoryPool memory,
      int maxSubscriptionCount) {
    blockPool = new BlockPool(memory);
    this.maxSubscriptionCount = maxSubscriptionCount;
    this.context = context;
    this.localReader = localReader;
    this.conflation = conflation;
    partitionCount = context.getConfig().getPartitionCount();
  }

  /** Subscribes to one routing key of {@code table}, or else to all. */
  public <T> Subscription<T> subscribe(Table<T> table, OptionalLong routingKey, int bufferSize) {
    GuardedThread.checkCallingThread();
    context.getDeclarationGate().requireDeclared(table);
    context.getTableFilter().requireCopied(table);
    if (bufferSize < Subscription.MIN_BUFFER_SIZE || bufferSize > MAX_BUFFER_SIZE) {
      throw new IllegalArgumentException(
          "bufferSize=%d must be between %d and %d"
              .formatted(bufferSize, Subscription.MIN_BUFFER_SIZE, MAX_BUFFER_SIZE));
    }
    List<Integer> partitionIds =
        routingKey.isPresent()
            ? List.of(Partitioner.getPartitionId(routingKey.getAsLong(), partitionCount))
            : IntStream.range(0, partitionCount).boxed().toList();
    Selection selection = new Selection(List.of(table), routingKey);
    SubscriptionChannel channel;
    synchronized (openChannels) {
      if (openChannels.size() >= maxSubscriptionCount && !isClosed) {
        throw new GridException(
            "this member has reached limit=" + maxSubscriptionCount + " of subscriptions");
      }
      channel =
          openChannel(selection, partitionIds, BitUtil.findNextPositivePowerOfTwo(bufferSize));
    }
    IntFunction<CopyScan> scanFactory =
        id -> new CopyScan(() -> localReader.openView(id), selection, false);
    return new SubscriptionReader<>(
        channel, table, () -> isClosed, sink -> createReader(channel, scanFactory, sink));
  }

  /**
   * Prepares a scan of copied {@code tables}: of one routing key, or else of all.
   *
   * @param progressHandler is called at short intervals while rows are being copied, and may throw
   */
  public PartitionScan startScan(
      int partitionId, OptionalLong routingKey, List<Table<?>> tables, Runnable progressHandler) {
    Selection selection = new Selection(tables, routingKey);
    CopyScan scan = new CopyScan(() -> localReader.openView(partitionId), selection, true);
    return new PartitionScan(this, partitionId, selection, scan, progressHandler);
  }

  public VersionWait startVersionWait(VersionToken token) {
    int partitionId = Partitioner.getPartitionId(token.routingKey(), partitionCount);
    return new VersionWait(context, localReader, partitionId, token.version());
  }

  /** Ends every subscription, now and from now on. Any thread may call this. */
  public void abandon() {
    isClosed = true;
  }

  /** Ends every subscription, after the agent's last duty cycle. */
  public void close() {
    abandon();
    hasAgentEnded = true;
    writers.clear();
    followers.clear();
    openChannels.forEach(this::releaseChannel);
  }

  /** Handles a frame, without changing it. Agent thread only. */
  public void onFrame(long memberId, Frame frame) {
    ClockBounds bounds =
        followers.isEmpty() ? null : context.observeClock(memberId, frame.getSendTimeNs());
    for (int i = 0; bounds != null && i < frame.getSectionCount(); i++) {
      Frame.Section section = frame.getSection(i);
      ChangeFollower follower = followers.get(section.partitionId);
      if (follower != null) {
        follower.onSection(memberId, bounds, section);
        nonEmptyFeeds.set(section.partitionId, follower.getFeed().hasItems());
      }
    }
  }

  /** Handles CHANGES, after its partition id. Agent thread only. */
  public void onChanges(int partitionId, MessageReader response) {
    ChangeFollower follower = followers.get(partitionId);
    if (follower != null) {
      follower.onChanges(response);
      nonEmptyFeeds.set(partitionId, follower.getFeed().hasItems());
    }
  }

  /** Returns whether this member needs frames for a subscription. Agent thread only. */
  public boolean hasSubscriptions() {
    return !writers.isEmpty();
  }

  /** Returns whether {@link #doWork} has nothing to do until the agent is woken. */
  public boolean isIdle() {
    return writers.isEmpty() && changedChannels.isEmpty();
  }

  public void doWork() {
    for (SubscriptionChannel channel; (channel = changedChannels.poll()) != null; ) {
      if (channel.isClosed()) {
        removeWriter(channel);
      } else if (!writers.containsKey(channel)) {
        addWriter(channel);
      }
    }
    if (writers.isEmpty()) {
      return;
    }
    conflation.announceSubscriptions();
    for (int id = nonEmptyFeeds.nextSetBit(0); id >= 0; id = nonEmptyFeeds.nextSetBit(id + 1)) {
      PartitionFeed feed = getFeed(id);
      feed.doWork();
      nonEmptyFeeds.set(id, feed.hasItems());
    }
    if (!busyWriters.isEmpty()) {
      busyWriters.removeIf(SubscriptionWriter::doWork);
    }
  }

  SubscriptionChannel openChannel(Selection selection, List<Integer> partitionIds, int bufferSize) {
    SubscriptionChannel channel =
        new SubscriptionChannel(selection, partitionIds, bufferSize, this::onChannelChanged);
    openChannels.add(channel);
    channel.notifyAgent();
    return channel;
  }

  ChannelReader createReader(
      SubscriptionChannel channel, IntFunction<CopyScan> scanFactory, ChannelReader.Sink sink) {
    long timeoutNs = context.getConfig().getReadTimeout().toNanos();
    return new ChannelReader(channel, scanFactory, context::readClockNs, timeoutNs, sink);
  }

  private void onChannelChanged(SubscriptionChannel channel) {
    if (hasAgentEnded) {
      releaseChannel(channel);
    } else {
      changedChannels.add(channel);
      context.getWaker().wake();
    }
  }

  private void releaseChannel(SubscriptionChannel channel) {
    if (openChannels.remove(channel)) {
      channel.releaseRing();
    }
  }

  private PartitionFeed getFeed(int partitionId) {
    return getFollower(partitionId).getFeed();
  }

  private ChangeFollower getFollower(int partitionId) {
    return Objects.requireNonNull(followers.get(partitionId));
  }

  private void addWriter(SubscriptionChannel channel) {
    SubscriptionWriter writer =
        new SubscriptionWriter(channel, this::getFeed, localReader, busyWriters);
    writers.put(channel, writer);
    busyWriters.add(writer);
    for (int tableId : channel.selection.tableIds) {
      conflation.addSubscription(tableId);
    }
    for (int id : channel.partitionIds) {
      if (!followers.containsKey(id)) {
        PartitionFeed feed = new PartitionFeed(context, id, localReader, feedBudget);
        followers.put(
            id,
            new ChangeFollower(
                context, requestWindow, blockPool, id, feed, conflation::isSubscribed));
      }
      getFollower(id).addWriter(writer);
    }
  }

  private void removeWriter(SubscriptionChannel channel) {
    releaseChannel(channel);
    SubscriptionWriter writer = writers.remove(channel);
    if (writer == null) {
      return;
    }
    busyWriters.remove(writer);
    for (int tableId : channel.selection.tableIds) {
      conflation.removeSubscription(tableId);
    }
    for (int id : channel.partitionIds) {
      getFeed(id).removeWriter(writer);
      if (!getFeed(id).hasWriters()) {
        getFollower(id).restart();
        followers.remove(id);
        nonEmptyFeeds.clear(id);
      }
    }
  }
}
