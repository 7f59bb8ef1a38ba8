package io.stategrid.internal.platform;

import io.stategrid.internal.libc.Libc;
import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Adjusts how Linux schedules threads, in ways that need no privilege. By default, a member sets
 * nothing that already has its value: systemd's filter {@code ~@resources} kills it for the call.
 */
public final class ThreadScheduling {
  /** The name of the thread that runs a member. */
  public static final String AGENT_THREAD_NAME = "stategrid-agent";

  // The layout of struct sched_attr.
  private static final int ATTRIBUTES_LENGTH = 48;
  private static final long NICENESS_OFFSET = 16;

  private static final int CORE_MASK_LENGTH = 1024;

  private ThreadScheduling() {}

  /** Returns the name of each thread of this process, cut to 15 characters, by its kernel id. */
  public static Map<Integer, String> listThreads() {
    Map<Integer, String> names = new TreeMap<>();
    for (String task : Objects.requireNonNull(new File("/proc/self/task").list())) {
      try {
        names.put(
            Integer.parseInt(task),
            Files.readString(Path.of("/proc/self/task", task, "comm")).strip());
      } catch (IOException _) {
        // The thread has just ended.
      }
    }
    return names;
  }

  /** Returns the niceness of the current thread. */
  public static int getNiceness() {
    return 20 - new Libc().invoke(Libc.SystemCall.GETPRIORITY, 0, 0, 0, 0, 0);
  }

  /**
   * Sets the niceness of a thread of this process (0 for the current one). Raising it is allowed.
   */
  public static void setNiceness(int threadId, int niceness) {
    new Libc().invoke(Libc.SystemCall.SETPRIORITY, 0, threadId, niceness, 0, 0);
  }

  /** Returns the kernel's id of the current thread. */
  public static int getCurrentThreadId() {
    return new Libc().invoke(Libc.SystemCall.GETTID, 0, 0, 0, 0, 0);
  }

  /** Returns the cores on which the current thread may run, in ascending order. */
  public static List<Integer> getAllowedCores() {
    return getAllowedCores(0);
  }

  private static List<Integer> getAllowedCores(int threadId) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mask = arena.allocate(CORE_MASK_LENGTH, Long.BYTES);
      new Libc()
          .invoke(
              Libc.SystemCall.SCHED_GETAFFINITY, threadId, CORE_MASK_LENGTH, mask.address(), 0, 0);
      return BitSet.valueOf(mask.toArray(ValueLayout.JAVA_BYTE)).stream().boxed().toList();
    }
  }

  /** Restricts a thread of this process (0 for the current one) to {@code cores}, if it exists. */
  public static void setAllowedCores(int threadId, List<Integer> cores) {
    BitSet bits = new BitSet();
    cores.forEach(bits::set);
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mask = arena.allocateFrom(ValueLayout.JAVA_LONG, bits.toLongArray());
      new Libc()
          .invoke(
              Libc.SystemCall.SCHED_SETAFFINITY, threadId, mask.byteSize(), mask.address(), 0, 0);
    }
  }

  /**
   * Returns the kernel's id of the thread that stands for the process. The {@code java} launcher
   * runs no Java code on it, so it keeps what {@code taskset}, {@code nice} and {@code chrt} set.
   */
  static int getInitialThreadId() {
    return (int) ProcessHandle.current().pid();
  }

  /** Gives the current thread the cores of the process. */
  static void adoptProcessCores() {
    List<Integer> cores = getAllowedCores(getInitialThreadId());
    if (!cores.equals(getAllowedCores())) {
      setAllowedCores(0, cores);
    }
  }

  /**
   * Gives the current thread the policy and niceness of the process. Returns false if it keeps a
   * lower priority for lack of privilege.
   */
  static boolean adoptProcessPriority() {
    Libc libc = new Libc();
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTES_LENGTH, Long.BYTES);
      long address = attributes.address();
      MemorySegment ownAttributes = arena.allocate(ATTRIBUTES_LENGTH, Long.BYTES);
      if (!tryReadAttributes(libc, getInitialThreadId(), attributes)
          || (tryReadAttributes(libc, 0, ownAttributes) && attributes.mismatch(ownAttributes) < 0)
          || libc.invoke(Libc.SystemCall.SCHED_SETATTR, 0, address, 0, 0, 0) == 0) {
        return true;
      }
      int processNiceness = attributes.get(ValueLayout.JAVA_INT, NICENESS_OFFSET);
      attributes.set(ValueLayout.JAVA_INT, NICENESS_OFFSET, getNiceness());
      libc.invoke(Libc.SystemCall.SCHED_SETATTR, 0, address, 0, 0, 0); // At least the policy.
      return getNiceness() <= processNiceness;
    }
  }

  private static boolean tryReadAttributes(Libc libc, int threadId, MemorySegment attributes) {
    long address = attributes.address();
    return libc.invoke(Libc.SystemCall.SCHED_GETATTR, threadId, address, ATTRIBUTES_LENGTH, 0, 0)
        == 0;
  }
}
