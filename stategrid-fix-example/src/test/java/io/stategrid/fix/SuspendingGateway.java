package io.stategrid.fix;

import io.stategrid.Grid;
import io.stategrid.UpdateResult;
import io.stategrid.risk.ReportOutcome;
import io.stategrid.risk.RiskResult;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import quickfix.SessionSettings;

/**
 * {@link GatewayMain} that prints an event before and after each grid update, such as {@code
 * risk.reserve_checked_order STARTED} and {@code risk.reserve_checked_order APPLIED}. The updating
 * thread blocks forever at the event in the third argument, so that a test can kill the process
 * exactly there.
 */
final class SuspendingGateway {
  private SuspendingGateway() {}

  static void main(String[] args) throws Exception {
    try (Grid grid = GatewayMain.joinGrid(Path.of(args[0]), true)) {
      UpdateInterceptor interceptor =
          (name, update) -> {
            if (name.equals("risk.check_entry")) {
              // It writes nothing, and its events would fill a pipe that the test is not reading.
              return update.call();
            }
            printEvent(name + " STARTED", args[2]);
            UpdateResult<?> result = update.call();
            switch (result.value()) {
              case RiskResult value -> printEvent(name + " " + value.status(), args[2]);
              case ReportOutcome value -> printEvent(name + " " + value.status(), args[2]);
              case null, default -> printEvent(name + " " + result.outcome(), args[2]);
            }
            return result;
          };
      GatewayMain.runGateway(interceptor.createMember(grid), new SessionSettings(args[1]));
    }
  }

  private static void printEvent(String event, String blockingEvent) throws InterruptedException {
    IO.println(event);
    if (event.equals(blockingEvent)) {
      new CountDownLatch(1).await();
    }
  }
}
