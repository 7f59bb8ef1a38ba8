package io.stategrid.internal.listener;

import io.stategrid.GridException;
import io.stategrid.Subscription;
import io.stategrid.Table;
import io.stategrid.VersionToken;
import io.stategrid.internal.caller.BlockingCallQueue;
import io.stategrid.internal.caller.GuardedThread;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.Partitioner;
import io.stategrid.internal.protocol.TableFilter;
import io.stategrid.internal.stream.ConflationPolicy;
import io.stategrid.internal.stream.LocalReader;
import io.stategrid.internal.stream.StreamSubscriber;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.agrona.BitUtil;
import org.agrona.collections.ArrayListUtil;

/** Serves the subscriptions and version waits of one member. */
public final class ListenerAgent {
  /** Bounds the agent's work for each change. */
  private static final int MAX_SUBSCRIPTION_COUNT = 4096;

  /** Bounds the agent's work in each duty cycle. Further waits stay in their queue. */
  private static final int MAX_ACTIVE_WAIT_COUNT = 4096;

  private static final int MAX_BUFFER_SIZE = 1 << 30;

  private final MemberContext context;
  private final StreamSubscriber subscriber;
  private final LocalReader localReader;
  private final ConflationPolicy conflation;
  private final TableFilter tableFilter;
  private final PartitionFeed[] feeds;
  private final Queue<SubscriptionChannel> newChannels = new ConcurrentLinkedQueue<>();
  private final BlockingCallQueue<VersionWait> newWaits =
      new BlockingCallQueue<>(VersionWait::isDone, VersionWait::cancel);
  private final ArrayList<SubscriptionWriter> writers = new ArrayList<>();
  private final ArrayList<VersionWait> waits = new ArrayList<>();

  /** Includes the queued subscriptions. */
  private final AtomicInteger subscriptionCount = new AtomicInteger();

  private volatile boolean isClosed;

  public ListenerAgent(
      MemberContext context,
      StreamSubscriber subscriber,
      LocalReader localReader,
      ConflationPolicy conflation) {
    this.conflation = conflation;
    this.context = context;
    this.subscriber = subscriber;
    this.localReader = localReader;
    tableFilter = context.getTableFilter();
    feeds = new PartitionFeed[context.getConfig().getPartitionCount()];
    FeedBudget budget = new FeedBudget();
    Arrays.setAll(feeds, id -> new PartitionFeed(id, subscriber.getCopy(id), budget));
  }

  /** Subscribes to one routing key of {@code table}, or else to all. Any thread may call this. */
  public <T> Subscription<T> subscribe(Table<T> table, OptionalLong routingKey, int bufferSize) {
    GuardedThread.checkCallingThread();
    context.getDeclarationGate().requireDeclared(table);
    tableFilter.requireCopied(table);
    if (bufferSize < Subscription.MIN_BUFFER_SIZE || bufferSize > MAX_BUFFER_SIZE) {
      throw new IllegalArgumentException(
          "bufferSize=%d must be between %d and %d"
              .formatted(bufferSize, Subscription.MIN_BUFFER_SIZE, MAX_BUFFER_SIZE));
    }
    List<Integer> partitionIds =
        routingKey.isPresent()
            ? List.of(Partitioner.getPartitionId(routingKey.getAsLong(), feeds.length))
            : IntStream.range(0, feeds.length).boxed().toList();
    requireSubscriptionCount(subscriptionCount.get() + 1); // Before the buffer is allocated.
    SubscriptionChannel channel =
        new SubscriptionChannel(
            table, routingKey, partitionIds, BitUtil.findNextPositivePowerOfTwo(bufferSize));
    subscriptionCount.updateAndGet(count -> requireSubscriptionCount(count + 1));
    newChannels.add(channel);
    if (isClosed) {
      detachQueuedChannels();
    }
    return new SubscriptionReader<>(channel, localReader, table, () -> isClosed);
  }

  /**
   * Starts a wait, from any thread. The future is completed inside {@link #doWork}: with false if
   * the read timeout passes or the member closes.
   */
  public CompletableFuture<Boolean> awaitVersion(VersionToken token) {
    CompletableFuture<Boolean> future = new CompletableFuture<>();
    int partitionId = Partitioner.getPartitionId(token.routingKey(), feeds.length);
    newWaits.addCall(
        new VersionWait(context, subscriber.getCopy(partitionId), token.version(), future));
    return future;
  }

  public void doWork() {
    if (!waits.isEmpty() || !newWaits.isEmpty()) {
      serveWaits();
    }
    if (subscriptionCount.get() != 0) {
      serveSubscriptions();
    }
  }

  /** Ends every subscription, and every later wait. Any thread may call this. */
  public void abandon() {
    isClosed = true;
    newWaits.close();
  }

  /** Ends every subscription and wait, now and from now on. */
  public void close() {
    abandon();
    writers.forEach(writer -> writer.getChannel().detachAgent());
    writers.clear();
    waits.forEach(VersionWait::cancel);
    detachQueuedChannels();
  }

  /** Returns {@code count} unless it exceeds the limit. */
  private int requireSubscriptionCount(int count) {
    if (count > MAX_SUBSCRIPTION_COUNT && !isClosed) {
      throw new GridException(
          "this member has reached limit=" + MAX_SUBSCRIPTION_COUNT + " of subscriptions");
    }
    return count;
  }

  private void detachQueuedChannels() {
    for (SubscriptionChannel channel; (channel = newChannels.poll()) != null; ) {
      channel.detachAgent();
    }
  }

  private void serveWaits() {
    for (VersionWait wait;
        waits.size() < MAX_ACTIVE_WAIT_COUNT && (wait = newWaits.pollCall()) != null; ) {
      waits.add(wait);
    }
    for (int i = waits.size() - 1; i >= 0; i--) {
      if (waits.get(i).tryComplete(context.getNowNs())) {
        ArrayListUtil.fastUnorderedRemove(waits, i);
      }
    }
  }

  private void serveSubscriptions() {
    for (SubscriptionChannel channel; (channel = newChannels.poll()) != null; ) {
      SubscriptionWriter writer = new SubscriptionWriter(channel);
      writers.add(writer);
      channel.partitionIds.forEach(id -> feeds[id].addWriter(writer));
    }
    if (!writers.isEmpty()) {
      conflation.requestEveryChange();
    }
    for (PartitionFeed feed : feeds) {
      feed.doWork();
    }
    for (int i = writers.size() - 1; i >= 0; i--) {
      SubscriptionWriter writer = writers.get(i);
      if (writer.getChannel().isClosed) {
        writer.getChannel().partitionIds.forEach(id -> feeds[id].removeWriter(writer));
        writer.getChannel().detachAgent();
        ArrayListUtil.fastUnorderedRemove(writers, i);
        subscriptionCount.decrementAndGet();
      } else {
        writer.doWork(feeds);
      }
    }
  }
}
