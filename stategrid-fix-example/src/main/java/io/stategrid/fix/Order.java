package io.stategrid.fix;

/**
 * A limit order for the day.
 *
 * @param clientOrderId the ClOrdID, not used again within 7 days
 * @param book the routing key, sent as Account
 * @param instrument the position's row key, sent as SecurityID
 * @param quantity positive to buy, negative to sell
 * @param price the fixed-point limit price
 */
public record Order(String clientOrderId, long book, long instrument, long quantity, long price) {
  public Order {
    if (!clientOrderId.matches("\\p{Graph}{1,64}")) {
      throw new IllegalArgumentException(
          "clientOrderId=" + clientOrderId + " must be 1 to 64 visible ASCII characters");
    }
  }
}
