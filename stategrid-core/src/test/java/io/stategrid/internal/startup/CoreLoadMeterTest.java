package io.stategrid.internal.startup;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.internal.platform.linux.ThreadScheduling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CoreLoadMeterTest {
  @Test
  void measuresOnlyItsCoresSinceTheLastSample(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("stat");
    CoreLoadMeter meter = new CoreLoadMeter(file, List.of(0, 1));
    Files.writeString(
        file,
        """
        cpu  0 0 0 3000 0 0 0 0 0 0
        cpu0 0 0 0 1000 0 0 0 0 0 0
        cpu1 0 0 0 1000 0 0 0 0 0 0
        cpu10 0 0 0 1000 0 0 0 0 0 0
        ctxt 17
        """);
    assertEquals(0, meter.sampleLoad());

    Files.writeString(
        file,
        """
        cpu  150 0 20 3110 10 0 10 0 40 0
        cpu0 80 0 20 1000 0 0 0 0 40 0
        cpu1 70 0 0 1010 10 0 10 0 0 0
        cpu10 0 0 0 1100 0 0 0 0 0 0
        ctxt 18
        """);
    assertEquals(0.9, meter.sampleLoad());
    assertEquals(0, meter.sampleLoad());
  }

  @Test
  void readsTheKernelsStatistics() {
    double loadSinceBoot =
        new CoreLoadMeter(CoreLoadMeter.KERNEL_STATISTICS_FILE, ThreadScheduling.getAllowedCores())
            .sampleLoad();
    assertTrue(loadSinceBoot >= 0 && loadSinceBoot <= 1, "loadSinceBoot=" + loadSinceBoot);
  }
}
