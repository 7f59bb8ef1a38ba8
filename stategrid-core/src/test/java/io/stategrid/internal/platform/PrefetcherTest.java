package io.stategrid.internal.platform;

import static org.agrona.BitUtil.CACHE_LINE_LENGTH;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;

class PrefetcherTest {
  /** A load from these addresses would crash the JVM. */
  @Test
  @EnabledOnOs(architectures = "amd64")
  void nativeFunctionAccessesNoMemory() {
    assertTrue(Prefetcher.isNative());
    assertEquals(0, Prefetcher.prefetchLines(0, Long.MIN_VALUE));
    assertEquals(0, Prefetcher.prefetchLines(-1, 0));
  }

  @Test
  void fallbackLoadsFiveLinesAndTheOtherAddress() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment lines = arena.allocate((long) Prefetcher.LINE_COUNT * CACHE_LINE_LENGTH);
      for (long index = 0; index < Prefetcher.LINE_COUNT; index++) {
        lines.set(ValueLayout.JAVA_LONG, index * CACHE_LINE_LENGTH, 1L << index);
      }

      assertEquals(
          0b1001_1111,
          Prefetcher.loadLines(lines.address(), lines.address() + 7 * CACHE_LINE_LENGTH));
    }
  }
}
