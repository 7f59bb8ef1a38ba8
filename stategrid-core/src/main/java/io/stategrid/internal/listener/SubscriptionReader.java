package io.stategrid.internal.listener;

import io.stategrid.ChangeListener;
import io.stategrid.GridException;
import io.stategrid.Subscription;
import io.stategrid.Table;
import io.stategrid.internal.schema.RowBuffer;
import io.stategrid.internal.store.RowRecord;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** The subscriber's side of a subscription: it passes the events of a channel to a listener. */
final class SubscriptionReader<T> implements Subscription<T> {
  private final SubscriptionChannel channel;
  private final Table<T> table;
  private final BooleanSupplier isMemberClosed;
  private final RowBuffer<T> row;
  private final ChannelReader events;
  private final AtomicBoolean isPolling = new AtomicBoolean();

  /** Not null during a poll. */
  private @Nullable ChangeListener<T> currentListener;

  private volatile boolean hasAllSnapshots;

  SubscriptionReader(
      SubscriptionChannel channel,
      Table<T> table,
      BooleanSupplier isMemberClosed,
      Function<ChannelReader.Sink, ChannelReader> readerFactory) {
    this.channel = channel;
    this.table = table;
    this.isMemberClosed = isMemberClosed;
    row = new RowBuffer<>(table);
    events = readerFactory.apply(new ListenerSink());
  }

  @Override
  public int poll(ChangeListener<T> listener) {
    boolean isClosed = channel.isClosed();
    if (isClosed || !isPolling.compareAndSet(false, true)) {
      throw new IllegalStateException(
          "the subscription to table=" + table + (isClosed ? " is closed" : " is being polled"));
    }
    boolean hasMemberClosed = isMemberClosed.getAsBoolean();
    int count = -1;
    currentListener = listener;
    try {
      count = events.poll();
    } finally {
      currentListener = null;
      if (count < 0) {
        close();
      }
      isPolling.set(false);
      releaseRingIfClosed();
    }
    if (hasMemberClosed && count == 0) {
      throw new GridException("the member has closed");
    }
    return count;
  }

  @Override
  public boolean hasAllSnapshots() {
    return hasAllSnapshots;
  }

  @Override
  public void close() {
    channel.close();
    releaseRingIfClosed();
  }

  /** The flag stays set, so that no later poll reads the ring. */
  private void releaseRingIfClosed() {
    if (channel.isClosed() && isPolling.compareAndSet(false, true)) {
      channel.releaseRing();
    }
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
        RowBuffer<T> handle = row.lendOnce();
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
