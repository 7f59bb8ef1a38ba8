package io.stategrid.internal.platform;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.ref.Reference;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

final class AnonymousMappingTest {
  @Test
  @Timeout(60)
  void mappingAfterMlockallIsNotFaultedIn() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xint",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                LockedProcess.class.getName())
            .redirectErrorStream(true)
            .start();
    assertEquals("isResident=false", process.inputReader().readAllAsString().strip());
  }

  /** Locks one page, as {@code mlockall(MCL_CURRENT)} locks every page of every mapping. */
  @Test
  void lockOfUnusedPageDoesNotFaultItIn() throws Throwable {
    Linker linker = Linker.nativeLinker();
    MethodHandle lock =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("mlock"),
            FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG));
    AnonymousMapping mapping = new AnonymousMapping(LockedProcess.LENGTH, false);
    assumeTrue(
        (int) lock.invokeExact(mapping.getAddress(), LockedProcess.LENGTH) == 0,
        "mlock is refused");
    try {
      // Unlike mincore, Rss does not count the kernel's shared zero page.
      assertEquals("Rss: 0 kB", readMappingField(mapping.getAddress(), "Rss:"));
    } finally {
      Reference.reachabilityFence(mapping);
    }
  }

  @Test
  void coreDumpIncludesOnlyWritablePart() throws IOException {
    long writableLength = 32L << 20;
    AnonymousMapping mapping = new AnonymousMapping(4 * writableLength, false);
    try {
      assertEquals(writableLength, mapping.extendTo(writableLength));
      long address = mapping.getAddress();
      assertFalse(readMappingField(address, "VmFlags:").contains(" dd"));
      assertTrue(readMappingField(address + writableLength, "VmFlags:").contains(" dd"));
    } finally {
      Reference.reachabilityFence(mapping);
    }
  }

  private static String readMappingField(long startAddress, String prefix) throws IOException {
    return Files.readAllLines(Path.of("/proc/self/smaps")).stream()
        .dropWhile(line -> !line.startsWith(Long.toHexString(startAddress) + "-"))
        .filter(line -> line.startsWith(prefix))
        .findFirst()
        .orElseThrow()
        .replaceAll(" +", " ");
  }

  /** Maps little enough for the limit of locked memory that an unprivileged process has. */
  static final class LockedProcess {
    private static final int MCL_FUTURE = 2;
    private static final long LENGTH = 4096;

    private LockedProcess() {}

    static void main() throws Throwable {
      Linker linker = Linker.nativeLinker();
      MethodHandle lockAll =
          linker.downcallHandle(
              linker.defaultLookup().findOrThrow("mlockall"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT));
      var _ = new AnonymousMapping(LENGTH, false); // Loads the classes.
      int result = (int) lockAll.invokeExact(MCL_FUTURE);
      AnonymousMapping mapping = new AnonymousMapping(LENGTH, false);
      try {
        IO.println(
            result != 0
                ? "mlockall failed"
                : isResident(mapping) ? "isResident=true" : "isResident=false");
      } finally {
        Reference.reachabilityFence(mapping);
      }
    }

    private static boolean isResident(AnonymousMapping mapping) throws Throwable {
      Linker linker = Linker.nativeLinker();
      MethodHandle getResidency =
          linker.downcallHandle(
              linker.defaultLookup().findOrThrow("mincore"),
              FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, ADDRESS));
      try (Arena arena = Arena.ofConfined()) {
        MemorySegment flags = arena.allocate(1);
        return (int) getResidency.invokeExact(mapping.getAddress(), LENGTH, flags) != 0
            || flags.get(JAVA_BYTE, 0) != 0;
      }
    }
  }
}
