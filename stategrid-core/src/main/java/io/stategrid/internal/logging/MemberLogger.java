package io.stategrid.internal.logging;

import java.lang.System.Logger;
import java.util.ResourceBundle;
import org.jspecify.annotations.Nullable;

/** A system logger that no handler can make throw, nor block a thread with a {@link LogQueue}. */
public final class MemberLogger implements Logger {
  private final Logger delegate;

  private MemberLogger(Logger delegate) {
    this.delegate = delegate;
  }

  public static Logger of(Class<?> type) {
    Module backend = System.LoggerFinder.getLoggerFinder().getClass().getModule();
    return new MemberLogger(
        "java.logging".equals(backend.getName())
            ? new JdkLogger(type.getName())
            : System.getLogger(type.getName()));
  }

  @Override
  public String getName() {
    return delegate.getName();
  }

  @Override
  public boolean isLoggable(Level level) {
    return delegate.isLoggable(level);
  }

  @Override
  public void log(
      Level level,
      @Nullable ResourceBundle bundle,
      @Nullable String message,
      @Nullable Throwable cause) {
    if (isLoggable(level)) {
      LogQueue.publishRecord(() -> delegate.log(level, bundle, message, cause));
    }
  }

  @Override
  public void log(
      Level level,
      @Nullable ResourceBundle bundle,
      @Nullable String format,
      @Nullable Object @Nullable ... parameters) {
    if (isLoggable(level)) {
      LogQueue.publishRecord(() -> delegate.log(level, bundle, format, parameters));
    }
  }
}
