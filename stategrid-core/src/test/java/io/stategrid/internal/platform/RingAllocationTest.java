package io.stategrid.internal.platform;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A store to a sparse ring raises SIGBUS once its file system is full. */
class RingAllocationTest {
  private static final int PR_SET_SECCOMP = 22;
  private static final int PR_SET_NO_NEW_PRIVS = 38;
  private static final long SECCOMP_MODE_FILTER = 2;

  // Each is a little-endian sock_filter, whose high half is the operand.
  private static final long LOAD_CALL_NUMBER = 0x20;
  private static final long SKIP_NEXT_UNLESS_EQUAL = 0x0100_0015;
  private static final long RETURN_EOPNOTSUPP = 0x0005_005F_0000_0006L;
  private static final long ALLOW_CALL = 0x7FFF_0000_0000_0006L;

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void ringIsNotSparseOnFileSystemWithoutFallocate(@TempDir Path directory) throws Throwable {
    assumeTrue(
        isAllocated(Files.write(directory.resolve("zeros"), new byte[1 << 20])),
        "the file system compresses zeros");
    assumeTrue(tryDisableFallocate(), "seccomp filters are unavailable");

    try (HostRings rings = new FileHostRings(directory, "test", "a")) {
      rings.createRing(1);

      try (Stream<Path> files = Files.walk(directory)) {
        assertTrue(
            isAllocated(files.filter(file -> file.endsWith("1.ring")).findAny().orElseThrow()));
      }
    }
  }

  private static boolean isAllocated(Path file) throws IOException, InterruptedException {
    Process stat = new ProcessBuilder("stat", "-c", "%b", file.toString()).start();
    assertEquals(0, stat.waitFor());
    return 512 * Long.parseLong(stat.inputReader().readLine()) >= Files.size(file);
  }

  /** Makes {@code fallocate} fail on the calling thread, until that thread ends. */
  private static boolean tryDisableFallocate() throws Throwable {
    long callNumber = System.getProperty("os.arch").equals("aarch64") ? 47 : 285;
    Linker linker = Linker.nativeLinker();
    MethodHandle prctl =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("prctl"),
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
            Linker.Option.firstVariadicArg(1));
    try (Arena arena = Arena.ofConfined()) {
      long[] filter = {
        LOAD_CALL_NUMBER, SKIP_NEXT_UNLESS_EQUAL | (callNumber << 32), RETURN_EOPNOTSUPP, ALLOW_CALL
      };
      MemorySegment program =
          arena.allocateFrom(
              JAVA_LONG, filter.length, arena.allocateFrom(JAVA_LONG, filter).address());
      return (int) prctl.invokeExact(PR_SET_NO_NEW_PRIVS, 1L, 0L, 0L, 0L) == 0
          && (int) prctl.invokeExact(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, program.address(), 0L, 0L)
              == 0;
    }
  }
}
