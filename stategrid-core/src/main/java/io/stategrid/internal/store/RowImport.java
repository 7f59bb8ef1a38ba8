package io.stategrid.internal.store;

import java.util.List;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Fills an empty {@link CopyRows} from another mapping of the host, whose writer may be running,
 * paused or dead, also within a write. It runs on the target's writer thread.
 *
 * <p>Each row gets a version that its slot held during the import, with its release time, and then
 * the writes that the overlay held before. Older versions are not kept, so a read before that time
 * has no answer. The caller then applies all entries after those that the source had applied before
 * the import began, also over newer versions. From then on, every read at a time that those entries
 * have closed is right.
 */
public final class RowImport {
  /** The state of an import. */
  public enum Status {
    IN_PROGRESS,
    COMPLETE,

    /** The source is closed, corrupt, or stopped in a load. The target can only be closed. */
    FAILED
  }

  private final CopyReader source;
  private final long sourceRoot;
  private final CopyRows target;
  private final SegmentCopier copier;
  private @Nullable List<PendingRow> pendingRows;
  private @Nullable LongArrayList sourceTables;
  private int tableIndex;
  private @Nullable RowTable table;
  private int position;
  private int failedAttemptCount;
  private long copiedLength;
  private Status status = Status.IN_PROGRESS;

  /** Nothing else may write {@code target} until the import is complete. */
  public RowImport(CopyReader source, long sourceRoot, CopyRows target) {
    if (!target.getTables().isEmpty()) {
      throw new IllegalArgumentException("target must have no rows");
    }
    this.source = source;
    this.sourceRoot = sourceRoot;
    this.target = target;
    copier = new SegmentCopier(source, target.getMemory());
    if (source.getMemory().getHashSeed() != target.pool.getHashSeed()) {
      status = Status.FAILED;
    }
  }

  /**
   * Copies whole segments of up to 2 MiB until {@code byteBudget} is spent. It returns early
   * instead of waiting for new pages, which can take milliseconds each.
   */
  public Status copyRows(long byteBudget) {
    target.requireOpen();
    long remainingBytes = byteBudget;
    try {
      while (status == Status.IN_PROGRESS
          && remainingBytes > 0
          && target.getMemory().prepareGrowth()) {
        boolean hasProgress = takeStep();
        remainingBytes -= Math.max(1, copier.getCopiedLength());
        failedAttemptCount = hasProgress ? 0 : failedAttemptCount + 1;
        if (failedAttemptCount == RowLookup.MAX_ATTEMPTS
            || !source.isPlausibleScan(copiedLength)
            || !source.isOpen(sourceRoot)) {
          status = Status.FAILED;
        }
      }
    } catch (RuntimeException | Error failure) {
      target.pool.markFailed(failure);
      throw failure;
    }
    return status;
  }

  /** Returns the number of bytes that have been copied. */
  public long getCopiedLength() {
    return copiedLength;
  }

  private boolean takeStep() {
    long base = source.getMemory().getAddress(sourceRoot);
    if (pendingRows == null) {
      // This comes first, because each write may move to a slot that has already been copied.
      pendingRows = source.copyOverlay(sourceRoot, Long.MAX_VALUE, Long.MIN_VALUE, _ -> true);
      status = pendingRows == null ? Status.FAILED : status;
      return true;
    }
    if (sourceTables == null) {
      long lengthBefore = source.getMappedLength();
      LongArrayList tables = PartitionRoot.listTables(source.getMemory(), base);
      sourceTables = source.confirmMapped(lengthBefore) ? tables : null;
      return sourceTables != null;
    }
    if (tableIndex < sourceTables.size()) {
      return copyNextSegment(sourceTables.getLong(tableIndex));
    }
    // The mark covers the tombstones that were removed before their segments were copied.
    long purgedVersion = PartitionRoot.getPurgedVersion(base);
    target.raisePurgeMark(purgedVersion, PartitionRoot.getPurgedReleaseTimeNs(base));
    applyPendingRows(pendingRows);
    status = Status.COMPLETE;
    return true;
  }

  private void applyPendingRows(List<PendingRow> writes) {
    ExpandableArrayBuffer record = new ExpandableArrayBuffer();
    for (PendingRow write : writes) {
      RowData row = write.row();
      RowRecord.encode(row, record, 0);
      target.apply(write.routingKey(), record, 0, row.getVersion(), row.getReleaseTimeNs());
      target.flushWrites();
    }
  }

  private boolean copyNextSegment(long sourceTable) {
    if (table == null) {
      int tableId = TableRoot.getTableId(sourceTable);
      if (target.findTable(tableId) != null) {
        return false;
      }
      table = target.addTable(tableId);
    }
    long lengthBefore = source.getMappedLength();
    long structureVersion = TableRoot.getStructureVersion(sourceTable);
    long segment = TableRoot.getSegment(source.getMemory(), sourceTable, position);
    boolean hasValidRange = hasValidRange(segment);
    long copy = hasValidRange ? copier.copySegment(segment) : SegmentCopier.NO_SEGMENT;
    boolean isUnchanged = TableRoot.hasStructureVersion(sourceTable, structureVersion);
    if (!source.confirmMapped(lengthBefore) || !isUnchanged || copy == SegmentCopier.NO_SEGMENT) {
      if (hasValidRange) {
        copier.discardCopy();
      }
      return false;
    }
    table.appendSegment(copy, position, copier.getRowBytes());
    copiedLength += copier.getCopiedLength();
    position = RowTable.getRangeEnd(copy, position);
    if (position == RowTable.END_POSITION) {
      position = 0;
      table = null;
      tableIndex++;
    }
    return true;
  }

  /** Returns whether the range starts at {@code position}, in a directory that the source holds. */
  private boolean hasValidRange(long segment) {
    int depth = Segment.getDepth(segment);
    return depth <= RowTable.MAX_DEPTH
        && position % (RowTable.END_POSITION >>> depth) == 0
        && source.isPlausibleScan((long) Long.BYTES << depth);
  }
}
