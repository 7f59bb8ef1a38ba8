package io.stategrid.scenario.report;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** Reads this process's use of CPU time and memory from {@code /proc}. One thread may call it. */
final class ProcFiles {
  private static final File TASK_DIRECTORY = new File("/proc/self/task");

  /** A thread that has just started may still have its creator's name. */
  private static final int NAME_READ_COUNT = 2;

  private static final class ThreadUsage {
    String name = "";
    int nameReadCount;
    long cpuNs;
  }

  private final byte[] buffer = new byte[4096];
  private Map<String, ThreadUsage> threadsById = new HashMap<>();

  /**
   * Adds the CPU time of each role since the last call, and returns that of the grid's threads. A
   * thread that ends loses its last part.
   */
  long sampleThreads(Measurements target, ThreadRole agentRole) {
    long gridCpuNs = 0;
    Map<String, ThreadUsage> liveThreads = new HashMap<>();
    for (String threadId : Objects.requireNonNull(TASK_DIRECTORY.list())) {
      ThreadUsage thread = threadsById.computeIfAbsent(threadId, _ -> new ThreadUsage());
      File directory = new File(TASK_DIRECTORY, threadId);
      try {
        if (thread.nameReadCount++ < NAME_READ_COUNT) {
          thread.name = readText(new File(directory, "comm"));
        }
        String statistics = readText(new File(directory, "schedstat"));
        long cpuNs = Long.parseLong(statistics, 0, statistics.indexOf(' '), 10);
        ThreadRole role = ThreadRole.findRole(thread.name, agentRole);
        target.addCpuTime(role, cpuNs - thread.cpuNs);
        gridCpuNs += role.isGridThread() ? cpuNs - thread.cpuNs : 0;
        thread.cpuNs = cpuNs;
        liveThreads.put(threadId, thread);
      } catch (IOException _) {
        // The thread has just ended.
      }
    }
    threadsById = liveThreads;
    return gridCpuNs;
  }

  /** Returns the resident memory that belongs to this process alone. */
  long readAnonymousBytes() throws IOException {
    return parseBytes(readText(new File("/proc/self/status")), "RssAnon:");
  }

  /** Returns this process's share of the mapped files. The kernel walks its page tables for it. */
  long readSharedBytes() throws IOException {
    File file = new File("/proc/self/smaps_rollup");
    String text = file.exists() ? readText(file) : "";
    return parseBytes(text, "Pss:") - parseBytes(text, "Anonymous:");
  }

  /** Returns 0 for a field that this kernel does not provide. */
  private static long parseBytes(String text, String fieldName) {
    if (!text.contains(fieldName)) {
      return 0;
    }
    int start = text.indexOf(fieldName) + fieldName.length();
    return 1024 * Long.parseLong(text.substring(start, text.indexOf("kB", start)).strip());
  }

  private String readText(File file) throws IOException {
    try (InputStream input = new FileInputStream(file)) {
      return new String(buffer, 0, input.readNBytes(buffer, 0, buffer.length), ISO_8859_1);
    }
  }
}
