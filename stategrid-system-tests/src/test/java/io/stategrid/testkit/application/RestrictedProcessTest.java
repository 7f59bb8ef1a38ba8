package io.stategrid.testkit.application;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.stategrid.GridConfig;
import io.stategrid.Outcome;
import io.stategrid.internal.libc.Libc;
import io.stategrid.internal.node.EmbeddedGrid;
import io.stategrid.internal.platform.Platforms;
import io.stategrid.testkit.cluster.TestProcesses;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Members in processes with the restrictions that a service manager sets. */
@Timeout(180)
class RestrictedProcessTest {
  private static final long ADDRESS_SPACE_KIB = 512L << 20;

  @TempDir Path directory;

  @Test
  void processJoinsRepeatedlyWithinDocumentedAddressSpace() throws Exception {
    ProcessBuilder builder = TestProcesses.createJvm(RejoiningProcess.class, directory);
    // This heap needs no collection, like one whose closed members are in the old generation.
    builder.command().addAll(1, List.of("-Xmx2g", "-Xmn1g"));
    String script = "ulimit -v " + ADDRESS_SPACE_KIB + " && exec \"$@\"";
    builder.command().addAll(0, List.of("sh", "-c", script, "sh"));

    Counters.runProcess(builder);
  }

  @Test
  void memberRunsUnderFilterThatKillsAtSchedulingCalls() throws Exception {
    Counters.runProcess(TestProcesses.createJvm(FilteredProcess.class, directory));
  }

  static final class RejoiningProcess {
    static void main(String[] arguments) {
      GridConfig config = Counters.createConfig(Path.of(arguments[0])).build();
      for (int count = 0; count < 6; count++) {
        try (EmbeddedGrid grid = Counters.startMember(config, Platforms.openNative(config))) {
          assertEquals(
              Outcome.APPLIED, grid.update(Counters.ADD, 1, new Counters.Count(1)).outcome());
        }
      }
    }
  }

  static final class FilteredProcess {
    private static final int PR_SET_SECCOMP = 22;
    private static final int PR_SET_NO_NEW_PRIVS = 38;
    private static final int SECCOMP_MODE_FILTER = 2;

    // Instructions of classic BPF, each as its code and jump offsets, and then its operand.
    private static final int LOAD_CALL_NUMBER = 0x20;
    private static final int SKIP_NEXT_UNLESS_EQUAL = 0x15 | 1 << 24;
    private static final int RETURN = 0x06;
    private static final int KILL_PROCESS = 0x80000000;
    private static final int ALLOW = 0x7fff0000;

    static void main(String[] arguments) {
      installFilter();
      GridConfig config = Counters.createConfig(Path.of(arguments[0])).build();
      try (EmbeddedGrid grid = Counters.startMember(config)) {
        assertEquals(
            Outcome.APPLIED, grid.update(Counters.ADD, 1, new Counters.Count(1)).outcome());
      }
    }

    /** Forbids sched_setaffinity, sched_setattr and setpriority to this thread and its children. */
    private static void installFilter() {
      boolean isX86 = System.getProperty("os.arch").equals("amd64");
      List<Integer> words = new ArrayList<>(List.of(LOAD_CALL_NUMBER, 0));
      for (int callNumber : isX86 ? List.of(203, 314, 141) : List.of(122, 274, 140)) {
        words.addAll(List.of(SKIP_NEXT_UNLESS_EQUAL, callNumber, RETURN, KILL_PROCESS));
      }
      words.addAll(List.of(RETURN, ALLOW));
      try (Arena arena = Arena.ofConfined()) {
        MemorySegment instructions =
            arena.allocateFrom(JAVA_INT, words.stream().mapToInt(Integer::intValue).toArray());
        long program =
            arena.allocateFrom(JAVA_LONG, words.size() / 2, instructions.address()).address();
        Libc libc = new Libc();
        assertEquals(0, libc.invoke(Libc.SystemCall.PRCTL, PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0));
        assertEquals(
            0,
            libc.invoke(Libc.SystemCall.PRCTL, PR_SET_SECCOMP, SECCOMP_MODE_FILTER, program, 0, 0));
      }
    }
  }
}
