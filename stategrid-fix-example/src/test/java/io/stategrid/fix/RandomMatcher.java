package io.stategrid.fix;

import static org.junit.jupiter.api.Assertions.assertNull;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import quickfix.FieldNotFound;
import quickfix.Message;
import quickfix.field.Account;
import quickfix.field.ClOrdID;
import quickfix.field.ExecType;
import quickfix.field.SecurityID;
import quickfix.field.Side;
import quickfix.fix44.NewOrderSingle;

/**
 * Answers each order of a venue with random fills, busts and corrections, and then cancels its
 * remainder. It keeps the venue's own record of the positions.
 */
final class RandomMatcher {
  static final int ORDER_QUANTITY = 1000;

  record PositionKey(long book, long instrument) {}

  private final TestVenue venue;
  private final Random random = new Random(1);
  private final Map<String, VenueOrder> orders = new HashMap<>();
  private final Map<PositionKey, Long> quantities = new ConcurrentHashMap<>();
  private long executionCount;
  private volatile long lastOrderId;

  RandomMatcher(TestVenue venue) {
    this.venue = venue;
  }

  /** Returns the numeric ClOrdID of the last order whose reports have all been sent. */
  long getLastOrderId() {
    return lastOrderId;
  }

  Map<PositionKey, Long> getQuantities() {
    return Map.copyOf(quantities);
  }

  /** Ends only with an exception. */
  Void answerRequests() throws InterruptedException, FieldNotFound {
    while (true) {
      Message request = venue.takeRequest();
      String orderId = request.getString(ClOrdID.FIELD);
      if (request instanceof NewOrderSingle) {
        VenueOrder order = new VenueOrder(request);
        assertNull(orders.put(orderId, order), "orderId=" + orderId + " was sent twice");
        for (int count = random.nextInt(4); count > 0; count--) {
          sendExecution(order);
        }
        venue.sendMessages(order.createCancellation());
        lastOrderId = Long.parseLong(orderId);
      } else if (orders.containsKey(orderId)) {
        venue.sendMessages(orders.get(orderId).createReport(ExecType.ORDER_STATUS));
      } else {
        venue.sendMessages(new VenueOrder(request).createRejection(ExecType.ORDER_STATUS));
      }
    }
  }

  private void sendExecution(VenueOrder order) throws FieldNotFound {
    String executionId = Long.toString(++executionCount);
    long quantity = random.nextLong(1, ORDER_QUANTITY / 3);
    venue.sendMessages(order.createFill(executionId, quantity));
    if (random.nextInt(5) == 0) {
      boolean isBust = random.nextBoolean();
      venue.sendMessages(
          isBust
              ? order.createBust(executionId, quantity)
              : order.createCorrection(executionId, quantity, 7));
      quantity = isBust ? 0 : 7;
    }
    Message request = order.request;
    quantities.merge(
        new PositionKey(request.getInt(Account.FIELD), request.getInt(SecurityID.FIELD)),
        request.getChar(Side.FIELD) == Side.BUY ? quantity : -quantity,
        Long::sum);
  }
}
