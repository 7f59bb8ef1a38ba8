package io.stategrid.internal.logging;

import java.util.ResourceBundle;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;

/**
 * Logs to {@code java.util.logging} with the logger's name as the source class. The JDK's own
 * adapter infers the source from the stack, which is that of the {@link LogQueue}.
 */
final class JdkLogger implements System.Logger {
  private final Logger delegate;

  JdkLogger(String name) {
    delegate = Logger.getLogger(name);
  }

  @Override
  public String getName() {
    return delegate.getName();
  }

  @Override
  public boolean isLoggable(Level level) {
    return delegate.isLoggable(convertLevel(level));
  }

  @Override
  public void log(
      Level level,
      @Nullable ResourceBundle bundle,
      @Nullable String text,
      @Nullable Throwable thrown) {
    delegate.logrb(convertLevel(level), getName(), null, bundle, text, thrown);
  }

  @Override
  public void log(
      Level level,
      @Nullable ResourceBundle bundle,
      @Nullable String text,
      @Nullable Object @Nullable ... arguments) {
    delegate.logrb(convertLevel(level), getName(), null, bundle, text, arguments);
  }

  private static java.util.logging.Level convertLevel(Level level) {
    return switch (level) {
      case ALL -> java.util.logging.Level.ALL;
      case TRACE -> java.util.logging.Level.FINER;
      case DEBUG -> java.util.logging.Level.FINE;
      case INFO -> java.util.logging.Level.INFO;
      case WARNING -> java.util.logging.Level.WARNING;
      case ERROR -> java.util.logging.Level.SEVERE;
      case OFF -> java.util.logging.Level.OFF;
    };
  }
}
