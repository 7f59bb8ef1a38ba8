package io.stategrid.scenario.history;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/**
 * For each key, the highest counter that any thread of one process has read or written there,
 * shifted left, with bit 0 set if it came from the process's own update. A read must return at
 * least the floor that was loaded before it started.
 */
final class VersionFloors {
  /** The highest book counter that a floor can hold. */
  static final int MAX_SEQUENCE = Integer.MAX_VALUE >> 1;

  private static final int OWN_WRITE = 1;
  private static final VarHandle ELEMENT = MethodHandles.arrayElementVarHandle(int[].class);

  private final KeySpace keys;
  private final int[] floors;
  private boolean isShared;

  VersionFloors(KeySpace keys) {
    this.keys = keys;
    floors = new int[keys.getKeyCount()];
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

  boolean isShared() {
    return isShared;
  }

  int getIndex(int key) {
    return keys.getTableIndex(key);
  }

  int getFloor(int key) {
    return loadFloor(getIndex(key));
  }

  /** Takes the key's {@linkplain #getIndex index}. */
  void recordRead(int index, int sequence) {
    raiseFloor(index, sequence << 1);
  }

  void recordOwnWrite(int key, int sequence) {
    raiseFloor(getIndex(key), sequence << 1 | OWN_WRITE);
  }

  private void raiseFloor(int index, int floor) {
    if (!isShared) {
      floors[index] = Math.max(floors[index], floor);
      return;
    }
    int current = loadFloor(index);
    while (current < floor && !ELEMENT.compareAndSet(floors, index, current, floor)) {
      current = loadFloor(index);
    }
  }

  int loadFloor(int index) {
    return isShared ? (int) ELEMENT.getAcquire(floors, index) : floors[index];
  }
}
