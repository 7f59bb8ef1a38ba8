package io.stategrid.internal.platform;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

final class SystemResolverTest {
  @Test
  @Timeout(30)
  void resolvesNameOnceThreadCanBeStartedAgain() throws InterruptedException {
    AtomicBoolean isAtThreadLimit = new AtomicBoolean(true);
    InetSocketAddress name = InetSocketAddress.createUnresolved("127.0.0.1", 7400);
    SystemResolver resolver =
        new SystemResolver(task -> {
          if (isAtThreadLimit.get()) {
            throw new OutOfMemoryError("unable to create native thread");
          }
          return new Thread(task);
        });
    try {
      assertEquals(List.of(), getAddressesOrFail(resolver, name));
      isAtThreadLimit.set(false);
      while (resolver.getAddresses(name).isEmpty()) {
        Thread.sleep(10);
      }
    } finally {
      resolver.close();
    }
  }

  /** JUnit would end the whole run at an {@link OutOfMemoryError}. */
  private static List<InetSocketAddress> getAddressesOrFail(
      SystemResolver resolver, InetSocketAddress name) {
    try {
      return resolver.getAddresses(name);
    } catch (OutOfMemoryError error) {
      throw new AssertionError(error);
    }
  }
}
