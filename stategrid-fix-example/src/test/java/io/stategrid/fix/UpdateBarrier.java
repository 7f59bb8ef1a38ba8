package io.stategrid.fix;

import io.stategrid.Grid;
import io.stategrid.Processor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;

/** Delays the result of one {@code Grid.update} of {@code processor}, after it has been applied. */
final class UpdateBarrier {
  private final Grid grid;
  private final Processor<?, ?> processor;
  private final AtomicBoolean isEnabled = new AtomicBoolean();
  private final CountDownLatch blockedLatch = new CountDownLatch(1);
  private final CountDownLatch releaseLatch = new CountDownLatch(1);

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
                if (method.getName().equals("update")
                    && processor.equals(arguments[0])
                    && isEnabled.getAndSet(false)) {
                  blockedLatch.countDown();
                  releaseLatch.await();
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

  void awaitBlockedUpdate() throws InterruptedException {
    blockedLatch.await();
  }

  void releaseUpdate() {
    releaseLatch.countDown();
  }
}
