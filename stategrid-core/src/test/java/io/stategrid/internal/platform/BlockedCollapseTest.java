package io.stategrid.internal.platform;

import static io.stategrid.internal.platform.Mapping.HUGE_PAGE_LENGTH;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.stategrid.internal.config.Capacities;
import io.stategrid.internal.libc.Libc;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** A seccomp filter on one thread of the test stands in for the kernel's wait in MADV_COLLAPSE. */
@Timeout(60)
@EnabledOnOs(architectures = "amd64")
@SuppressWarnings("restricted")
final class BlockedCollapseTest {
  private static final long SYS_POLL = 7;
  private static final long SYS_MADVISE = 28;
  private static final long SYS_PRCTL = 157;
  private static final long SYS_SECCOMP = 317;
  private static final long PR_SET_NO_NEW_PRIVS = 38;
  private static final long SECCOMP_SET_MODE_FILTER = 1;
  private static final long SECCOMP_FILTER_FLAG_NEW_LISTENER = 8;
  private static final long POLLIN = 1;

  /** Each is a struct sock_filter: the operand, the jumps if false and if true, and the code. */
  private static final long[] FILTER = {
    0x00000000_00_00_0020L, // Load the number of the system call.
    SYS_MADVISE << 32 | 0x03_00_0015L,
    0x00000020_00_00_0020L, // Load its third argument.
    (long) AddressRange.MADV_COLLAPSE << 32 | 0x01_00_0015L,
    0x7fc00000_00_00_0006L, // Wait until the listener is closed.
    0x7fff0000_00_00_0006L // Allow it.
  };

  private static final MethodHandle SYSCALL =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("syscall"),
              FunctionDescriptor.of(
                  JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
              Linker.Option.firstVariadicArg(1));

  private Mapping mapping;

  @BeforeEach
  void createMapping(@TempDir Path directory) {
    FileHostMappings mappings = new FileHostMappings(directory, "cluster", "host");
    mapping = mappings.createMapping(1, Capacities.STANDARD.memory());
  }

  @AfterEach
  void closeMapping() {
    mapping.close();
  }

  @Test
  void copyGrowsWhileAnotherThreadWaitsInCollapse() throws Exception {
    try (FilteredThread populator = new FilteredThread(() -> mapping.populateHugePage(0))) {
      populator.awaitCollapse();

      try (FilteredThread writer =
          new FilteredThread(() -> mapping.extendTo(2 * HUGE_PAGE_LENGTH))) {
        boolean hasGrown = writer.awaitEnd();
        populator.releaseCollapse();
        assertTrue(hasGrown);
      }
    }
    assertEquals(2 * HUGE_PAGE_LENGTH, mapping.extendTo(0));
  }

  @Test
  void collapseIsNotRepeatedOnceItHasBeenBlocked() throws Exception {
    try (FilteredThread populator = new FilteredThread(() -> mapping.populateHugePage(0))) {
      populator.awaitCollapse();
      Thread.sleep(Duration.ofNanos(FileMapping.MAX_COLLAPSE_DURATION_NS).plusMillis(10));
    }

    try (FilteredThread populator =
        new FilteredThread(() -> mapping.populateHugePage(HUGE_PAGE_LENGTH))) {
      assertTrue(populator.awaitEnd());
    }
    assertEquals(2 * HUGE_PAGE_LENGTH, mapping.extendTo(0));
  }

  /** The filter holds no mmap_lock, so this shows the blocked call, but not the writer's delay. */
  @Test
  @ExpectedToFail(
      value = "259: the first MADV_COLLAPSE can wait, and then delays each mmap of the process",
      withExceptions = AssertionFailedError.class)
  void firstHugePageIsPopulatedWithoutBlockingInCollapse() throws Exception {
    try (FilteredThread populator = new FilteredThread(() -> mapping.populateHugePage(0))) {
      assertFalse(populator.awaitCollapseOrEnd());
    }
  }

  /** Runs a task in which MADV_COLLAPSE blocks until it is released. */
  private static final class FilteredThread implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    private final Thread thread;
    private long listener;

    FilteredThread(Runnable task) {
      CompletableFuture<Long> installation = new CompletableFuture<>();
      thread =
          Thread.ofPlatform()
              .start(() -> {
                installation.complete(installFilter());
                task.run();
              });
      listener = installation.join();
    }

    void awaitCollapse() {
      assertTrue(awaitCollapseOrEnd());
    }

    /** Returns whether the task is blocked in MADV_COLLAPSE. */
    boolean awaitCollapseOrEnd() {
      assumeTrue(listener >= 0, "the kernel refuses the filter");
      try (Arena arena = Arena.ofConfined()) {
        MemorySegment request = arena.allocateFrom(JAVA_LONG, POLLIN << 32 | listener);
        assertEquals(1, invokeSystemCall(SYS_POLL, request.address(), 1, TIMEOUT.toMillis()));
        return (request.get(JAVA_LONG, 0) >>> 48 & POLLIN) != 0; // The field revents.
      }
    }

    boolean awaitEnd() throws InterruptedException {
      return thread.join(TIMEOUT);
    }

    void releaseCollapse() {
      if (listener >= 0) {
        new Libc().closeDescriptor((int) listener);
        listener = -1;
      }
    }

    @Override
    public void close() throws InterruptedException {
      releaseCollapse();
      thread.join();
    }
  }

  /** Returns the descriptor of the calling thread's listener, or -1. */
  private static long installFilter() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment program = arena.allocateFrom(JAVA_LONG, FILTER.length, 0);
      program.setAtIndex(ADDRESS, 1, arena.allocateFrom(JAVA_LONG, FILTER));
      invokeSystemCall(SYS_PRCTL, PR_SET_NO_NEW_PRIVS, 1, 0);
      return invokeSystemCall(
          SYS_SECCOMP,
          SECCOMP_SET_MODE_FILTER,
          SECCOMP_FILTER_FLAG_NEW_LISTENER,
          program.address());
    }
  }

  private static long invokeSystemCall(long number, long first, long second, long third) {
    try {
      return (long) SYSCALL.invokeExact(number, first, second, third, 0L, 0L);
    } catch (Throwable error) {
      throw new AssertionError(error);
    }
  }
}
