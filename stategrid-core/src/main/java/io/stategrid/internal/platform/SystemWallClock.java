package io.stategrid.internal.platform;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stategrid.GridException;
import io.stategrid.internal.clock.WallClock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;

/** The wall clock of this machine. */
public final class SystemWallClock implements WallClock {
  /** Earlier releases stored readings without the suspended time, which are not comparable. */
  private final long bootId =
      readBootId() + (RawMonotonicClock.INSTANCE.hasBeenSuspended() ? 1 : 0);

  /** Hashes the kernel's boot id and the offsets of this process's time namespace. */
  static long readBootId() {
    String identity = readProcFile(Path.of("/proc/sys/kernel/random/boot_id")) + readTimeOffsets();
    return UUID.nameUUIDFromBytes(identity.getBytes(UTF_8)).getMostSignificantBits();
  }

  /** Returns the offsets of this process's time namespace, or "" if the kernel has none. */
  static String readTimeOffsets() {
    Path timeOffsets = Path.of("/proc/self/timens_offsets");
    return Files.exists(timeOffsets) ? readProcFile(timeOffsets) : "";
  }

  private static String readProcFile(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException exception) {
      throw new GridException("cannot read the boot id from /proc: " + exception, exception);
    }
  }

  @Override
  public long getTimeMs() {
    return System.currentTimeMillis();
  }

  @Override
  public long getBootId() {
    return bootId;
  }
}
