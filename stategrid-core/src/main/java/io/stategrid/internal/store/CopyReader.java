package io.stategrid.internal.store;

import io.stategrid.internal.config.Capacities;
import io.stategrid.internal.jit.OutOfLine;
import io.stategrid.internal.platform.HostMappings;
import io.stategrid.internal.platform.Mapping;
import io.stategrid.internal.platform.Platform;
import io.stategrid.internal.platform.PreemptionPoint;
import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongFieldUpdater;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;

/**
 * The read side of a {@link CopyMemory}, in any process of its host. Any thread may read. A read
 * never waits for the writer, and ends without an exception whatever bytes the mapping holds.
 *
 * <p>A {@code root} is the result of {@link CopyRows#getRoot}. A version is <em>visible</em> if
 * {@code version <= baseVersion || releaseTimeNs <= readTimeNs}. Versions up to {@code baseVersion}
 * were released on another owner's clock. Above it, release times must not fall as versions rise,
 * and {@code baseVersion} must not separate two versions of a row that have the same release time.
 *
 * <p>The zeros beyond the mapped length look like absent rows. A result therefore counts only if
 * the used length after it is within the length that was mapped before it. Otherwise the reading
 * thread maps the new extents and reads again.
 */
@SuppressWarnings("ReachabilityFenceUsage") // No load follows an exception.
public final class CopyReader implements AutoCloseable {
  /** The result of a {@link #scan} that has no answer. */
  public static final long INCOMPLETE = -1;

  /** The segments of a scan are disjoint, but a running writer can reuse their memory. */
  private static final int MAX_SCAN_AMPLIFICATION = 4;

  private static final AtomicLongFieldUpdater<CopyReader> MAPPED_LENGTH =
      AtomicLongFieldUpdater.newUpdater(CopyReader.class, "mappedLength");

  private static final AtomicLong LAST_ID = new AtomicLong();

  private final long id = LAST_ID.incrementAndGet();
  private final Mapping mapping;
  private final PoolMemory memory;
  private final CopyHeader header;
  private final PendingRing pendingRing;
  private final RowLookup lookup;
  private final BooleanSupplier writerProbe;
  private volatile long mappedLength;

  CopyReader(
      Mapping mapping,
      PoolMemory memory,
      CopyHeader header,
      long mappedLength,
      BooleanSupplier writerProbe) {
    this.writerProbe = writerProbe;
    this.mapping = mapping;
    this.memory = memory;
    this.header = header;
    this.mappedLength = mappedLength;
    pendingRing = header.wrapPendingRing(memory);
    lookup = new RowLookup(memory, header.wrapUndoRing(memory), pendingRing);
  }

  /**
   * Maps another writer's copy read-only. Returns null if it is gone or not yet formatted, or has
   * another layout, {@code controlLength} or host instance.
   */
  public static @Nullable CopyReader open(Platform platform, long mappingId, int controlLength) {
    return open(
        platform.mappings(),
        mappingId,
        platform.capacities().memory(),
        platform.rings().getHostInstanceId(),
        controlLength);
  }

  /** Does the same with the parts of a platform. */
  public static @Nullable CopyReader open(
      HostMappings mappings,
      long mappingId,
      Capacities.Memory capacities,
      long hostInstanceId,
      int controlLength) {
    Mapping mapping = mappings.openMapping(mappingId, capacities);
    if (mapping == null) {
      return null;
    }
    long headerEnd = (long) CopyHeader.ALIGNMENT + CopyHeader.computeLength(controlLength);
    CopyHeader header =
        new CopyHeader(mapping.getAddress() + CopyHeader.ALIGNMENT, capacities, controlLength);
    if (mapping.extendTo(headerEnd) < headerEnd || !header.isCompatible(hostInstanceId)) {
      mapping.close();
      return null;
    }
    PoolMemory memory =
        new PoolMemory(
            mapping, capacities.poolLength(), header.getHashSeed(), mappings.getPreemptionPoint());
    return new CopyReader(
        mapping,
        memory,
        header,
        mapping.extendTo(header.getUsedLength()),
        () -> mappings.hasLiveWriter(mappingId));
  }

  /**
   * Fills in the newest visible version of the row that has the table id and key of {@code row}:
   * presence, value, version and release time. A deleted row has those of its delete until the
   * tombstone is purged, and then version 0, like a row that never existed. The release time is
   * {@link Long#MIN_VALUE} for version 0, a loaded row, or a version up to {@code baseVersion}.
   *
   * @return false, with unspecified content in {@code row}, if the version is no longer kept, the
   *     retries are exhausted, or the root or this reader is closed
   */
  public boolean read(long root, long routingKey, RowData row, long readTimeNs, long baseVersion) {
    locateRow(root, routingKey, row);
    return readLocatedRow(routingKey, row, readTimeNs, baseVersion);
  }

  /**
   * Notes in {@code row} where its slot is. A read is fastest in three steps: this one, {@link
   * #prefetchLocatedRow} and {@link #readLocatedRow}. Other work, and the same step for other rows,
   * then overlap the slot's cache miss.
   */
  public void locateRow(long root, long routingKey, RowData row) {
    if (((row.slotReaderId ^ id) | (row.root ^ root) | (row.routingKey ^ routingKey)) == 0) {
      return; // As after any pause, the read detects that the table has changed since.
    }
    PoolMemory pool = memory;
    row.slotReaderId = 0;
    row.routingKey = routingKey;
    row.root = root;
    row.mappedLength = mappedLength;
    DirectLookup.locateRow(pool, pool.getAddress(root), routingKey, row);
    Reference.reachabilityFence(this);
  }

  /** Starts to load the slot and the queue of a {@link #locateRow}. It affects no result. */
  public void prefetchLocatedRow(RowData row) {
    PoolMemory pool = memory;
    long slot = pool.getAddress(row.homeSlotOffset);
    row.consumeWord(
        (row.slotReaderId == 0
                ? Segment.loadHomeLines(slot)
                : Slot.loadLines(slot, Segment.getStride(row.segment)))
            + loadQueueLine(row));
    Reference.reachabilityFence(this);
  }

  /**
   * Loads the cache lines from a located row's slot on. A batch does this and {@link
   * #loadQueueLine} instead of {@link #prefetchLocatedRow}, each in a loop of its own: the fewer
   * instructions a row takes, the more misses overlap. The caller must use the result.
   */
  public long loadSlotLines(RowData row) {
    long sum = Segment.loadHomeLines(memory.getAddress(row.homeSlotOffset));
    Reference.reachabilityFence(this);
    return sum;
  }

  /** Loads the cache line of a located row's queue. The caller must use the result. */
  public long loadQueueLine(RowData row) {
    long word = UnsafeApi.getLong(PartitionRoot.getQueue(memory.getAddress(row.root)));
    Reference.reachabilityFence(this);
    return word;
  }

  /** Does what {@link #read} does, any time after this reader's {@link #locateRow}. */
  public boolean readLocatedRow(long routingKey, RowData row, long readTimeNs, long baseVersion) {
    PoolMemory pool = memory;
    long root = row.root;
    long base = pool.getAddress(root);
    long queue = PartitionRoot.getQueue(base);
    pool.allowPreemption();
    int result =
        PendingRing.mayBeVisible(queue, readTimeNs, baseVersion)
            ? lookup.searchOverlay(queue, routingKey, row, readTimeNs, baseVersion)
            : RowLookup.NOT_FOUND;
    boolean hasAnswer =
        result == RowLookup.NOT_FOUND
            ? DirectLookup.tryReadSlot(pool, base, routingKey, row, readTimeNs, baseVersion)
            : result == RowLookup.FOUND;
    if (hasAnswer && getUsedLength() <= row.mappedLength) {
      if (result == RowLookup.NOT_FOUND && row.isPresent()) {
        row.slotReaderId = id;
      }
      return isOpen(base, root);
    }
    row.slotReaderId = 0;
    row.segment = 0; // The location may have moved past the home slot.
    return read(root, routingKey, row, readTimeNs, baseVersion, true);
  }

  /**
   * Passes each present row of a table, or of one routing key in it, to {@code visitor} once, in no
   * particular order. The rows are a snapshot if all visible versions were applied before the call.
   * It visits all slots of the table, also with a {@code routingKey}.
   *
   * @return {@link #INCOMPLETE}, for a reason for which {@link #read} has no answer; or else the
   *     highest of {@code baseVersion}, the purged deletes, and the visible rows and tombstones
   */
  public long scan(
      long root,
      int tableId,
      OptionalLong routingKey,
      long readTimeNs,
      long baseVersion,
      RowVisitor visitor) {
    return new CopyScanner(this, root, readTimeNs, baseVersion, visitor)
        .scanTable(tableId, routingKey);
  }

  /** Loads a word of the control area with acquire ordering. After the close, it is arbitrary. */
  public long getControlWord(int offset) {
    memory.allowPreemption();
    long word = UnsafeApi.getLongAcquire(null, header.getControlWordAddress(offset));
    Reference.reachabilityFence(this);
    return word;
  }

  /** Returns the point to call between two loads from {@link #getControlAddress}. */
  public PreemptionPoint getPreemptionPoint() {
    return memory.getPreemptionPoint();
  }

  /** Returns the control area's address, which is readable while this object is reachable. */
  public long getControlAddress() {
    return header.getControlAddress();
  }

  /** Returns the sum of the rows' {@link RowCharge}s as of the last {@link CopyMemory#doWork}. */
  public long getRowBytes() {
    long rowBytes = header.getRowBytes();
    Reference.reachabilityFence(this);
    return rowBytes;
  }

  /** Returns the length of the mapping that its writer has used so far. */
  public long getUsedLength() {
    long usedLength = header.getUsedLength();
    Reference.reachabilityFence(this);
    return usedLength;
  }

  /** Returns false if the writer has died or has closed the mapping. Agent thread only. */
  public boolean isWriterAlive() {
    return writerProbe.getAsBoolean();
  }

  public boolean isClosed() {
    return memory.isClosed();
  }

  /**
   * Releases the memory, for a reader from {@link #open}. Concurrent and later reads have no
   * answer. Agent thread only.
   */
  @Override
  public void close() {
    if (!(memory instanceof MemoryPool)) {
      memory.markClosed();
      mapping.close();
    }
  }

  /** Reads as {@link RowLookup#readRow} does, from an open root and mapped extents. */
  @OutOfLine
  boolean read(
      long root,
      long routingKey,
      RowData row,
      long readTimeNs,
      long baseVersion,
      boolean searchesOverlay) {
    long base = memory.getAddress(root);
    for (int attempt = 0; attempt < RowLookup.MAX_ATTEMPTS; attempt++) {
      long lengthBefore = mappedLength;
      // The first check makes the miss of the root's cache line overlap those of the lookup.
      boolean hasAnswer =
          PartitionRoot.isOpen(base, root)
              && lookup.readRow(base, routingKey, row, readTimeNs, baseVersion, searchesOverlay);
      if (confirmMapped(lengthBefore)) {
        return isOpen(base, root) && hasAnswer;
      }
      if (mappedLength == lengthBefore) {
        break; // A used length that no extent covers is corrupt.
      }
    }
    return false;
  }

  /**
   * Returns the visible writes in the overlay whose records {@code recordFilter} accepts, oldest
   * first, or null if there is no answer. All earlier writes are in their slots.
   */
  @Nullable List<PendingRow> copyOverlay(
      long root, long readTimeNs, long baseVersion, LongPredicate recordFilter) {
    long queue = PartitionRoot.getQueue(memory.getAddress(root));
    for (int attempt = 0; attempt < RowLookup.MAX_ATTEMPTS; attempt++) {
      long lengthBefore = mappedLength;
      long firstLink = PendingRing.getLink(queue);
      List<PendingRow> rows = new ArrayList<>();
      boolean isValid =
          firstLink == PendingRing.NO_LINK
              || pendingRing.copyRecords(firstLink, readTimeNs, baseVersion, recordFilter, rows);
      if (confirmMapped(lengthBefore) && (isValid || !isOpen(root))) {
        return isOpen(root) ? rows : null;
      }
    }
    return null;
  }

  PoolMemory getMemory() {
    return memory;
  }

  RowLookup getLookup() {
    return lookup;
  }

  long getMappedLength() {
    return mappedLength;
  }

  /**
   * Returns whether the loads since {@link #getMappedLength} returned {@code lengthBefore} were
   * from mapped extents. If not, it maps the new extents for another attempt.
   */
  boolean confirmMapped(long lengthBefore) {
    long usedLength = getUsedLength();
    if (usedLength > lengthBefore) {
      mapExtents(usedLength);
      return false;
    }
    return true;
  }

  /** Returns whether a scan that has visited {@code byteCount} bytes can be of a valid table. */
  boolean isPlausibleScan(long byteCount) {
    return byteCount / MAX_SCAN_AMPLIFICATION <= Math.min(getUsedLength(), mappedLength);
  }

  /** Called last by a read: it also keeps the mapping reachable until the read has ended. */
  boolean isOpen(long root) {
    return isOpen(memory.getAddress(root), root);
  }

  private boolean isOpen(long base, long root) {
    boolean isOpen = PartitionRoot.isOpen(base, root) && !memory.isClosed();
    Reference.reachabilityFence(this);
    return isOpen && root != 0;
  }

  private void mapExtents(long usedLength) {
    long length = mapping.extendTo(usedLength);
    MAPPED_LENGTH.accumulateAndGet(this, length, Math::max);
  }
}
