package io.stategrid.internal.platform;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.stategrid.internal.jit.OutOfLine;
import io.stategrid.internal.libc.Libc;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.agrona.UnsafeApi;

/**
 * Calls {@code clock_gettime} from any thread, without a lock or an allocation.
 *
 * <p>A thread's {@code struct timespec} is the entry of a native table at its id, which it owns
 * until it ends. A thread-local one costs a local read 80 more instructions, so it serves only a
 * thread whose entry is taken.
 */
final class KernelClocks {
  static final int ENTRY_COUNT = 256;

  /** A core fetches cache lines in pairs. */
  private static final int ENTRY_LENGTH = 128;

  private static final int OWNER_ID_OFFSET = 2 * Long.BYTES;

  /** A critical call has no thread state transition. */
  private static final MethodHandle NATIVE_GETTIME =
      Libc.findFunction(
          "clock_gettime",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG),
          Linker.Option.critical(false));

  private static final MethodHandle HEAP_GETTIME =
      Libc.findFunction(
          "clock_gettime",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS),
          Linker.Option.critical(true));

  private static final MemorySegment TABLE =
      Arena.ofAuto().allocate((long) ENTRY_COUNT * ENTRY_LENGTH, ENTRY_LENGTH);
  private static final long TABLE_ADDRESS = TABLE.address();
  private static final AtomicReferenceArray<WeakReference<Thread>> OWNERS =
      new AtomicReferenceArray<>(ENTRY_COUNT);

  /** The collector packs the arrays of different threads, which must not share a cache line. */
  private static final int PADDING = 8;

  /**
   * A {@code struct timespec}, and its segment. An application's thread outlives the grid, and a
   * value of one of the grid's classes would keep their class loader.
   */
  private static final ThreadLocal<Map.Entry<long[], MemorySegment>> HEAP_TIMESPEC =
      ThreadLocal.withInitial(KernelClocks::createHeapTimespec);

  private KernelClocks() {}

  /** Returns the nanoseconds of the clock {@code clockId}. */
  static long readClockNs(int clockId) {
    long threadId = Thread.currentThread().threadId();
    long entry = TABLE_ADDRESS + (threadId & (ENTRY_COUNT - 1)) * ENTRY_LENGTH;
    if (UnsafeApi.getLong(entry + OWNER_ID_OFFSET) != threadId) {
      return readWithoutEntry(clockId, entry);
    }
    int result;
    try {
      result = (int) NATIVE_GETTIME.invokeExact(clockId, entry);
    } catch (Throwable cause) {
      throw Libc.wrapFailure("clock_gettime", cause);
    }
    return toNanos(
        clockId, result, UnsafeApi.getLong(entry), UnsafeApi.getLong(entry + Long.BYTES));
  }

  /** Also takes the entry for later calls, unless its owner is alive. */
  @OutOfLine
  private static long readWithoutEntry(int clockId, long entry) {
    Thread thread = Thread.currentThread();
    int index = (int) thread.threadId() & (ENTRY_COUNT - 1);
    WeakReference<Thread> reference = OWNERS.get(index);
    Thread owner = reference == null ? null : reference.get();
    if ((owner == null || !owner.isAlive())
        && OWNERS.compareAndSet(index, reference, new WeakReference<>(thread))) {
      UnsafeApi.putLong(entry + OWNER_ID_OFFSET, thread.threadId());
    }
    Map.Entry<long[], MemorySegment> timespec = HEAP_TIMESPEC.get();
    int result;
    try {
      result = (int) HEAP_GETTIME.invokeExact(clockId, timespec.getValue());
    } catch (Throwable cause) {
      throw Libc.wrapFailure("clock_gettime", cause);
    }
    long[] words = timespec.getKey();
    return toNanos(clockId, result, words[PADDING], words[PADDING + 1]);
  }

  private static long toNanos(int clockId, int result, long seconds, long nanoseconds) {
    if (result != 0) {
      throw createError(clockId, result);
    }
    return seconds * 1_000_000_000L + nanoseconds;
  }

  private static IllegalStateException createError(int clockId, int result) {
    return new IllegalStateException(
        "clock_gettime with clockId=" + clockId + " returned " + result);
  }

  private static Map.Entry<long[], MemorySegment> createHeapTimespec() {
    long[] words = new long[PADDING + 2 + PADDING];
    return Map.entry(words, MemorySegment.ofArray(words).asSlice(PADDING * (long) Long.BYTES));
  }
}
