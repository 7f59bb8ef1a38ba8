package io.stategrid.testkit.application;

import static io.stategrid.testkit.application.Counters.ADD;
import static io.stategrid.testkit.application.Counters.COUNTS;
import static io.stategrid.testkit.application.Counters.REMOTE_COUNTS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.stategrid.Grid;
import io.stategrid.ReadStatus;
import io.stategrid.testkit.application.Counters.Count;
import java.io.File;
import java.io.IOException;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A closed member leaves nothing behind, so that a container can redeploy its application. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class UnloadingTest {
  private static final long ROW_MEMORY_LENGTH = 64L << 30;

  @Test
  void closeReleasesThreadsMappingsAndTheClassLoader(@TempDir Path directory) throws Exception {
    // The JDK caches the last record whose equals method it has linked, in a soft reference.
    Counters.runJvm(Container.class, directory, "-XX:SoftRefLRUPolicyMSPerMB=0");
  }

  /** Returns whether a line of {@code /proc/self/maps} is long enough to hold the rows. */
  static boolean isRowMemory(String mapping) {
    String[] range = mapping.split("[- ]", 3);
    return Long.parseUnsignedLong(range[1], 16) - Long.parseUnsignedLong(range[0], 16)
        >= ROW_MEMORY_LENGTH;
  }

  /** Runs the {@link Application} in a class loader of its own. Exits with 0 if nothing remains. */
  static final class Container {
    private Container() {}

    static void main(String[] arguments) throws Exception {
      Reference<ClassLoader> loader = deployApplication(arguments[0]);
      collectUntilEmpty(() -> loader.refersTo(null) ? List.of() : List.of("the class loader"));
    }

    private static Reference<ClassLoader> deployApplication(String directory) throws Exception {
      List<URL> urls = new ArrayList<>();
      for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
        urls.add(Path.of(entry).toUri().toURL());
      }
      Set<Thread> earlierThreads = Thread.getAllStackTraces().keySet();
      try (URLClassLoader loader =
          new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader())) {
        Thread.currentThread().setContextClassLoader(loader);
        loader
            .loadClass(Application.class.getName())
            .getMethod("run", String.class)
            .invoke(null, directory);
        Thread.currentThread().setContextClassLoader(ClassLoader.getSystemClassLoader());

        // The application still has its closed member.
        collectUntilEmpty(() -> findMappings(directory));
        collectUntilEmpty(() ->
            Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> !earlierThreads.contains(thread))
                .toList());
        return new WeakReference<>(loader);
      }
    }

    /** Returns the mappings of files in {@code directory}, and those that can hold the rows. */
    private static List<String> findMappings(String directory) throws IOException {
      return Files.readAllLines(Path.of("/proc/self/maps")).stream()
          .filter(line -> line.contains(directory) || isRowMemory(line))
          .toList();
    }

    private static void collectUntilEmpty(Callable<List<?>> finder) throws Exception {
      for (int attempt = 0; attempt < 200 && !finder.call().isEmpty(); attempt++) {
        System.gc();
        Thread.sleep(50);
      }
      assertEquals(List.of(), finder.call());
    }
  }

  /** Uses each part of the API on the container's thread. */
  public static final class Application {
    private static final List<Object> STATIC_STATE = new ArrayList<>();

    private Application() {}

    public static void run(String directory) {
      try (Grid grid =
          Counters.startMember(
              Counters.createConfig(Path.of(directory))
                  .setClusterSecret("a secret for tests only")
                  .build())) {
        STATIC_STATE.addAll(
            List.of(
                grid,
                grid.openSession(1),
                grid.subscribeToTable(COUNTS, 1 << 20),
                grid.getTermination()));
        assertEquals(new Count(1), grid.updateAsync(ADD, 1, new Count(1)).join().value());
        assertEquals(new Count(1), grid.get(COUNTS, 1, 0).value());
        assertEquals(ReadStatus.ABSENT, grid.readAsync(1, REMOTE_COUNTS.newRow()).join());
        STATIC_STATE.add(grid.scan(1, COUNTS));
      }
    }
  }
}
