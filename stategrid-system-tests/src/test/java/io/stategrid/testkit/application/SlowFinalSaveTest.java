package io.stategrid.testkit.application;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import io.stategrid.Grid;
import io.stategrid.GridConfig;
import io.stategrid.Outcome;
import io.stategrid.TerminationCause;
import io.stategrid.internal.platform.Platform;
import io.stategrid.internal.platform.Platforms;
import io.stategrid.internal.storage.Disk;
import io.stategrid.internal.storage.DiskFile;
import io.stategrid.testkit.application.Counters.Count;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A member that has lost its files saves the only copy of its rows to a slow disk. */
final class SlowFinalSaveTest {
  private static final int ROW_COUNT = 1000;
  private static final Count VALUE = new Count(1, "x".repeat(16_000));

  /** The rows then take 8 s, and each MiB about 0.5 s. */
  private static final int BYTES_PER_MS = 2000;

  private volatile boolean isDiskSlow;

  @Test
  @Timeout(120)
  void closeOutlastsLeaveTimeoutWhileSaveProgresses(@TempDir Path directory) {
    GridConfig config =
        Counters.createConfig(directory)
            .setLeaveTimeout(Duration.ofSeconds(5))
            .setUpdateTimeout(Duration.ofMinutes(1))
            .build();
    Grid grid = Counters.startMember(config, openPlatform(config));
    try (grid) {
      for (long key = 0; key < ROW_COUNT; key++) {
        assertEquals(Outcome.APPLIED, grid.put(Counters.COUNTS, key, key, VALUE).outcome());
      }
      IoUtil.delete(config.getDataDirectory().toFile(), true);
      isDiskSlow = true;
    }

    assertNotEquals(TerminationCause.FAILED, grid.getTermination().getNow(TerminationCause.FAILED));
    try (Grid successor = Grid.join(config)) {
      for (long key = 0; key < ROW_COUNT; key++) {
        assertEquals(VALUE, successor.get(Counters.COUNTS, key, key).value());
      }
    }
  }

  private Platform openPlatform(GridConfig config) {
    Platform base = Platforms.openNative(config);
    return new Platform(
        base.clock(),
        base.wallClock(),
        base.random(),
        base.endpoint(),
        base.resolver(),
        base.rings(),
        base.mappings(),
        delayWrites(Disk.class, base.disk()),
        base.memory(),
        base.failureLatch(),
        base.capacities());
  }

  /** Wraps {@code target}, and each disk or file that it returns. */
  private <T> T delayWrites(Class<T> type, T target) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (isDiskSlow && method.getName().equals("write")) {
            Thread.sleep(((ByteBuffer) arguments[1]).remaining() / BYTES_PER_MS);
          }
          try {
            Object result = method.invoke(target, arguments);
            return switch (result) {
              case Disk disk -> delayWrites(Disk.class, disk);
              case DiskFile file -> delayWrites(DiskFile.class, file);
              case null, default -> result;
            };
          } catch (InvocationTargetException exception) {
            throw exception.getTargetException();
          }
        };
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
