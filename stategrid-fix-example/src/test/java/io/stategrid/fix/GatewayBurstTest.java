package io.stategrid.fix;

import io.stategrid.fix.VenueModel.ModelOrder;
import io.stategrid.risk.AmountArguments;
import io.stategrid.risk.RiskModel;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 900, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class GatewayBurstTest extends VenueModelFixture {
  /** Above QuickFIX/J's queue of 10,000 with {@code -Dgateway.burstSize=20000}. */
  private static final int FILL_COUNT = Integer.getInteger("gateway.burstSize", 500);

  /** Each fill looks as if it had been queued for longer than QuickFIX/J's default of 120 s. */
  @Test
  void booksEachFillOfOldBurstOnceWhenPrimaryCrashes() throws Exception {
    grid.update(RiskModel.SET_LIMIT, book, new AmountArguments(FILL_COUNT * PRICE));
    startGateway();
    ModelOrder order = placeOrder("a", FILL_COUNT);
    session.sendingDelay = Duration.ofSeconds(200);
    for (int index = 0; index < FILL_COUNT; index++) {
      model.fillOrder(order, 1, "");
    }
    waitUntil(() -> getQuantity(INSTRUMENT) > 10);
    cluster.crash(primaryIndex);
    assertTrading(FILL_COUNT, 0);
  }
}
