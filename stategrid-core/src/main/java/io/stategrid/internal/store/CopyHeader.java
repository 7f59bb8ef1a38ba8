package io.stategrid.internal.store;

import static org.agrona.UnsafeApi.getLong;
import static org.agrona.UnsafeApi.getLongAcquire;
import static org.agrona.UnsafeApi.putLong;
import static org.agrona.UnsafeApi.putLongRelease;

import io.stategrid.internal.config.Capacities;
import java.lang.invoke.VarHandle;
import java.util.Objects;

/**
 * The part of a copy's mapping that is at fixed offsets. It is the first block of the pool.
 *
 * <pre>
 *   0 format | hostInstanceId | hashSeed | poolLength | undoRingLength | controlLength
 * 128 usedLength
 * 256 rowBytes
 * 384 the state of the {@link UndoRing}
 * 640 the state of the {@link PendingRing}
 * 896 control area
 * </pre>
 *
 * <p>Every offset that a reader can find is below {@code usedLength}, which never falls.
 */
final class CopyHeader {
  /** Keeps words that change at different times apart, also for the adjacent-line prefetcher. */
  static final int ALIGNMENT = 128;

  /** "SGCOPY" and the version of the layout, which includes everything that a reader loads. */
  private static final long FORMAT = 0x5347_434F_5059_0004L;

  private static final int HOST_INSTANCE_ID_OFFSET = 8;
  private static final int HASH_SEED_OFFSET = 16;
  private static final int POOL_LENGTH_OFFSET = 24;
  private static final int UNDO_RING_LENGTH_OFFSET = 32;
  private static final int CONTROL_LENGTH_OFFSET = 40;
  private static final int USED_LENGTH_OFFSET = ALIGNMENT;
  private static final int ROW_BYTES_OFFSET = 2 * ALIGNMENT;
  private static final int UNDO_STATE_OFFSET = 3 * ALIGNMENT;
  private static final int PENDING_STATE_OFFSET = UNDO_STATE_OFFSET + RecordRing.STATE_LENGTH;
  private static final int CONTROL_OFFSET = PENDING_STATE_OFFSET + RecordRing.STATE_LENGTH;

  private final long address;
  private final Capacities.Memory capacities;
  private final int controlLength;

  CopyHeader(long address, Capacities.Memory capacities, int controlLength) {
    this.address = address;
    this.capacities = capacities;
    this.controlLength = controlLength;
  }

  static int computeLength(int controlLength) {
    return CONTROL_OFFSET + controlLength;
  }

  /** Initializes the header, after which other processes accept it. */
  void format(long hostInstanceId, long hashSeed) {
    putLong(address + HOST_INSTANCE_ID_OFFSET, hostInstanceId);
    putLong(address + HASH_SEED_OFFSET, hashSeed);
    putLong(address + POOL_LENGTH_OFFSET, capacities.poolLength());
    putLong(address + UNDO_RING_LENGTH_OFFSET, capacities.undoRingLength());
    putLong(address + CONTROL_LENGTH_OFFSET, controlLength);
    putLongRelease(null, address, FORMAT);
  }

  /** Returns whether a writer on this host instance has formatted it with the same layout. */
  boolean isCompatible(long hostInstanceId) {
    return getLongAcquire(null, address) == FORMAT
        && getLong(address + HOST_INSTANCE_ID_OFFSET) == hostInstanceId
        && getLong(address + POOL_LENGTH_OFFSET) == capacities.poolLength()
        && getLong(address + UNDO_RING_LENGTH_OFFSET) == capacities.undoRingLength()
        && getLong(address + CONTROL_LENGTH_OFFSET) == controlLength;
  }

  long getHashSeed() {
    return getLong(address + HASH_SEED_OFFSET);
  }

  /** Returns a length that covers the offsets of all preceding loads. */
  long getUsedLength() {
    VarHandle.acquireFence();
    return getLongAcquire(null, address + USED_LENGTH_OFFSET);
  }

  /** Must precede the store of any offset beyond the previous length. */
  void setUsedLength(long usedLength) {
    putLongRelease(null, address + USED_LENGTH_OFFSET, usedLength);
    VarHandle.storeStoreFence();
  }

  long getRowBytes() {
    return getLongAcquire(null, address + ROW_BYTES_OFFSET);
  }

  void setRowBytes(long rowBytes) {
    putLongRelease(null, address + ROW_BYTES_OFFSET, rowBytes);
  }

  long getControlAddress() {
    return address + CONTROL_OFFSET;
  }

  long getControlWordAddress(int offset) {
    return getControlAddress() + Objects.checkIndex(offset, controlLength - Long.BYTES + 1);
  }

  UndoRing wrapUndoRing(PoolMemory memory) {
    return new UndoRing(memory, address + UNDO_STATE_OFFSET, capacities.undoRingLength());
  }

  PendingRing wrapPendingRing(PoolMemory memory) {
    return new PendingRing(memory, address + PENDING_STATE_OFFSET, capacities.undoRingLength() / 2);
  }
}
