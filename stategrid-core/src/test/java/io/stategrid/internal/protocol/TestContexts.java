package io.stategrid.internal.protocol;

import io.stategrid.GridConfig;
import io.stategrid.internal.clock.Clock;
import io.stategrid.internal.transport.Transport;
import java.lang.reflect.Proxy;
import java.nio.file.Path;

/** Creates the context for a test of a component that sends no message. */
public final class TestContexts {
  private TestContexts() {}

  /** The transport has a round trip of 0, and supports nothing else. */
  public static MemberContext createContext(GridConfig.Builder builder, Clock clock) {
    Object transport =
        Proxy.newProxyInstance(
            Transport.class.getClassLoader(),
            new Class<?>[] {Transport.class},
            (_, method, _) -> {
              if (method.getName().equals("getRoundTripNs")) {
                return 0L;
              }
              throw new UnsupportedOperationException(method.getName());
            });
    GridConfig config = builder.setDataDirectory(Path.of("unused")).build();
    return new MemberContext(1, config, clock, (Transport) transport);
  }
}
