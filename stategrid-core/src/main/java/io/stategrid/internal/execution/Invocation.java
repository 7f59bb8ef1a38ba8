package io.stategrid.internal.execution;

import io.stategrid.GridException;
import io.stategrid.Limits;
import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Table;
import io.stategrid.internal.catalog.Catalog;
import io.stategrid.internal.catalog.DeclarationGate;
import io.stategrid.internal.cluster.Member;
import io.stategrid.internal.log.LogEntry;
import io.stategrid.internal.schema.CallLoan;
import io.stategrid.internal.schema.CallRow;
import io.stategrid.internal.schema.ListedRow;
import io.stategrid.internal.schema.RowBuffer;
import io.stategrid.internal.store.RowData;
import io.stategrid.internal.store.RowRecord;
import io.stategrid.internal.time.PartitionTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.agrona.MutableDirectBuffer;
import org.agrona.collections.Hashing;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.MutableBoolean;
import org.jspecify.annotations.Nullable;

/**
 * The reusable context of a processor call. It buffers all writes, so a failure changes nothing.
 */
final class Invocation implements ProcessorContext {
  private static final int MAX_ROW_COUNT = LogEntry.MAX_WRITE_COUNT;
  private static final int BUCKET_COUNT = 256;
  private static final int POOL_CACHE_LENGTH = 64;
  private static final int MAX_POOLED_ROW_COUNT = 64;
  private static final long NOT_READ = Long.MIN_VALUE;

  private static final short NO_ROW = -1;

  /**
   * A pooled row and its link in the hash chain of the rows that this call has accessed. Links are
   * indexes into {@link #accessedIndexes}, because under G1 each stored reference can cost a fence.
   */
  private static final class Slot {
    final RowBuffer<?> row;
    final RowData data;
    final CallLoan<?> loan;
    final RowPool pool;

    final CallRow<?> reusedHandle;

    /** What the current call has received for the row, unless it reuses handles. */
    CallRow<?> newHandle;

    int index;
    int bucket;
    short nextAccessIndex;

    Slot(RowPool pool) {
      this.pool = pool;
      row = new RowBuffer<>(pool.table);
      data = row.getData();
      loan = new CallLoan<>(row);
      reusedHandle = loan.createRowHandle();
      newHandle = loan.createRowHandle();
    }
  }

  private static final class RowPool {
    final Table<?> table;
    Slot[] slots = new Slot[1];
    int slotCount;
    int usedCount;

    RowPool(Table<?> table) {
      this.table = table;
    }
  }

  private final DeclarationGate declarations;
  private final Int2ObjectHashMap<RowPool> pools = new Int2ObjectHashMap<>();
  private final Int2ObjectHashMap<Duration> retentionsByTableId = new Int2ObjectHashMap<>();
  private final int[] accessedIndexes = new int[MAX_ROW_COUNT];
  private final short[] buckets = new short[BUCKET_COUNT];

  /** By the low bits of a table id, the first of {@link #pools} that had them. */
  private final @Nullable RowPool[] poolCache = new RowPool[POOL_CACHE_LENGTH];

  /** The slots of all pools. It keeps those of a replaced pool until {@link #indexSlots}. */
  private Slot[] slots = new Slot[MAX_POOLED_ROW_COUNT];

  private int slotCount;

  private int accessedCount;
  private boolean hasReplacedPool;
  private @Nullable RowSource source;
  private long threadId;
  private long startNs;
  private long routingKey;
  private long partitionTimeMs;
  private long wallTimeMs;
  private long lossEpoch;
  private long callerMemberId;
  private final MemberUptimes uptimes = new MemberUptimes();
  private boolean isRowMemoryLow;
  private Catalog catalog = Catalog.EMPTY;
  private boolean reusesHandles;
  private boolean isRejected;
  private boolean ignoresMemoryLimit;
  private boolean hasWideCall;
  private volatile boolean isAborted;

  Invocation(DeclarationGate declarations) {
    this.declarations = declarations;
    Arrays.fill(buckets, NO_ROW);
  }

  void begin(RowSource source, long routingKey, long startNs, boolean reusesHandles) {
    this.reusesHandles = reusesHandles;
    threadId = Thread.currentThread().threadId();
    this.startNs = startNs;
    this.source = source;
    this.routingKey = routingKey;
    partitionTimeMs = NOT_READ;
    wallTimeMs = NOT_READ;
    isRejected = false;
    ignoresMemoryLimit = false;
  }

  /** Returns the rows to their pools, and makes the context unusable until the next call. */
  void end() {
    for (int i = 0; i < accessedCount; i++) {
      Slot slot = getAccessedSlot(i);
      slot.loan.endCall();
      if (!reusesHandles) {
        slot.newHandle.revoke();
      }
      buckets[slot.bucket] = NO_ROW;
      slot.pool.usedCount = 0;
    }
    hasWideCall |= accessedCount > MAX_POOLED_ROW_COUNT;
    accessedCount = 0;
    source = null;
    threadId = 0;
    if (hasReplacedPool) {
      indexSlots();
    }
  }

  boolean isOnCurrentThread() {
    return threadId == Thread.currentThread().threadId();
  }

  /** Drops the pooled rows, so that later calls get new ones. {@link #end} must follow. */
  void discardRows() {
    pools.clear();
    hasReplacedPool = true;
  }

  /** Drops the large pools, unless a call has accessed many rows since the last time. */
  void trimPools() {
    if (!hasWideCall
        && pools.values().removeIf(pool -> pool.slotCount > MAX_POOLED_ROW_COUNT + 1)) {
      indexSlots();
    }
    hasWideCall = false;
  }

  /** Makes every further use of this context throw. Any thread may call this during a call. */
  void abort() {
    isAborted = true;
  }

  /** Returns whether the call that has ended was aborted. */
  boolean clearAbort() {
    boolean wasAborted = isAborted;
    if (wasAborted) {
      isAborted = false;
    }
    return wasAborted;
  }

  int getAccessedCount() {
    return accessedCount;
  }

  RowData getAccessedRow(int index) {
    return getAccessedSlot(index).data;
  }

  boolean ignoresMemoryLimit() {
    return ignoresMemoryLimit;
  }

  boolean isRejected() {
    return isRejected;
  }

  /** Encodes the modified rows at {@code offset}, and returns the end offset. */
  int encodeWrites(MutableDirectBuffer buffer, int offset) {
    int position = offset;
    for (int i = 0; i < accessedCount; i++) {
      RowBuffer<?> row = getAccessedSlot(i).row;
      if (row.isModified()) {
        int length = position - offset + RowRecord.getEncodedLength(row.getData());
        if (length > Limits.MAX_UPDATE_LENGTH) {
          throw new GridException(
              "the writes of one update have length=%d or more, above the limit of %d bytes"
                  .formatted(length, Limits.MAX_UPDATE_LENGTH));
        }
        position = RowRecord.encode(row.getData(), buffer, position);
      }
    }
    return position;
  }

  @Override
  public long getRoutingKey() {
    return routingKey;
  }

  @Override
  public <T> Row<T> getRow(Table<T> table, long key) {
    Slot slot = getFreeSlot(table);
    slot.data.setKey(key);
    return accessRow(table, slot, Long.hashCode(key));
  }

  @Override
  public <T> Row<T> getRow(Table<T> table, CharSequence key) {
    Slot slot = getFreeSlot(table);
    slot.row.setKey(key);
    int hash = 0;
    for (int i = 0; i < key.length(); i++) {
      hash = 31 * hash + key.charAt(i);
    }
    return accessRow(table, slot, hash);
  }

  @Override
  public <T> void forEachRow(Table<T> table, Consumer<Row<T>> action) {
    visitRows(
        table,
        data -> {
          RowBuffer<T> copy = new ListedRow<>(table);
          copy.getData().copyKey(data);
          copy.getData().copyContent(data);
          action.accept(copy);
          return true;
        });
  }

  @Override
  public boolean hasRows(Table<?> table) {
    MutableBoolean hasRows = new MutableBoolean();
    visitRows(
        table,
        _ -> {
          hasRows.set(true);
          return false;
        });
    return hasRows.get();
  }

  /** Passes each present row under the routing key to {@code visitor}, until it returns false. */
  private void visitRows(Table<?> table, Predicate<RowData> visitor) {
    declarations.requireRetained(table);
    List<RowData> accessedRows = new ArrayList<>();
    for (int i = 0; i < accessedCount; i++) {
      Slot slot = getAccessedSlot(i);
      if (slot.pool.table.getId() == table.getId()) {
        RowData copy = new RowData();
        copy.setTableId(table.getId());
        copy.copyKey(slot.data);
        copy.copyContent(slot.data);
        accessedRows.add(copy);
      }
    }
    for (RowData data : accessedRows) {
      if (data.isPresent() && !visitor.test(data)) {
        return;
      }
    }
    getSource()
        .forEachKey(
            routingKey,
            table.getId(),
            data -> {
              if (accessedRows.stream().anyMatch(data::hasSameKey)) {
                return true;
              }
              getSource().readRow(routingKey, data);
              return !data.isPresent() || visitor.test(data);
            });
  }

  @Override
  public long getPartitionTimeMs() {
    PartitionTime time = getSource().getTime();
    if (partitionTimeMs == NOT_READ) {
      partitionTimeMs = time.readPartitionTimeMs(startNs);
    }
    return partitionTimeMs;
  }

  @Override
  public long getLastRebootTimeMs() {
    return getSource().getTime().getLastRebootTimeMs();
  }

  void setLossEpoch(long lossEpoch) {
    this.lossEpoch = lossEpoch;
  }

  void setRowMemoryLow(boolean isLow) {
    isRowMemoryLow = isLow;
  }

  @Override
  public boolean isRowMemoryLow() {
    return isRowMemoryLow;
  }

  void setCatalog(Catalog catalog) {
    if (catalog != this.catalog) {
      retentionsByTableId.clear();
      retentionsByTableId.putAll(catalog.getRetentions());
    }
    this.catalog = catalog;
  }

  @Override
  public @Nullable Duration getRetention(Table<?> table) {
    Duration retention = retentionsByTableId.get(table.getId());
    return retention != null ? retention : table.getRetention();
  }

  @Override
  public long getMinExpiredAgeMs(Table<?> table) {
    return getSource().getTime().getMinExpiredAgeMs(table.getId(), startNs);
  }

  @Override
  public long getClusterValue(String name) {
    return catalog.getClusterValue(name).value();
  }

  @Override
  public long getLossEpoch() {
    return lossEpoch;
  }

  void setCallerMemberId(long memberId) {
    callerMemberId = memberId;
  }

  @Override
  public long getCallerMemberId() {
    return callerMemberId;
  }

  void setMembers(List<Member> members, long nowNs) {
    uptimes.setMembers(members, nowNs);
  }

  @Override
  public long getMemberUptimeMs(long memberId) {
    return uptimes.getUptimeMs(memberId, startNs);
  }

  @Override
  public long getWallTimeMs() {
    PartitionTime time = getSource().getTime();
    if (wallTimeMs == NOT_READ) {
      wallTimeMs = time.readWallTimeMs();
    }
    return wallTimeMs;
  }

  @Override
  public void ignoreMemoryLimit() {
    ignoresMemoryLimit = true;
  }

  @Override
  public void reject() {
    isRejected = true;
  }

  private RowSource getSource() {
    if (source == null) {
      throw new IllegalStateException("a ProcessorContext is valid only during its call");
    }
    if (isAborted) {
      throw new GridException("the call has run for too long, and was aborted");
    }
    return source;
  }

  private Slot getAccessedSlot(int accessIndex) {
    return slots[accessedIndexes[accessIndex]];
  }

  /** Forgets the slots of the pools that were dropped. No call may be running. */
  private void indexSlots() {
    hasReplacedPool = false;
    Arrays.fill(poolCache, null);
    slots = new Slot[MAX_POOLED_ROW_COUNT];
    slotCount = 0;
    for (RowPool pool : pools.values()) {
      Arrays.stream(pool.slots, 0, pool.slotCount).forEach(this::indexSlot);
    }
  }

  private void indexSlot(Slot slot) {
    slots = appendSlot(slots, slotCount, slot);
    slot.index = slotCount++;
  }

  /** Returns {@code array} or a longer copy, with {@code slot} after its first {@code count}. */
  private static Slot[] appendSlot(Slot[] array, int count, Slot slot) {
    Slot[] result = count < array.length ? array : Arrays.copyOf(array, 2 * count);
    result[count] = slot;
    return result;
  }

  private Slot getFreeSlot(Table<?> table) {
    RowPool pool = poolCache[table.getId() & (POOL_CACHE_LENGTH - 1)];
    return pool != null && pool.table == table && pool.usedCount < pool.slotCount
        ? pool.slots[pool.usedCount]
        : findOrCreateSlot(table);
  }

  private Slot findOrCreateSlot(Table<?> table) {
    RowPool pool = pools.get(table.getId());
    if (pool == null || (pool.table != table && pool.usedCount == 0)) {
      declarations.requireRetained(table);
      hasReplacedPool |= pool != null;
      pool = new RowPool(table);
      poolCache[table.getId() & (POOL_CACHE_LENGTH - 1)] = null;
      pools.put(table.getId(), pool);
    } else if (pool.table != table) {
      throw new GridException(
          "one call uses two Table objects with name=" + table.getName() + "; share one");
    }
    int cacheIndex = table.getId() & (POOL_CACHE_LENGTH - 1);
    if (poolCache[cacheIndex] == null) {
      poolCache[cacheIndex] = pool;
    }
    if (pool.usedCount == pool.slotCount) {
      Slot slot = new Slot(pool);
      indexSlot(slot);
      pool.slots = appendSlot(pool.slots, pool.slotCount, slot);
      pool.slotCount++;
    }
    return pool.slots[pool.usedCount];
  }

  /** Returns the row that this call already has for the slot's key, or else loads the slot. */
  @SuppressWarnings("unchecked") // A pool holds rows of one Table<T> object.
  private <T> Row<T> accessRow(Table<T> table, Slot slot, int keyHash) {
    RowSource rows = getSource();
    int bucket = Hashing.hash(keyHash + table.getId(), BUCKET_COUNT - 1);
    for (int index = buckets[bucket]; index != NO_ROW; ) {
      Slot other = getAccessedSlot(index);
      if (other.data.hasSameKey(slot.data)) {
        return (Row<T>) (reusesHandles ? other.reusedHandle : other.newHandle);
      }
      index = other.nextAccessIndex;
    }
    if (accessedCount == MAX_ROW_COUNT) {
      throw new GridException("one update may access at most " + MAX_ROW_COUNT + " rows");
    }
    rows.readRow(routingKey, slot.data);
    slot.row.resetModified();
    if (!reusesHandles) {
      slot.newHandle = slot.loan.createRowHandle();
    }
    slot.loan.beginCall();
    // No method is called after this one, so a StackOverflowError cannot leave half a link.
    accessedIndexes[accessedCount] = slot.index;
    slot.bucket = bucket;
    slot.nextAccessIndex = buckets[bucket];
    buckets[bucket] = (short) accessedCount++;
    slot.pool.usedCount++;
    return (Row<T>) (reusesHandles ? slot.reusedHandle : slot.newHandle);
  }
}
