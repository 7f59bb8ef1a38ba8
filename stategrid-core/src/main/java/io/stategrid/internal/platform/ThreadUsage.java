package io.stategrid.internal.platform;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * What the kernel's scheduler knows of a thread. Java's thread state cannot replace it: a thread
 * that blocks in native code is {@code RUNNABLE} there.
 *
 * @param isRunnable whether it runs or waits for a core
 * @param cpuTimeNs its CPU time, which may be 20 ms too low
 */
public record ThreadUsage(boolean isRunnable, long cpuTimeNs) {
  /** A thread that waits for something other than a core, or whose state is unknown. */
  public static final ThreadUsage BLOCKED = new ThreadUsage(false, 0);

  private static final long CLOCK_TICK_NS = 10_000_000;

  // The fields of /proc/PID/task/TID/stat, counted from the one after the thread's name.
  private static final int STATE_INDEX = 0;
  private static final int USER_TIME_INDEX = 11;
  private static final int SYSTEM_TIME_INDEX = 12;

  /** Reads the usage of the thread of this process whose kernel id is {@code threadId}. */
  public static ThreadUsage readUsage(int threadId) {
    Path file = Path.of("/proc/self/task", Integer.toString(threadId), "stat");
    try {
      String line = Files.readString(file, StandardCharsets.ISO_8859_1);
      String[] fields = line.substring(line.lastIndexOf(')') + 2).split(" ", -1);
      long tickCount =
          Long.parseLong(fields[USER_TIME_INDEX]) + Long.parseLong(fields[SYSTEM_TIME_INDEX]);
      return new ThreadUsage(fields[STATE_INDEX].equals("R"), tickCount * CLOCK_TICK_NS);
    } catch (IOException _) {
      return BLOCKED;
    }
  }
}
