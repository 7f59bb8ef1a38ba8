package io.stategrid.cli.operator;

import io.stategrid.Processor;
import io.stategrid.internal.platform.Platforms;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** More counters of slow processors than one message holds. */
final class ManyProcessorsTest {
  record Empty() {}

  @Test
  @Timeout(180)
  void statusHearsMemberWithHundredsOfSlowProcessors(@TempDir Path directory) throws IOException {
    List<Processor<Empty, Empty>> processors =
        IntStream.range(0, 600)
            .mapToObj(index ->
                Processor.of(
                    "p".repeat(96) + index,
                    1,
                    Empty.class,
                    Empty.class,
                    (_, _, _) -> Platforms.sleepNs(11_000_000)))
            .toList();
    try (OperatedCluster cluster =
        new OperatedCluster(
            directory,
            1,
            builder -> {
              processors.forEach(builder::addProcessor);
              return builder.setRequiredBackups(0).setLeaseDuration(Duration.ofSeconds(1));
            })) {
      processors.forEach(
          processor -> cluster.members.getMember(0).update(processor, 1, new Empty()));
      cluster.runCommand("status").assertMatches(0);
    }
  }
}
