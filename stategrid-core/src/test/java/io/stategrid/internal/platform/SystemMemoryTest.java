package io.stategrid.internal.platform;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.lang.foreign.Arena;
import org.junit.jupiter.api.Test;

final class SystemMemoryTest {
  private final SystemMemory memory = new SystemMemory();

  @Test
  void residentBytesIncludeNativeMemoryOfApplication() {
    long length = 128L << 20;
    try (Arena arena = Arena.ofConfined()) {
      arena.allocate(length).fill((byte) 1);

      long residentBytes = memory.readResidentBytes(0);
      assertTrue(
          residentBytes > length && residentBytes < memory.getHostBytes(),
          "residentBytes=" + residentBytes);
    }
  }

  @Test
  void reservedBytesIncludeMaximumHeap() {
    assertTrue(memory.getReservedBytes() > Runtime.getRuntime().maxMemory());
  }
}
