package io.stategrid.fix;

import io.stategrid.risk.Registry;
import io.stategrid.risk.RiskStatus;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads a line of {@link GatewayMain}'s input. A book's or an instrument's name may have spaces.
 */
final class RequestLine {
  private static final Pattern CANCELLATION = Pattern.compile("(?i)(\\S+)\\s+cancels\\s+(\\S+)");
  private static final Pattern REPLACEMENT = Pattern.compile("(?i)(.*\\S)\\s+replaces\\s+(\\S+)");
  private static final Pattern ORDER =
      Pattern.compile("(\\S+)\\s+(\\S+\\s.*\\S)\\s+(\\S+)\\s+(\\S+)");
  private static final Pattern LAST_LEG =
      Pattern.compile("(?i)(.*\\s[-+0-9.e]+)\\s+leg\\s+(.*\\S)\\s+(\\S+)");
  private static final Pattern WHITESPACE = Pattern.compile("\\s+");
  private static final int MAX_LINE_LENGTH = 4000;

  private RequestLine() {}

  static boolean isCancellation(String line) {
    return line.length() <= MAX_LINE_LENGTH && CANCELLATION.matcher(line).matches();
  }

  /** Returns the first and the last field, which include each ClOrdID of the line. */
  static Set<String> listIds(String line) {
    List<String> fields = List.of(WHITESPACE.split(line, -1));
    return Set.copyOf(List.of(fields.getFirst(), fields.getLast()));
  }

  /** Returns the request's id, a space and its status. */
  static String submitRequest(String line, OrderGateway gateway, Registry registry) {
    if (line.length() > MAX_LINE_LENGTH) {
      throw new IllegalArgumentException(
          "lineLength=" + line.length() + " must be at most " + MAX_LINE_LENGTH);
    }
    Matcher cancellation = CANCELLATION.matcher(line);
    if (cancellation.matches()) {
      String requestId = cancellation.group(1);
      return requestId + " " + gateway.cancelOrder(cancellation.group(2), requestId);
    }
    Matcher replacement = REPLACEMENT.matcher(line);
    boolean isReplacement = replacement.matches();
    Order order = parseOrder(isReplacement ? replacement.group(1) : line, registry);
    RiskStatus status =
        isReplacement
            ? gateway.replaceOrder(replacement.group(2), order)
            : gateway.submitOrder(order);
    return order.clientOrderId() + " " + status;
  }

  static Order parseOrder(String text, Registry registry) {
    Matcher leg = LAST_LEG.matcher(text);
    return leg.matches()
        ? parseOrder(leg.group(1), registry)
            .withLeg(registry.getInstrument(leg.group(2)), new BigDecimal(leg.group(3)))
        : parseTerms(text, registry);
  }

  /** Exactly one separator must divide the middle fields into a book and an instrument. */
  private static Order parseTerms(String text, Registry registry) {
    Matcher fields = ORDER.matcher(text);
    if (!fields.matches()) {
      throw new IllegalArgumentException(
          "expected ORDER_ID BOOK INSTRUMENT QUANTITY PRICE [leg INSTRUMENT QUANTITY]... [replaces"
              + " ORDER_ID], or REQUEST_ID cancels ORDER_ID");
    }
    String names = fields.group(2);
    List<Order> orders = new ArrayList<>();
    List<String> errors = new ArrayList<>();
    for (Matcher separator = WHITESPACE.matcher(names); separator.find(); ) {
      try {
        orders.add(
            new Order(
                fields.group(1),
                registry.getBookId(names.substring(0, separator.start())),
                registry.getInstrument(names.substring(separator.end())),
                new BigDecimal(fields.group(3)),
                new BigDecimal(fields.group(4))));
      } catch (IllegalArgumentException | ArithmeticException exception) {
        errors.add(exception.getMessage());
      }
    }
    if (orders.size() != 1) {
      throw new IllegalArgumentException(
          orders.isEmpty()
              ? String.join("; or ", errors)
              : "BOOK INSTRUMENT=" + names + " is ambiguous; separate the two with a tab");
    }
    return orders.getFirst();
  }
}
