package io.stategrid.cli.operator;

import java.io.PrintWriter;
import java.time.Duration;

/**
 * Names a running step whose length is unknown, every five seconds. A shorter one prints nothing.
 */
final class StepReporter implements AutoCloseable {
  private static final Duration INTERVAL = Duration.ofSeconds(5);

  private final Thread thread;

  StepReporter(PrintWriter output, String description) {
    thread = Thread.ofPlatform().daemon().start(() -> reportStep(output, description));
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private static void reportStep(PrintWriter output, String description) {
    try {
      for (int count = 1; ; count++) {
        Thread.sleep(INTERVAL);
        output.printf("%s (%d s)%n", description, count * INTERVAL.toSeconds()).flush();
      }
    } catch (InterruptedException _) {
      // The step has ended.
    }
  }
}
