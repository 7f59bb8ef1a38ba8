package io.stategrid.testkit.application;

import static io.stategrid.testkit.application.Counters.REMOTE_COUNTS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.stategrid.Outcome;
import io.stategrid.ReadStatus;
import io.stategrid.internal.node.EmbeddedGrid;
import io.stategrid.testkit.application.Counters.Count;
import java.nio.file.Path;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** More threads make blocking calls than the member serves at a time. */
@Timeout(120)
final class BlockingReadTest {
  @Test
  void blockingReadsWaitAtMaxForwardedReads(@TempDir Path directory) throws Exception {
    try (EmbeddedGrid grid =
            Counters.startMember(Counters.createConfig(directory).setMaxForwardedReads(2).build());
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      assertEquals(Outcome.APPLIED, grid.put(REMOTE_COUNTS, 0, 0, new Count(1)).outcome());
      Callable<ReadStatus> read = () -> grid.get(REMOTE_COUNTS, 0, 0).status();

      for (Future<ReadStatus> status : executor.invokeAll(Collections.nCopies(200, read))) {
        assertEquals(ReadStatus.PRESENT, status.get());
      }
      assertEquals(0, grid.getStatistics().getRefusedReadCount());
    }
  }
}
