package io.stategrid.internal.protocol;

import io.stategrid.GridConfig;
import io.stategrid.internal.clock.Clock;
import io.stategrid.internal.transport.Transport;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.Function;

/** Creates the context for a test of one component. */
public final class TestContexts {
  private TestContexts() {}

  /** The transport has a round trip of 0, and supports nothing else. */
  public static MemberContext createContext(GridConfig.Builder builder, Clock clock) {
    return createContext(builder, clock, Map.of("getRoundTripNs", _ -> 0L));
  }

  /** The transport supports only {@code transportMethods}, which receive a call's arguments. */
  public static MemberContext createContext(
      GridConfig.Builder builder,
      Clock clock,
      Map<String, Function<Object[], Object>> transportMethods) {
    Object transport =
        Proxy.newProxyInstance(
            Transport.class.getClassLoader(),
            new Class<?>[] {Transport.class},
            (_, method, arguments) -> {
              Function<Object[], Object> function = transportMethods.get(method.getName());
              if (function == null) {
                throw new UnsupportedOperationException(method.getName());
              }
              return function.apply(arguments);
            });
    GridConfig config = builder.setDataDirectory(Path.of("unused")).build();
    return new MemberContext(1, config, clock, (Transport) transport);
  }
}
