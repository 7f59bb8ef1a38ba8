package io.stategrid.internal.platform;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.agrona.BitUtil.CACHE_LINE_LENGTH;

import io.stategrid.internal.libc.Libc;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;

/**
 * Starts to load cache lines without waiting for them. Thread-safe, and allocates nothing.
 *
 * <p>Java has no prefetch instruction, and a load delays a later clock reading until it completes.
 * On x86-64 this class therefore calls a native function that consists of prefetch instructions,
 * which change no state and never fault. On another processor, or if the kernel refuses an
 * executable page, it uses loads. See journal/decisions/prefetch.md.
 */
public final class Prefetcher {
  /** The number of adjacent lines that {@link #prefetchLines} covers. */
  public static final int LINE_COUNT = 8;

  /** The later lines are rarely used, so they must not evict others from the second-level cache. */
  private static final int TEMPORAL_LINE_COUNT = 3;

  /** Each load must complete, so further lines would cost more than they save. */
  private static final int LOADED_LINE_COUNT = 5;

  // The encoding of x86-64. The first argument is in rdi, and the second in rsi.
  private static final byte[] PREFETCH_OPCODE = {0x0F, 0x18};
  private static final byte T0_RDI_DISPLACEMENT_32 = (byte) 0b10_001_111;
  private static final byte NTA_RDI_DISPLACEMENT_32 = (byte) 0b10_000_111;
  private static final byte T0_RSI = 0b00_001_110;
  private static final byte RETURN_OPCODE = (byte) 0xC3;
  private static final int MAX_INSTRUCTION_LENGTH = 15;

  private static final @Nullable MethodHandle NATIVE_PREFETCH = createNativePrefetch();

  private Prefetcher() {}

  /**
   * Prefetches {@link #LINE_COUNT} lines from {@code address} on, and the line of {@code
   * otherAddress}. They must be readable. The caller must use the result, or the JIT compiler
   * removes the loads.
   */
  public static long prefetchLines(long address, long otherAddress) {
    if (NATIVE_PREFETCH == null) {
      return loadLines(address, otherAddress);
    }
    try {
      NATIVE_PREFETCH.invokeExact(address, otherAddress);
    } catch (Throwable cause) {
      throw Libc.wrapFailure("prefetch", cause);
    }
    return 0;
  }

  /** Does the same without another address. */
  public static long prefetchLines(long address) {
    return prefetchLines(address, address);
  }

  /**
   * Makes the first call, which allocates and takes milliseconds, before a read or an agent does.
   */
  static void linkNativeCall() {
    if (isNative()) {
      long _ = prefetchLines(0, 0);
    }
  }

  static boolean isNative() {
    return NATIVE_PREFETCH != null;
  }

  static long loadLines(long address, long otherAddress) {
    long sum = UnsafeApi.getLong(otherAddress);
    for (int index = 0; index < LOADED_LINE_COUNT; index++) {
      sum += UnsafeApi.getLong(address + (long) index * CACHE_LINE_LENGTH);
    }
    return sum;
  }

  @SuppressWarnings("restricted")
  private static @Nullable MethodHandle createNativePrefetch() {
    long address =
        "amd64".equals(System.getProperty("os.arch")) ? AddressRange.mapCode(encodeFunction()) : 0;
    return address == 0
        ? null
        : Linker.nativeLinker()
            .downcallHandle(
                MemorySegment.ofAddress(address),
                FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG),
                Linker.Option.critical(false));
  }

  private static byte[] encodeFunction() {
    ByteBuffer code =
        ByteBuffer.allocate((LINE_COUNT + 2) * MAX_INSTRUCTION_LENGTH)
            .order(ByteOrder.LITTLE_ENDIAN);
    for (int index = 0; index < LINE_COUNT; index++) {
      code.put(PREFETCH_OPCODE)
          .put(index < TEMPORAL_LINE_COUNT ? T0_RDI_DISPLACEMENT_32 : NTA_RDI_DISPLACEMENT_32)
          .putInt(index * CACHE_LINE_LENGTH);
    }
    code.put(PREFETCH_OPCODE).put(T0_RSI).put(RETURN_OPCODE);
    return Arrays.copyOf(code.array(), code.position());
  }
}
