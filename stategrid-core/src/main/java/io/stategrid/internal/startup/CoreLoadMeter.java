package io.stategrid.internal.startup;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Measures the load of a set of cores. The JVM's own figure covers the machine or the container, so
 * it is low while the few cores that {@code taskset} allows are saturated. For one thread.
 */
final class CoreLoadMeter {
  static final Path KERNEL_STATISTICS_FILE = Path.of("/proc/stat");

  // The columns of a core's line: name, user, nice, system, idle, iowait, irq, softirq, steal. The
  // guest times behind them are already part of the user times.
  private static final int IDLE_COLUMN = 4;
  private static final int IO_WAIT_COLUMN = 5;
  private static final int LAST_COLUMN = 8;

  private final Path statisticsFile;
  private final Set<String> coreNames;
  private long lastBusyTicks;
  private long lastTotalTicks;

  CoreLoadMeter(Path statisticsFile, List<Integer> cores) {
    this.statisticsFile = statisticsFile;
    coreNames = cores.stream().map(core -> "cpu" + core).collect(Collectors.toSet());
  }

  /** Returns the busy share of the cores since the last call, or 0 if no tick has been counted. */
  double sampleLoad() {
    long totalTicks = 0;
    long idleTicks = 0;
    for (String line : readLines()) {
      String[] columns = line.split(" ", LAST_COLUMN + 2);
      if (coreNames.contains(columns[0])) {
        for (int index = 1; index <= LAST_COLUMN; index++) {
          totalTicks += Long.parseLong(columns[index]);
        }
        idleTicks += Long.parseLong(columns[IDLE_COLUMN]) + Long.parseLong(columns[IO_WAIT_COLUMN]);
      }
    }
    long busyTicks = totalTicks - idleTicks;
    double load = (double) (busyTicks - lastBusyTicks) / Math.max(1, totalTicks - lastTotalTicks);
    lastBusyTicks = busyTicks;
    lastTotalTicks = totalTicks;
    return load;
  }

  private List<String> readLines() {
    try {
      return Files.readAllLines(statisticsFile);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
