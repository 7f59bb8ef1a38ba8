package io.stategrid.cli.operator;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.stategrid.cli.operator.StatusReport.Figures;
import io.stategrid.cli.operator.StatusReport.MemberReport;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TransferStatusTest {
  @Test
  void showsProgressOfReplicasAndCopy() {
    String text =
        printTransfers(
            Map.of(
                "replica_snapshots_loading", 2L,
                "replica_loaded_bytes", 40L << 20,
                "replica_expected_bytes", 97L << 20,
                "copy_snapshots_loading", 9L,
                "copy_loaded_bytes", 12L << 20));

    assertEquals(
        """

        Loading snapshots:
          h1 10.0.0.1:7400: 2 of its replicas, 40 of about 97 MiB
          h1 10.0.0.1:7400: 9 partitions of its copy, 12 MiB so far
        """,
        text);
  }

  @Test
  void showsNothingWithoutTransfer() {
    assertEquals("", printTransfers(Map.of("replica_snapshots_loading", 0L)));
  }

  private static String printTransfers(Map<String, Long> counters) {
    Figures figures = new Figures(0, 0, 0, null, 0, 0, List.of(), Map.of(), counters);
    StringWriter text = new StringWriter();
    StatusPrinter.printTransfers(
        List.of(new MemberReport("1", "h1", "10.0.0.1:7400", "up", false, figures)),
        new PrintWriter(text));
    return text.toString();
  }
}
