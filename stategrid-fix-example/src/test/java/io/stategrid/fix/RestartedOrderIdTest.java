package io.stategrid.fix;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.fix.VenueModel.ModelOrder;
import java.util.List;
import org.junit.jupiter.api.Test;

class RestartedOrderIdTest extends VenueModelFixture {
  private static final int MAX_FILL_COUNT = 10;

  @Test
  void resumesWhileOrdersWithIdsOfOtherBooksEndedOrdersAreFilled() throws Exception {
    startGateway();
    List<ModelOrder> endedOrders =
        List.of(model.acceptOrder("a", book, 10), model.acceptOrder("b", otherBook, 10));
    session.awaitProcessing();
    breakConnection();
    awaitDisconnection();
    model.omitReports(() -> endedOrders.forEach(order -> model.endOrder(order, "C", "")));
    ModelOrder first = model.createOrder("c", book, 100);
    ModelOrder second = model.createOrder("d", otherBook, 100);
    first.orderId = endedOrders.getLast().orderId;
    second.orderId = endedOrders.getFirst().orderId;
    model.orderReplyEditor =
        entries -> {
          if (first.filledQuantity < MAX_FILL_COUNT) {
            model.fillOrder(first, 1, "");
            model.fillOrder(second, 1, "");
          }
          return entries;
        };

    restoreConnection();
    awaitReconciliation();

    assertTrue(first.filledQuantity < MAX_FILL_COUNT, "the books resumed only after the last fill");
    assertTrading(first.filledQuantity, first.getLeaves());
  }
}
