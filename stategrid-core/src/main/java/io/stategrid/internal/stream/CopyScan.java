package io.stategrid.internal.stream;

import io.stategrid.Table;
import io.stategrid.internal.store.CopyRows;
import io.stategrid.internal.store.RowData;
import io.stategrid.internal.store.RowRecord;
import io.stategrid.internal.stream.CopySnapshot.ReadPoint;
import io.stategrid.internal.stream.PinnedVersion.SavedRow;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Attempts to scan one partition's copy, on any one thread. A scan sees only released versions, so
 * no later read sees older ones.
 *
 * <p>An attempt normally needs nothing from the agent, and reads as of {@code min(low, closed)}.
 * The copy keeps old versions only briefly, so a long attempt can fail on a busy partition. One
 * that is given a {@link PinnedVersion} may take any time.
 */
public final class CopyScan {
  /** The number of rows between two calls of the progress handler. */
  private static final int PROGRESS_INTERVAL = 256;

  private final LocalReader reader;
  private final int partitionId;
  private final OptionalLong routingKey;
  private final List<Table<?>> tables;
  private final Runnable progressHandler;

  /** The view on whose clock {@link #requiredTimeNs} is. */
  private @Nullable CopyView requiredView;

  private long requiredTimeNs;
  private long rowCount;
  private boolean hasVisitedRows;

  /**
   * Prepares a scan of copied {@code tables}: of one routing key, or else of all.
   *
   * @param progressHandler is called at short intervals during an attempt
   */
  public CopyScan(
      LocalReader reader,
      int partitionId,
      OptionalLong routingKey,
      List<Table<?>> tables,
      Runnable progressHandler) {
    this.reader = reader;
    this.partitionId = partitionId;
    this.routingKey = routingKey;
    this.tables = tables;
    this.progressHandler = progressHandler;
  }

  /** Returns the released rows, however stale they are; null if the copy has no answer now. */
  public @Nullable CopySnapshot tryScan(@Nullable PinnedVersion pin) {
    CopyView view = reader.getView(partitionId);
    return view == null ? null : scanView(view, Long.MIN_VALUE, pin);
  }

  /**
   * Returns rows that are as fresh as a read during the first attempt had to be, or null. Because
   * that requirement stands still, repeated attempts succeed even on a copy that always lags.
   */
  public @Nullable CopySnapshot tryFreshScan(@Nullable PinnedVersion pin) {
    hasVisitedRows = false;
    CopyView view = reader.getView(partitionId);
    if (view == null) {
      return null;
    }
    long highNs = view.bounds.getHighNs(reader.readClockNs());
    long timeNs = Math.max(highNs - reader.getStalenessNs(), view.getFloorNs());
    requiredTimeNs = view == requiredView ? Math.min(requiredTimeNs, timeNs) : timeNs;
    requiredView = view;
    return scanView(view, requiredTimeNs, pin);
  }

  /** Returns whether an attempt with {@code pin} would fail now, and can succeed after a wait. */
  public boolean isAwaitingRelease(PinnedVersion pin) {
    CopyView view = pin.view;
    return pin.position.version() > view.baseVersion
        && pin.position.releaseTimeNs() > getReleasedTimeNs(view)
        && reader.getView(partitionId) == view;
  }

  /** Returns whether the last fresh scan found the copy fresh, and so started on its rows. */
  public boolean hasVisitedRows() {
    return hasVisitedRows;
  }

  private @Nullable CopySnapshot scanView(
      CopyView view, long minReadTimeNs, @Nullable PinnedVersion pin) {
    CopySnapshot snapshot;
    if (pin == null) {
      long readTimeNs = getReleasedTimeNs(view);
      snapshot =
          readTimeNs < minReadTimeNs
              ? null
              : copyRows(
                  view,
                  new ReadPoint(view.epoch, view.baseVersion, readTimeNs),
                  readTimeNs,
                  Long.MAX_VALUE);
    } else {
      snapshot = pin.view != view || pin.closedTimestampNs < minReadTimeNs ? null : scanPinned(pin);
    }
    VarHandle.acquireFence(); // The row loads precede the validation.
    return reader.getView(partitionId) == view ? snapshot : null;
  }

  /** Takes each row from the copy if it is still unchanged, and otherwise from the saved ones. */
  private @Nullable CopySnapshot scanPinned(PinnedVersion pin) {
    CopyView view = pin.view;
    long version = pin.position.version();
    CopySnapshot snapshot =
        copyRows(view, new ReadPoint(view.epoch, version, Long.MIN_VALUE), Long.MAX_VALUE, version);
    if (snapshot == null) {
      return null;
    }
    Map<ByteBuffer, SavedRow> missingRows = new HashMap<>();
    for (SavedRow saved : pin.savedRows) {
      missingRows.put(encodeKey(saved.routingKey(), saved.row()), saved);
      recordProgress();
    }
    if (pin.isClosed()) {
      return null;
    }
    pin.close();
    for (Table<?> table : missingRows.isEmpty() ? List.<Table<?>>of() : tables) {
      snapshot.visitRows(
          table.getId(),
          new RowData(),
          (rowRoutingKey, row) -> {
            missingRows.remove(encodeKey(rowRoutingKey, row));
            recordProgress();
          });
    }
    missingRows.values().forEach(saved -> addRow(snapshot, saved.routingKey(), saved.row()));
    return isAwaitingRelease(pin) ? null : snapshot;
  }

  /** Copies the rows as of {@code readTimeNs}, except those newer than {@code maxVersion}. */
  private @Nullable CopySnapshot copyRows(
      CopyView view, ReadPoint point, long readTimeNs, long maxVersion) {
    hasVisitedRows = true;
    CopySnapshot snapshot = new CopySnapshot(tables, point);
    CopyRows.RowVisitor visitor =
        new CopyRows.RowVisitor() {
          @Override
          public void onRow(long rowRoutingKey, RowData row) {
            if (row.getVersion() <= maxVersion) {
              addRow(snapshot, rowRoutingKey, row);
            } else {
              recordProgress();
            }
          }

          @Override
          public void onSegment() {
            progressHandler.run();
          }
        };
    for (Table<?> table : tables) {
      if (!view.rows.scan(table.getId(), routingKey, readTimeNs, view.baseVersion, visitor)) {
        return null;
      }
    }
    return snapshot;
  }

  private void addRow(CopySnapshot snapshot, long rowRoutingKey, RowData row) {
    snapshot.addRow(rowRoutingKey, row);
    recordProgress();
  }

  private void recordProgress() {
    if (++rowCount % PROGRESS_INTERVAL == 0) {
      progressHandler.run();
    }
  }

  private long getReleasedTimeNs(CopyView view) {
    long lowNs = view.bounds.getLowNs(reader.readClockNs());
    return Math.min(lowNs, reader.getClosedTimestampNs(partitionId));
  }

  private static ByteBuffer encodeKey(long rowRoutingKey, RowData row) {
    byte[] bytes = new byte[Long.BYTES + RowRecord.getEncodedKeyLength(row)];
    UnsafeBuffer buffer = new UnsafeBuffer(bytes);
    buffer.putLong(0, rowRoutingKey);
    RowRecord.encodeKey(row, buffer, Long.BYTES);
    return ByteBuffer.wrap(bytes);
  }
}
