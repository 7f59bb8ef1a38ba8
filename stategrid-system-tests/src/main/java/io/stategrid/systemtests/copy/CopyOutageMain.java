package io.stategrid.systemtests.copy;

import io.stategrid.GridConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.agrona.IoUtil;

/**
 * Prints the CPU cost of each role, and for how long reads are refused after each fault of the
 * copy's writer. Its arguments are {@code standby_copy}, the row count, a multiple of 1,000, the
 * updates per second, and the number of repetitions.
 */
public final class CopyOutageMain {
  private CopyOutageMain() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path directory = Files.createTempDirectory("copy-outage");
    Path sharedMemoryDirectory = Files.createTempDirectory(Path.of("/dev/shm"), "copy-outage");
    GridConfig.Builder builder =
        SharedCopyHost.createBuilder(directory.resolve("owner"), sharedMemoryDirectory)
            .set("standby_copy", arguments[0]);
    try (SharedCopyHost host = new SharedCopyHost(builder, Integer.parseInt(arguments[1]))) {
      host.start(Long.parseLong(arguments[2]));
      Thread.sleep(Duration.ofSeconds(20)); // The compiler finishes.
      IO.println("agent_cores=" + host.measureCores(Duration.ofSeconds(5)));
      IO.println("copy_takeovers=" + host.sumCounter("copy_takeovers"));
      IO.println("relay_takeovers=" + host.sumCounter("transport_relay_takeovers"));
      for (SharedCopyHost.Fault fault : SharedCopyHost.Fault.values()) {
        List<Double> outagesMs = new ArrayList<>();
        while (outagesMs.size() < Integer.parseInt(arguments[3])) {
          outagesMs.add(Math.round(host.measureOutage(fault).toNanos() / 1e5) / 10.0);
        }
        IO.println("standby_copy=%s %s outages_ms=%s".formatted(arguments[0], fault, outagesMs));
      }
      IO.println("copy_bytes=" + host.awaitSteadyState().readCounter("copy_bytes"));
    } finally {
      IoUtil.delete(directory.toFile(), true);
      IoUtil.delete(sharedMemoryDirectory.toFile(), true);
    }
  }
}
