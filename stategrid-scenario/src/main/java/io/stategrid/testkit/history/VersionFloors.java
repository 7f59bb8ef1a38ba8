package io.stategrid.testkit.history;

import io.stategrid.internal.platform.Mapping;
import io.stategrid.internal.platform.linux.AnonymousMapping;
import java.lang.ref.Reference;
import java.util.Objects;
import org.agrona.UnsafeApi;

/**
 * For each key, the highest counter that any thread of one process has read or written there,
 * shifted left, with bit 0 set if it came from the process's own update. A read must return at
 * least the floor that was loaded before it started.
 *
 * <p>The table is in huge pages, which a default heap does not have.
 */
@SuppressWarnings("ReachabilityFenceUsage") // No access follows an exception.
final class VersionFloors {
  /** The highest book counter that a floor can hold. */
  static final int MAX_SEQUENCE = Integer.MAX_VALUE >> 1;

  private static final int OWN_WRITE = 1;

  private final KeySpace keys;
  private final int keyCount;
  private final Mapping mapping;
  private final long address;
  private boolean isShared;

  VersionFloors(KeySpace keys) {
    this.keys = keys;
    keyCount = keys.getKeyCount();
    long length = (long) keyCount * Integer.BYTES;
    mapping = new AnonymousMapping(length, length >= Mapping.HUGE_PAGE_LENGTH);
    address = mapping.getAddress();
    UnsafeApi.setMemory(address, length, (byte) 0); // Keeps page faults out of the load.
  }

  static int getSequence(int floor) {
    return floor >> 1;
  }

  static boolean isOwnWrite(int floor) {
    return (floor & OWN_WRITE) != 0;
  }

  /** Makes later changes atomic. Call it before a second thread starts to use the floors. */
  void enableSharing() {
    isShared = true;
  }

  int getFloor(int key) {
    return loadFloor(getFloorAddress(key));
  }

  void recordRead(int key, int sequence) {
    raiseFloor(key, sequence << 1);
  }

  void recordOwnWrite(int key, int sequence) {
    raiseFloor(key, sequence << 1 | OWN_WRITE);
  }

  private void raiseFloor(int key, int floor) {
    long floorAddress = getFloorAddress(key);
    for (int current; (current = loadFloor(floorAddress)) < floor; ) {
      if (isShared) {
        UnsafeApi.compareAndSetInt(null, floorAddress, current, floor);
      } else {
        UnsafeApi.putInt(floorAddress, floor);
      }
    }
  }

  private long getFloorAddress(int key) {
    return address + (long) Objects.checkIndex(keys.getTableIndex(key), keyCount) * Integer.BYTES;
  }

  private int loadFloor(long floorAddress) {
    int floor = UnsafeApi.getIntAcquire(null, floorAddress);
    Reference.reachabilityFence(mapping);
    return floor;
  }
}
