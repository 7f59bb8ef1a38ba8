package io.stategrid.internal.platform;

import java.lang.ref.WeakReference;
import java.util.ArrayDeque;

/**
 * The address ranges of one member's closed {@link FileMapping}s. Thread-safe.
 *
 * <p>Only a garbage collection unmaps a range, and a process may run for days without one. Reuse
 * bounds its address space by the mappings that are open at one time.
 */
public final class AddressRangePool {
  private final ArrayDeque<WeakReference<AddressRange>> freeRanges = new ArrayDeque<>();

  /** Returns a read-only range of {@code length} bytes that holds zeros. */
  synchronized AddressRange acquireRange(long length) {
    while (!freeRanges.isEmpty()) {
      AddressRange range = freeRanges.remove().get();
      if (range != null && range.getLength() == length) {
        return range;
      }
    }
    return new AddressRange(length, false);
  }

  /** Takes back a range over which no file is mapped. Late loads from it stay harmless. */
  synchronized void releaseRange(AddressRange range) {
    freeRanges.add(new WeakReference<>(range));
  }
}
