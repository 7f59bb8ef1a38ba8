package io.stategrid.internal.startup;

import io.stategrid.GridConfig;
import io.stategrid.internal.platform.linux.MemberThreads;
import io.stategrid.internal.platform.linux.RawMonotonicClock;
import io.stategrid.internal.platform.linux.SystemMemory;
import io.stategrid.internal.runtime.EmbeddedGrid;
import io.stategrid.internal.transport.CipherPreloader;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.security.SecureRandom;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Does on other cores what the first join of a JVM would otherwise do step by step: it derives the
 * key, starts the JDK's services and loads the classes. The join needs none of this, and repeats
 * and reports whatever fails here. See journal/warm-up.md.
 */
final class Preloader {
  private static final AtomicBoolean IS_STARTED = new AtomicBoolean();
  private static final int MIN_CORE_COUNT = 4;

  private final Set<Class<?>> foundClasses = ConcurrentHashMap.newKeySet();
  private final Queue<Class<?>> unlinkedClasses = new ConcurrentLinkedQueue<>();

  private Preloader() {}

  static void start(GridConfig config) {
    if (IS_STARTED.getAndSet(true) || Runtime.getRuntime().availableProcessors() < MIN_CORE_COUNT) {
      return;
    }
    MemberThreads threads = MemberThreads.create(config);
    Preloader preloader = new Preloader();
    String secret = config.getClusterSecret();
    if (secret != null) {
      startTask(threads, () -> CipherPreloader.deriveKey(secret, config.getClusterName()));
      startTask(threads, CipherPreloader::linkCipher);
    }
    startTask(
        threads,
        () -> {
          preloader.addClass(EmbeddedGrid.class);
          preloader.linkClasses();
        });
    startTask(
        threads,
        () -> {
          var _ = new SecureRandom().nextLong();
          var _ = new SystemMemory();
          var _ = RawMonotonicClock.INSTANCE.getTimeNs();
          preloader.linkClasses();
        });
  }

  private static void startTask(MemberThreads threads, Runnable task) {
    Thread thread = threads.createBackgroundThread("stategrid-startup", task);
    thread.setUncaughtExceptionHandler((_, _) -> {});
    thread.start();
  }

  private void addClass(Class<?> type) {
    if (type.getName().startsWith("io.stategrid.") && foundClasses.add(type)) {
      unlinkedClasses.add(type);
    }
  }

  /** Reflection loads and verifies a class, but runs no initializer, and so cannot deadlock. */
  private void linkClasses() {
    for (Class<?> type; (type = unlinkedClasses.poll()) != null; ) {
      for (Field field : type.getDeclaredFields()) {
        addClass(field.getType());
      }
      for (Method method : type.getDeclaredMethods()) {
        addClass(method.getReturnType());
        List.of(method.getParameterTypes()).forEach(this::addClass);
      }
      List.of(type.getDeclaredClasses()).forEach(this::addClass);
    }
  }
}
