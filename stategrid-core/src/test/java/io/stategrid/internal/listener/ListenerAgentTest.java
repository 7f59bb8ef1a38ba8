package io.stategrid.internal.listener;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.GridConfig;
import io.stategrid.GridException;
import io.stategrid.Subscription;
import io.stategrid.Table;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.TestContexts;
import io.stategrid.internal.stream.ConflationPolicy;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

final class ListenerAgentTest {
  record Cell(long value) {}

  private static final Table<Cell> CELLS = Table.of("cells", Cell.class);

  private final MemberContext context =
      TestContexts.createContext(GridConfig.builder().addTable(CELLS), () -> 0);
  private final ListenerAgent agent =
      new ListenerAgent(context, null, new ConflationPolicy(context), null, 1);

  @Test
  void refusesSubscriptionsBeyondTheLimitUntilAnotherHasEnded() {
    Subscription<Cell> first = openSubscription();
    GridException refusal = assertThrows(GridException.class, this::openSubscription);
    assertTrue(refusal.toString().contains("limit=1"), refusal::toString);

    first.close();
    agent.doWork();
    openSubscription().close();
  }

  private Subscription<Cell> openSubscription() {
    return agent.subscribe(CELLS, OptionalLong.empty(), Subscription.MIN_BUFFER_SIZE);
  }
}
