package io.stategrid.testkit.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Grid;
import io.stategrid.GridConfig;
import io.stategrid.GridException;
import io.stategrid.internal.platform.linux.ThreadScheduling;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The thread factory and the CPU settings of a member. */
class MemberThreadsTest {
  private final List<Integer> cpus = ThreadScheduling.getAllowedCores();

  @TempDir Path directory;

  @Test
  void everyThreadComesFromTheFactoryAndRunsOnItsCpus() throws InterruptedException {
    Map<Thread, List<Integer>> cpusByThread = new ConcurrentHashMap<>();
    Set<Thread> created = ConcurrentHashMap.newKeySet();
    ThreadFactory factory =
        task -> {
          Thread thread =
              new Thread(() -> {
                task.run();
                cpusByThread.put(Thread.currentThread(), ThreadScheduling.getAllowedCores());
              });
          created.add(thread);
          return thread;
        };
    Set<Thread> oldThreads = Thread.getAllStackTraces().keySet();
    List<Integer> agentCpus = List.of(cpus.getLast());
    try (TestCluster _ =
        TestCluster.start(
            directory, 3, builder -> builder.setThreadFactory(factory).setAgentCpus(agentCpus))) {
      Set<Thread> others = new HashSet<>(Thread.getAllStackTraces().keySet());
      others.removeAll(oldThreads);
      others.removeAll(created);
      others.removeIf(thread -> !thread.getName().startsWith("stategrid-"));
      assertEquals(Set.of(), others);
    }
    Set<String> names = new HashSet<>();
    for (Thread thread : created) {
      thread.join();
      names.add(thread.getName());
      if (thread.getName().equals("stategrid-agent")) {
        assertEquals(agentCpus, cpusByThread.get(thread));
      } else if (!thread.getName().equals("stategrid-startup")) {
        assertEquals(
            cpus.subList(0, Math.max(1, cpus.size() - 1)),
            cpusByThread.get(thread),
            thread.getName());
      }
    }
    assertTrue(names.containsAll(Set.of("stategrid-agent", "stategrid-watchdog")), names::toString);
    assertTrue(names.stream().anyMatch(name -> name.startsWith("stategrid-log-")), names::toString);
  }

  @Test
  void joinRefusesCpuThatDoesNotExist() {
    GridConfig config = createBuilder().setBackgroundCpus(List.of(cpus.getFirst(), 8000)).build();
    String message = assertThrows(GridException.class, () -> Grid.join(config)).toString();
    assertTrue(message.contains("background_cpus=[" + cpus.getFirst() + ", 8000]"), message);
    assertFalse(config.getDataDirectory().toFile().exists());
  }

  @Test
  void joinRefusesFactoryOfVirtualThreads() {
    GridConfig config = createBuilder().setThreadFactory(Thread.ofVirtual().factory()).build();
    String message = assertThrows(GridException.class, () -> Grid.join(config)).toString();
    assertTrue(message.contains("must return an unstarted platform thread"), message);
  }

  @Test
  void parsesCpusAsTasksetDoes() {
    GridConfig config = createBuilder().set("agent_cpus", " 9, 2 - 4,3").build();
    assertEquals(List.of(2, 3, 4, 9), config.toBuilder().build().getAgentCpus());
  }

  @ParameterizedTest
  @ValueSource(strings = {"4-2", "-1", "0x3", "1-", "9000", "99999999999"})
  void rejectsMalformedCpus(String text) {
    assertThrows(IllegalArgumentException.class, () -> createBuilder().set("agent_cpus", text));
  }

  private GridConfig.Builder createBuilder() {
    return GridConfig.builder()
        .setBindAddress(TestProcesses.findFreeAddresses(1).getFirst())
        .setDataDirectory(directory.resolve("data"))
        .setSharedMemoryDirectory(directory);
  }
}
