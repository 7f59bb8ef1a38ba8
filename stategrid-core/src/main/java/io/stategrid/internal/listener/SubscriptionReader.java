package io.stategrid.internal.listener;

import io.stategrid.ChangeListener;
import io.stategrid.GridException;
import io.stategrid.Subscription;
import io.stategrid.Table;
import io.stategrid.internal.caller.GuardedThread;
import io.stategrid.internal.schema.HandleRing;
import io.stategrid.internal.schema.RowBuffer;
import io.stategrid.internal.store.RowRecord;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** The subscriber's side of a subscription: it passes the events of a channel to a listener. */
final class SubscriptionReader<T> implements Subscription<T> {
  /** A listener that stores its rows uses them again after any number of calls. */
  private static final int ROW_HANDLE_COUNT = 1021;

  /** No message tells a pending snapshot that the copy has advanced. */
  private static final long COPY_POLL_INTERVAL_NS = 200_000;

  private final SubscriptionChannel channel;
  private final Table<T> table;
  private final RowBuffer<T> row;
  private final HandleRing<RowBuffer<T>> rowHandles;
  private final ChannelReader events;
  private final AtomicBoolean isPolling = new AtomicBoolean();

  /** Not null during a poll. */
  private @Nullable ChangeListener<T> currentListener;

  private volatile boolean hasAllSnapshots;

  SubscriptionReader(
      SubscriptionChannel channel,
      Table<T> table,
      Function<ChannelReader.Sink, ChannelReader> readerFactory) {
    this.channel = channel;
    this.table = table;
    row = new RowBuffer<>(table);
    rowHandles = row.createRowHandles(ROW_HANDLE_COUNT, false);
    events = readerFactory.apply(new ListenerSink());
  }

  @Override
  public int poll(ChangeListener<T> listener) {
    return pollEvents(listener, 0);
  }

  @Override
  public int poll(ChangeListener<T> listener, long timeout, TimeUnit unit) {
    GuardedThread.checkCallingThread();
    return pollEvents(listener, unit.toNanos(timeout));
  }

  @Override
  public boolean hasAllSnapshots() {
    return hasAllSnapshots;
  }

  @Override
  public void close() {
    channel.close();
  }

  private int pollEvents(ChangeListener<T> listener, long timeoutNs) {
    boolean isClosed = channel.isClosed();
    if (isClosed || !isPolling.compareAndSet(false, true)) {
      throw new IllegalStateException(
          "the subscription to table=" + table + (isClosed ? " is closed" : " is being polled"));
    }
    try {
      int count = deliverEvents(listener);
      return count == 0 && timeoutNs > 0 ? awaitEvents(listener, timeoutNs) : count;
    } finally {
      isPolling.setRelease(false);
    }
  }

  private int awaitEvents(ChangeListener<T> listener, long timeoutNs) {
    int count = 0;
    for (long remainingNs = timeoutNs;
        count == 0
            && remainingNs > 0
            && !channel.isClosed()
            && !Thread.currentThread().isInterrupted(); ) {
      long maxWaitNs = events.hasPendingSnapshot() ? COPY_POLL_INTERVAL_NS : remainingNs;
      remainingNs -= channel.awaitMessage(Math.min(remainingNs, maxWaitNs));
      count = deliverEvents(listener);
    }
    return count;
  }

  private int deliverEvents(ChangeListener<T> listener) {
    boolean hadMemberClosed = channel.isMemberClosed();
    int count = -1;
    currentListener = listener;
    try {
      count = events.poll();
    } finally {
      currentListener = null;
      if (count < 0) {
        close();
      }
    }
    if (hadMemberClosed && count == 0) {
      throw new GridException("the member has closed");
    }
    return count;
  }

  private final class ListenerSink implements ChannelReader.Sink {
    @Override
    public void onSnapshot(int partitionId, CopySnapshot snapshot, Runnable progressHandler) {
      ChangeListener<T> listener = Objects.requireNonNull(currentListener);
      snapshot.forEachRow(
          table,
          (routingKey, snapshotRow) -> {
            listener.onSnapshotRow(routingKey, snapshotRow);
            progressHandler.run();
          });
      hasAllSnapshots = events.hasAllSnapshots();
      listener.onSnapshotEnd(partitionId);
    }

    @Override
    public void onChange(DirectBuffer buffer, int offset, int length) {
      ChangeListener<T> listener = Objects.requireNonNull(currentListener);
      long version = buffer.getLong(offset + ChangeRecord.VERSION_OFFSET);
      long routingKey = buffer.getLong(offset + ChangeRecord.ROUTING_KEY_OFFSET);
      for (int record = offset + ChangeRecord.HEADER_LENGTH; record < offset + length; ) {
        record = RowRecord.decode(buffer, record, row.getData());
        row.getData().setVersion(version);
        RowBuffer<T> handle = rowHandles.lend();
        try {
          listener.onChange(routingKey, handle);
        } finally {
          handle.revoke();
        }
      }
    }

    @Override
    public void onOverflow(int partitionId) {
      hasAllSnapshots = false;
      Objects.requireNonNull(currentListener).onOverflow(partitionId);
    }
  }
}
