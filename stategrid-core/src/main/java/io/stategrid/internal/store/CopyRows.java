package io.stategrid.internal.store;

import java.lang.invoke.VarHandle;
import java.util.List;
import java.util.OptionalLong;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;

/**
 * The local copy of one partition's copied tables, with the recent versions of each row. The pool's
 * writer thread changes it. Any thread may call {@link #read} and {@link #scan}, which take no lock
 * and never wait for the writer.
 *
 * <p>A version is <em>visible</em> if {@code version <= baseVersion || releaseTimeNs <=
 * readTimeNs}. Versions up to {@code baseVersion} were released on another owner's clock. Above it,
 * release times must not fall as versions rise, and {@code baseVersion} must not separate two
 * versions of a row that have the same release time.
 */
public final class CopyRows extends PartitionRows {
  /** Only a change of the table's structure during an attempt causes another one. */
  private static final int MAX_ATTEMPTS = 256;

  /** Ends a walk through memory that is no longer an undo ring, after the pool was closed. */
  private static final int MAX_UNDO_STEPS = 1 << 16;

  private static final int PURGE_SLOT_BUDGET = 512;

  /** Purging in proportion to the deletes bounds the tombstones at any rate of deletes. */
  private static final int DELETES_PER_PURGE = 64;

  private final UndoRing undoRing;
  private final RowPrefetcher prefetcher;
  private long maxPurgeVersion = Slot.NO_VERSION;
  private int deleteCount;

  // The newest delete whose tombstone was removed. A key without a slot may have existed before it.
  private volatile long purgedVersion = Slot.NO_VERSION;
  private volatile long purgedReleaseTimeNs = Slot.ALWAYS_RELEASED;

  private final RowSweeper.Policy tombstonePolicy =
      new RowSweeper.Policy() {
        @Override
        public boolean isRemovable(long slot) {
          return Slot.getValueLength(Slot.getHeader(slot)) == Slot.ABSENT;
        }

        @Override
        public void beforeRemoval(long slot) {
          if (Slot.getVersion(slot) > purgedVersion) {
            purgedReleaseTimeNs = Slot.getReleaseTimeNs(slot);
            purgedVersion = Slot.getVersion(slot);
          }
        }
      };

  /** Receives the rows of a scan. */
  @FunctionalInterface
  public interface RowVisitor {
    /** The content of {@code row} is valid only during the call. */
    void onRow(long routingKey, RowData row);

    /** Called for each segment, also if none of its rows is selected. */
    default void onSegment() {}
  }

  public CopyRows(CopyMemory memory) {
    super(memory.getPool());
    undoRing = memory.getUndoRing();
    prefetcher = memory.getPrefetcher();
  }

  /**
   * Adds a {@link RowRecord} as the newest version of its row, and returns the record's end offset.
   * A delete leaves a tombstone until {@link #purgeTombstones}.
   */
  public int apply(
      long routingKey, DirectBuffer buffer, int recordOffset, long version, long releaseTimeNs) {
    // ALWAYS_RELEASED selects a load.
    long timeNs = Math.max(releaseTimeNs, Slot.ALWAYS_RELEASED + 1);
    return addWrite(routingKey, buffer, recordOffset, version, timeNs);
  }

  /**
   * Stores a {@link RowRecord} as visible at every read time, and returns its end offset. It keeps
   * no older version, so the result of a concurrent read must be discarded.
   */
  public int load(long routingKey, DirectBuffer buffer, int recordOffset, long version) {
    return addWrite(routingKey, buffer, recordOffset, version, Slot.ALWAYS_RELEASED);
  }

  /**
   * Fills in the newest visible version of the row that has the table id and key of {@code row}:
   * presence, value, version and release time. A deleted row has those of its delete until the
   * tombstone is purged, and then version 0, like a row that never existed. The release time is
   * {@link Long#MIN_VALUE} for version 0, a loaded row, or a version up to {@code baseVersion}.
   *
   * @return false, with unspecified content in {@code row}, if the version is no longer kept, the
   *     retries are exhausted, or the copy is closed
   */
  public boolean read(long routingKey, RowData row, long readTimeNs, long baseVersion) {
    return read(routingKey, row, readTimeNs, baseVersion, false);
  }

  /** Reads a row. With {@code isPrefetched}, it loads no cache line speculatively. */
  public boolean read(long routingKey, RowData row, long readTimeNs, long baseVersion, boolean isPrefetched) {
    RowTable table = tables.findTable(row.getTableId());
    if (table == null) {
      setNeverWritten(row);
    } else if (!readRow(table, routingKey, row, readTimeNs, baseVersion, isPrefetched)) {
      return false;
    }
    return (row.isPresent() || isPurgeVisible(row.getVersion(), readTimeNs, baseVersion))
        && !tables.isClosed();
  }

  /** Starts to load the slot of {@code row}, so that the misses of several reads overlap. */
  public void prefetch(long routingKey, RowData row) {
    RowTable table = tables.findTable(row.getTableId());
    if (table != null) {
      long hash = KeyHash.getHash(routingKey, row, pool.getHashSeed());
      Segment.prefetchHomeSlot(pool, table.getSegment(RowTable.getPosition(hash)), hash, row);
    }
  }

  /** Returns the prefetcher that all copies of the member share. */
  public RowPrefetcher getPrefetcher() {
    return prefetcher;
  }

  /**
   * Passes each present row of a table, or of one routing key in it, to {@code visitor} once, in no
   * particular order. The rows are a snapshot if all visible versions were applied before the call.
   * It visits all slots of the table, also with a {@code routingKey}.
   *
   * @return false if the scan is incomplete, for a reason for which {@link #read} has no answer
   */
  public boolean scan(
      int tableId, OptionalLong routingKey, long readTimeNs, long baseVersion, RowVisitor visitor) {
    RowTable table = tables.findTable(tableId);
    if (table != null) {
      KeyScanner scanner = new KeyScanner(pool, table, routingKey, new ExpandableArrayBuffer());
      RowData row = new RowData();
      while (!scanner.isDone()) {
        if (!loadSegment(scanner) || tables.isClosed()) {
          return false;
        }
        visitor.onSegment();
        for (; scanner.hasKey(); scanner.skipKey()) {
          long rowRoutingKey = scanner.getKey(row);
          if (!read(rowRoutingKey, row, readTimeNs, baseVersion)) {
            return false;
          }
          if (row.isPresent()) {
            visitor.onRow(rowRoutingKey, row);
          }
        }
      }
    }
    return isPurgeVisible(Slot.NO_VERSION, readTimeNs, baseVersion) && !tables.isClosed();
  }

  /**
   * Allows the removal of tombstones with a version of at most {@code maxVersion}. This call and
   * later deletes each remove a bounded number. Afterwards a read for which such a delete is not
   * yet visible has no answer for absent keys.
   */
  public void purgeTombstones(long maxVersion) {
    flushWrites();
    maxPurgeVersion = maxVersion;
    sweepTombstones();
  }

  @Override
  void performWrite(RowWrite write) {
    boolean isLoad = write.releaseTimeNs == Slot.ALWAYS_RELEASED;
    if (isLoad && write.isDelete()) {
      writer.removeSlot(write);
      return;
    }
    if (write.slot == Segment.NO_SLOT) {
      writer.insertSlot(write);
    }
    if (write.isDelete()) {
      writer.markRemovable(write);
    }
    long slot = write.slot;
    long valueAddress = Slot.getValueAddress(pool, slot, write.getStride(), Slot.getHeader(slot));
    writer.writeSlot(write, isLoad ? 0 : undoRing.append(slot, valueAddress, write.releaseTimeNs));
    if (write.isDelete() && ++deleteCount % DELETES_PER_PURGE == 0) {
      sweepTombstones();
    }
  }

  private void sweepTombstones() {
    List<RowTable> allTables = tables.getTables();
    for (int index = 0; index < allTables.size(); index++) {
      RowTable table = allTables.get(index);
      writer.getSweeper().sweepTable(table, maxPurgeVersion, PURGE_SLOT_BUDGET, tombstonePolicy);
    }
  }

  private boolean readRow(
      RowTable table, long routingKey, RowData row, long readTimeNs, long baseVersion, boolean isPrefetched) {
    long keyWord = KeyHash.getKeyWord(row, pool.getHashSeed());
    long hash = KeyHash.getHash(routingKey, keyWord, pool.getHashSeed());
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      long structureVersion = table.getStructureVersion();
      long segment = table.getSegment(RowTable.getPosition(hash));
      if (!isPrefetched) {
        Segment.prefetchHomeSlot(pool, segment, hash, row);
      }
      long slot = Segment.findSlot(pool, segment, hash, routingKey, keyWord, row);
      if (slot == Segment.NO_SLOT) {
        if (table.hasStructureVersion(structureVersion)) {
          setNeverWritten(row);
          return true;
        }
        continue;
      }
      long header = Slot.getHeaderAcquire(slot);
      long valueAddress = Slot.getValueAddress(pool, slot, Segment.getStride(segment), header);
      boolean isCopied =
          (header & Slot.WRITING) == 0
              && copyIfVisible(slot, header, valueAddress, row, readTimeNs, baseVersion);
      VarHandle.acquireFence();
      long currentHeader = Slot.getHeaderAcquire(slot);
      if (table.hasStructureVersion(structureVersion)) {
        // If a write overlapped the copy, its undo record was the newest version during this read.
        return (isCopied && currentHeader == header)
            || readUndoChain(Slot.getLink(currentHeader), row, readTimeNs, baseVersion);
      }
    }
    return false;
  }

  private boolean readUndoChain(long firstLink, RowData row, long readTimeNs, long baseVersion) {
    long link = firstLink;
    for (int step = 0; step < MAX_UNDO_STEPS; step++) {
      long record = undoRing.getRecord(link);
      long header = Slot.getHeader(record);
      long valueAddress = UndoRing.getValueAddress(record);
      boolean isCopied = copyIfVisible(record, header, valueAddress, row, readTimeNs, baseVersion);
      if (!undoRing.isIntact(link)) {
        return false;
      }
      if (isCopied) {
        return true;
      }
      link = Slot.getLink(header);
    }
    return false;
  }

  /** Copies the version in a slot or an undo record at {@code address}, if it is visible. */
  private static boolean copyIfVisible(
      long address,
      long header,
      long valueAddress,
      RowData row,
      long readTimeNs,
      long baseVersion) {
    long version = Slot.getVersion(address);
    long releaseTimeNs =
        version <= baseVersion ? Slot.ALWAYS_RELEASED : Slot.getReleaseTimeNs(address);
    if (releaseTimeNs > readTimeNs) {
      return false;
    }
    Slot.copyValue(valueAddress, header, row);
    row.setVersion(version);
    row.setReleaseTimeNs(releaseTimeNs);
    return true;
  }

  /** Returns false if a row that is absent with {@code version} may have lost its history. */
  private boolean isPurgeVisible(long version, long readTimeNs, long baseVersion) {
    return version != Slot.NO_VERSION
        || purgedVersion <= baseVersion
        || purgedReleaseTimeNs <= readTimeNs;
  }

  private static boolean loadSegment(KeyScanner scanner) {
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      if (scanner.tryLoadSegment()) {
        return true;
      }
    }
    return false;
  }

  private static void setNeverWritten(RowData row) {
    row.setAbsent();
    row.setVersion(Slot.NO_VERSION);
    row.setReleaseTimeNs(Slot.ALWAYS_RELEASED);
  }
}
