package io.stategrid.testkit.simulation.seeded;

import java.util.function.Consumer;
import java.util.logging.Handler;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import java.util.logging.SimpleFormatter;

/** Until it is closed, passes the log messages of all members in this JVM to one sink. */
final class LogRedirection extends Handler implements AutoCloseable {
  private final Logger logger = Logger.getLogger("io.stategrid");
  private final boolean usedParentHandlers = logger.getUseParentHandlers();
  private final Consumer<String> sink;

  LogRedirection(Consumer<String> sink) {
    this.sink = sink;
    logger.setUseParentHandlers(false);
    logger.addHandler(this);
  }

  @Override
  public void publish(LogRecord record) {
    sink.accept(record.getLevel() + " " + new SimpleFormatter().formatMessage(record));
  }

  @Override
  public void flush() {
    // Nothing is buffered.
  }

  @Override
  public void close() {
    logger.removeHandler(this);
    logger.setUseParentHandlers(usedParentHandlers);
  }
}
