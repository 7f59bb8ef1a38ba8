package io.stategrid.fix;

import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.Processor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Delays or discards the results of {@code Grid.update} for {@code processor}, after it has
 * applied.
 */
final class UpdateBarrier {
  private final Grid grid;
  private final Processor<?, ?> processor;
  private final AtomicBoolean isEnabled = new AtomicBoolean();
  private final CountDownLatch blockedLatch = new CountDownLatch(1);
  private final CountDownLatch releaseLatch = new CountDownLatch(1);
  private volatile boolean isDiscarding;

  UpdateBarrier(Grid grid, Processor<?, ?> processor) {
    this.grid = grid;
    this.processor = processor;
  }

  Grid createMember() {
    return (Grid)
        Proxy.newProxyInstance(
            Grid.class.getClassLoader(),
            new Class<?>[] {Grid.class},
            (_, method, arguments) -> {
              try {
                Object result = method.invoke(grid, arguments);
                if (method.getName().equals("update") && processor.equals(arguments[0])) {
                  interceptResult();
                }
                return result;
              } catch (InvocationTargetException exception) {
                throw exception.getCause();
              }
            });
  }

  void blockNextUpdate() {
    isEnabled.set(true);
  }

  /** Lasts until {@link #releaseUpdate}. */
  void discardResults() {
    isDiscarding = true;
  }

  void awaitBlockedUpdate() throws InterruptedException {
    blockedLatch.await();
  }

  void releaseUpdate() {
    isDiscarding = false;
    releaseLatch.countDown();
  }

  private void interceptResult() throws InterruptedException {
    if (isDiscarding) {
      blockedLatch.countDown();
      throw new GridException("the update has outcome=UNKNOWN");
    }
    if (isEnabled.getAndSet(false)) {
      blockedLatch.countDown();
      releaseLatch.await();
    }
  }
}
