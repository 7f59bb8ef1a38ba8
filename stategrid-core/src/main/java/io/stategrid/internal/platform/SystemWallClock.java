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
  private final long bootId = readBootId();

  /** Hashes the kernel's boot id and the offsets of this process's time namespace. */
  static long readBootId() {
    Path timeOffsets = Path.of("/proc/self/timens_offsets");
    try {
      String identity =
          Files.readString(Path.of("/proc/sys/kernel/random/boot_id"))
              + (Files.exists(timeOffsets) ? Files.readString(timeOffsets) : "");
      return UUID.nameUUIDFromBytes(identity.getBytes(UTF_8)).getMostSignificantBits();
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
