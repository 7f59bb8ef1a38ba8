package io.stategrid.fix;

import io.stategrid.Grid;
import io.stategrid.Processor;
import io.stategrid.UpdateResult;
import io.stategrid.risk.ReportResult;
import io.stategrid.risk.RiskResult;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import quickfix.SessionSettings;

/**
 * {@link GatewayMain} that prints an event before and after each grid update, such as {@code
 * risk.report STARTED} and {@code risk.report APPLIED}. The updating thread blocks forever at the
 * event in the third argument, so that a test can kill the process exactly there.
 */
final class SuspendingGateway {
  private SuspendingGateway() {}

  static void main(String[] args) throws Exception {
    try (Grid grid = GatewayMain.joinGrid(Path.of(args[0]))) {
      InvocationHandler handler =
          (_, method, arguments) -> {
            if (!method.getName().startsWith("update")) {
              return method.invoke(grid, arguments);
            }
            String name = ((Processor<?, ?>) arguments[0]).getName();
            printEvent(name + " STARTED", args[2]);
            Object result = method.invoke(grid, arguments);
            switch (result instanceof UpdateResult<?> update ? update.value() : null) {
              case RiskResult value -> printEvent(name + " " + value.status(), args[2]);
              case ReportResult value -> printEvent(name + " " + value.status(), args[2]);
              case null, default -> {}
            }
            return result;
          };
      GatewayMain.runGateway(
          (Grid)
              Proxy.newProxyInstance(
                  Grid.class.getClassLoader(), new Class<?>[] {Grid.class}, handler),
          new SessionSettings(args[1]));
    }
  }

  private static void printEvent(String event, String blockingEvent) throws InterruptedException {
    IO.println(event);
    if (event.equals(blockingEvent)) {
      new CountDownLatch(1).await();
    }
  }
}
