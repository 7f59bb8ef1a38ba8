package io.stategrid.internal.platform;

import com.sun.management.OperatingSystemMXBean;
import io.stategrid.GridException;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;

/** The memory of this machine and container when the member starts. */
public final class SystemMemory implements MachineMemory {
  private final long hostBytes = readHostBytes();
  private final long containerBytes =
      ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getTotalMemorySize();

  @Override
  public long getHostBytes() {
    return hostBytes;
  }

  @Override
  public long getContainerBytes() {
    return containerBytes;
  }

  /** Reads the first line of /proc/meminfo, which is MemTotal in KiB. */
  private static long readHostBytes() {
    try {
      String line = Files.readAllLines(Path.of("/proc/meminfo")).getFirst();
      return Long.parseLong(line.replaceAll("\\D", "")) << 10;
    } catch (IOException exception) {
      throw new GridException("cannot read /proc/meminfo: " + exception, exception);
    }
  }
}
