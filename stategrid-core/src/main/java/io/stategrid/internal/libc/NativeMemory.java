package io.stategrid.internal.libc;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SegmentAllocator;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandleProxies;
import java.util.function.Consumer;

/**
 * Native memory for a running member. Direct buffers and the allocations of {@link Arena#ofAuto}
 * count towards {@code -XX:MaxDirectMemorySize}, which the application can exhaust.
 */
public final class NativeMemory {
  /** Allocates zero-filled memory, aligned to 16 bytes, that is freed once it is unreachable. */
  public static final SegmentAllocator ALLOCATOR = NativeMemory::allocateSegment;

  private static final int MAX_ALIGNMENT = 16;
  private static final MethodHandle CALLOC =
      Libc.findFunction("calloc", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG));

  /** A lambda would keep the library's class loader reachable from the cleaner. */
  @SuppressWarnings("unchecked")
  private static final Consumer<MemorySegment> FREE =
      MethodHandleProxies.asInterfaceInstance(
          Consumer.class, Libc.findFunction("free", FunctionDescriptor.ofVoid(ADDRESS)));

  private NativeMemory() {}

  @SuppressWarnings("restricted")
  private static MemorySegment allocateSegment(long length, long alignment) {
    if (alignment > MAX_ALIGNMENT) {
      throw new IllegalArgumentException("alignment=" + alignment + " exceeds " + MAX_ALIGNMENT);
    }
    long address;
    try {
      address = (long) CALLOC.invokeExact(1L, length);
    } catch (Throwable cause) {
      throw Libc.wrapFailure("calloc", cause);
    }
    if (address == 0) {
      throw new OutOfMemoryError("calloc failed for length=" + length);
    }
    return MemorySegment.ofAddress(address).reinterpret(length, Arena.ofAuto(), FREE);
  }
}
