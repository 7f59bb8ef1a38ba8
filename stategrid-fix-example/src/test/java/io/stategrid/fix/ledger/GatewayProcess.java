package io.stategrid.fix.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.fix.Order;
import io.stategrid.risk.RiskStatus;
import java.io.IOException;
import java.util.concurrent.locks.LockSupport;

/** GatewayMain in its own JVM, which SIGKILL ends. */
final class GatewayProcess implements GatewayDriver {
  private static final long DELAY_STEP_NS = 1_000_000;

  private final ProcessBuilder command;
  private Process process;

  GatewayProcess(ProcessBuilder command) {
    this.command = command;
  }

  @Override
  public void startGateway() throws IOException {
    process = command.start();
  }

  @Override
  public RiskStatus submitOrder(Order order) throws IOException {
    String prefix = order.clientOrderId() + " ";
    String price = VenueMessages.formatPrice(order.price());
    process
        .outputWriter()
        .append(prefix)
        .append(
            "%d %d %d %s\n".formatted(order.book(), order.instrument(), order.quantity(), price))
        .flush();
    String reply = process.inputReader().readLine();
    assertTrue(reply != null && reply.startsWith(prefix), "reply=" + reply);
    return RiskStatus.valueOf(reply.substring(prefix.length()));
  }

  @Override
  public void stopGateway() throws IOException, InterruptedException {
    if (process != null && process.isAlive()) {
      process.getOutputStream().close();
      try {
        assertEquals(0, process.waitFor(), "the gateway's exit code");
      } finally {
        process.destroyForcibly();
      }
    }
  }

  @Override
  public void killGateway(int delayStepCount, Runnable traffic) throws InterruptedException {
    traffic.run();
    LockSupport.parkNanos(delayStepCount * DELAY_STEP_NS);
    process.destroyForcibly().waitFor();
  }
}
