package io.stategrid.fix;

import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Measures the reports per second of one session, with the example's settings. Its name keeps it
 * out of the suite; docs/guide/gateway.md has the command. The venue and three members share the
 * JVM.
 */
@Timeout(value = 900, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class GatewayBenchmark extends VenueModelFixture {
  private static final int ROUND_COUNT = Integer.getInteger("gateway.roundCount", 8);
  private static final int ORDER_COUNT = Integer.getInteger("gateway.orderCount", 20_000);

  /** Each order has an acknowledgement, two fills and a cancellation. */
  @Test
  void measureReports() throws Exception {
    startGateway();
    for (int round = 0; round < ROUND_COUNT; round++) {
      List<String> messages = new ArrayList<>();
      int firstNumber = session.getNextNumber();
      String time = SocketVenue.TIME_FORMAT.format(LocalDateTime.now(ZoneOffset.UTC));
      for (int index = 0; index < 4 * ORDER_COUNT; index++) {
        int step = index % 4;
        int filledQuantity = Math.min(step, 2);
        String body =
            "37=V%d-%d|11=C%1$d-%2$d|17=E%1$d-%d|150=%c|39=%c|1=%d|48=7|54=1|38=3|44=1|59=0|151=%d|14=%d|32=1|31=1|75=%s|60=%s"
                .formatted(
                    round,
                    index / 4,
                    index,
                    "0FF4".charAt(step),
                    "0114".charAt(step),
                    index / 4 % 2 == 0 ? book : otherBook,
                    step == 3 ? 0 : 3 - filledQuantity,
                    filledQuantity,
                    time.substring(0, 8),
                    time);
        messages.add(
            SocketVenue.frameMessage(session.formatFields("8", firstNumber + index, false, body)));
      }
      String text = String.join("", messages);
      long startNs = System.nanoTime();
      session.writeText(text);
      session.resetOwnSequence(firstNumber + messages.size());
      session.awaitProcessing();
      double seconds = (System.nanoTime() - startNs) / 1e9;
      assertUninterrupted((round + 1L) * ORDER_COUNT, 0);
      IO.println("round %d: %.0f reports/s".formatted(round, messages.size() / seconds));
    }
  }
}
