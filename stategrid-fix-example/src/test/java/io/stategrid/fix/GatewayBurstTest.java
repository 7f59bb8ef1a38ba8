package io.stategrid.fix;

import static java.time.ZoneOffset.UTC;

import io.stategrid.risk.AmountArguments;
import io.stategrid.risk.RiskModel;
import java.time.LocalDateTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import quickfix.field.SendingTime;

@Timeout(value = 900, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class GatewayBurstTest extends GatewayFixture {
  /** Above QuickFIX/J's queue of 10,000 with {@code -Dgateway.burstSize=20000}. */
  private static final int FILL_COUNT = Integer.getInteger("gateway.burstSize", 500);

  /** Each fill looks as if it had been queued for longer than QuickFIX/J's default of 120 s. */
  @Test
  void booksEachFillOfOldBurstOnceWhenPrimaryCrashes() throws Exception {
    grid.update(RiskModel.SET_LIMIT, book, new AmountArguments(FILL_COUNT * PRICE));
    VenueOrder order = sendOrder("a", FILL_COUNT);
    venue.messageEditor =
        message ->
            message.getHeader().setField(new SendingTime(LocalDateTime.now(UTC).minusSeconds(200)));
    for (int index = 0; index < FILL_COUNT; index++) {
      venue.sendMessages(order.createFill("e" + index, 1));
    }
    waitUntil(() -> getQuantity(INSTRUMENT) > 10);
    cluster.crash(primaryIndex);
    awaitProcessing();
    assertTrading(FILL_COUNT, 0);
  }
}
