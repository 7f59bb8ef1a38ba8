package io.stategrid.internal.startup;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.GridConfig;
import io.stategrid.internal.platform.linux.Platforms;
import io.stategrid.internal.platform.linux.ScratchDirectory;
import io.stategrid.internal.runtime.EmbeddedGrid;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class WarmUpTest {
  @TempDir private Path directory;

  @Test
  void loadReachesTheProcessorsOfEveryOwnerAndTheLocalCopies() throws Exception {
    try (ScratchDirectory scratch =
            Objects.requireNonNull(ScratchDirectory.tryAcquire(directory.resolve("scratch"), 1));
        WarmUpCluster cluster = WarmUpCluster.start(createConfig(), scratch)) {
      WarmUpLoad load = new WarmUpLoad(cluster.getMembers());
      while (load.getAppliedCount() < 1000
          || load.getReadSum() == 0
          || cluster.getMembers().stream().filter(WarmUpTest::hasExecutedUpdates).count() < 3) {
        load.run(100_000_000);
      }
      for (EmbeddedGrid member : cluster.getMembers()) {
        assertEquals(0, member.getStatistics().counters().get("updates_failed"));
      }
    }
  }

  @Test
  void loadOfTheRealMemberEndsAnAttemptAndItsCloseEndsTheWarmUp() throws Exception {
    Set<Thread> earlierThreads = Thread.getAllStackTraces().keySet();
    GridConfig config = createConfig();
    EmbeddedGrid member = EmbeddedGrid.start(config, Platforms.openNative(config));
    member.requestCreation();
    member.awaitReady();
    AtomicLong updateCount = new AtomicLong();
    AtomicLong updatesPerSample = new AtomicLong();
    WarmUpGate gate = new WarmUpGate(() -> updateCount.addAndGet(updatesPerSample.get()), () -> 0);
    FutureTask<Boolean> warmUp = new FutureTask<>(new WarmUp(config, member, gate)::runAttempts);
    member.attachThread(Thread.ofPlatform().daemon().start(warmUp));

    waitUntil(this::hasScratchDirectory);
    updatesPerSample.set(2000);
    waitUntil(() -> !hasScratchDirectory());
    updatesPerSample.set(0);
    waitUntil(this::hasScratchDirectory);
    assertEquals(0, member.countUpdates());
    member.close();

    assertTrue(warmUp.isDone());
    assertFalse(hasScratchDirectory());
    waitUntil(() ->
        Thread.getAllStackTraces().keySet().stream()
            .filter(thread -> thread.getName().startsWith("stategrid-"))
            .allMatch(earlierThreads::contains));
  }

  @Test
  void gateStopsTheWarmUpOnBusyMachineAndAfterEnoughRealUpdates() {
    WarmUpGate idle = new WarmUpGate(() -> 0, () -> 0.1);
    WarmUpGate loaded = new WarmUpGate(() -> 0, () -> 0.7);
    for (int sampleCount = 0; sampleCount < 6; sampleCount++) {
      assertEquals(sampleCount >= 2, idle.isStartAllowed(true));
      assertEquals(sampleCount >= 4, idle.isStartAllowed(false));
      assertFalse(loaded.isStartAllowed(true));
      idle.sampleLoad();
      loaded.sampleLoad();
    }
    assertFalse(new WarmUpGate(() -> 0, () -> 0.7).isMachineBusy());
    assertTrue(new WarmUpGate(() -> 0, () -> 0.95).isMachineBusy());
    assertFalse(new WarmUpGate(() -> 1000, () -> 0).isMemberWarm());
    assertTrue(new WarmUpGate(() -> 1_000_000, () -> 0).isMemberWarm());
  }

  @Test
  void scratchDirectoriesAreLimitedAndLoseTheFilesOfKilledUser() throws IOException {
    Path prefix = directory.resolve("scratch");
    Path path;
    try (ScratchDirectory first = Objects.requireNonNull(ScratchDirectory.tryAcquire(prefix, 1))) {
      path = first.getPath();
      assertEquals(null, ScratchDirectory.tryAcquire(prefix, 1));
    }
    assertFalse(Files.exists(path));
    Files.createDirectories(path.resolve("data"));
    try (ScratchDirectory second = Objects.requireNonNull(ScratchDirectory.tryAcquire(prefix, 1));
        Stream<Path> files = Files.list(second.getPath())) {
      assertEquals(path, second.getPath());
      assertEquals(List.of(), files.toList());
    }
  }

  private GridConfig createConfig() throws IOException {
    InetSocketAddress address;
    try (DatagramSocket socket = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
      address = new InetSocketAddress(socket.getLocalAddress(), socket.getLocalPort());
    }
    return GridConfig.builder()
        .setBindAddress(address)
        .addSeed(address)
        .setDataDirectory(directory.resolve("data"))
        .setSharedMemoryDirectory(directory)
        .setInitialHostCount(1)
        .setRequiredBackups(0)
        .setPartitionCount(2)
        .build();
  }

  private boolean hasScratchDirectory() {
    return Stream.of(Objects.requireNonNull(directory.toFile().list()))
        .anyMatch(name -> name.startsWith("stategrid-warm-up"));
  }

  private static boolean hasExecutedUpdates(EmbeddedGrid member) {
    return member.getStatistics().counters().getOrDefault("updates_executed", 0L) > 0;
  }

  private static void waitUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      assertFalse(Thread.currentThread().isInterrupted(), "the test's timeout has passed");
      LockSupport.parkNanos(1_000_000);
    }
  }
}
