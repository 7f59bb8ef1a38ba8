package io.stategrid.fix;

import static java.util.stream.Collectors.joining;

import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * A venue's orders, with a report for each change and a reply to each status request. Prices are 1.
 * Each {@code overrides} replaces fields of the report, and an empty value removes its field.
 */
final class VenueModel {
  static final class ModelOrder {
    String clientId;
    String orderId;
    long book;
    long instrument = TradingFixture.INSTRUMENT;
    int side;
    long quantity;
    long filledQuantity;
    String finalStatus;

    long getLeaves() {
      return finalStatus == null ? Math.max(0, quantity - filledQuantity) : 0;
    }
  }

  final SocketVenue session;
  private final List<ModelOrder> orders = new ArrayList<>();
  private final List<ModelOrder> knownOrders = new ArrayList<>();
  private LocalDate day = LocalDate.now(ZoneOffset.UTC);
  private int orderCount;
  private int executionCount;

  VenueModel(SocketVenue session) {
    this.session = session;
    session.requestHandler = this::handleRequest;
  }

  static String editReport(String report, String overrides) {
    return SocketVenue.parseFields(report + "|" + overrides).entrySet().stream()
        .filter(field -> !field.getValue().isEmpty())
        .map(field -> field.getKey() + "=" + field.getValue())
        .collect(joining("|"));
  }

  void setDay(LocalDate newDay) {
    synchronized (session) {
      day = newDay;
    }
  }

  /** Restarts the ExecIDs. */
  void advanceDay() {
    synchronized (session) {
      day = day.plusDays(1);
      executionCount = 0;
    }
  }

  void forgetOrders() {
    synchronized (session) {
      knownOrders.clear();
    }
  }

  List<ModelOrder> getOrders() {
    synchronized (session) {
      return List.copyOf(orders);
    }
  }

  /** Returns the newest order with the ClOrdID or the OrderID, or null. */
  ModelOrder findOrder(String id) {
    synchronized (session) {
      return knownOrders.reversed().stream()
          .filter(order -> id.equals(order.clientId) || id.equals(order.orderId))
          .findFirst()
          .orElse(null);
    }
  }

  /** Sends no report. */
  ModelOrder createOrder(String clientId, long book, long signedQuantity) {
    synchronized (session) {
      ModelOrder order = new ModelOrder();
      order.clientId = clientId;
      order.orderId = "V" + ++orderCount;
      order.book = book;
      order.side = Long.signum(signedQuantity);
      order.quantity = Math.abs(signedQuantity);
      orders.add(order);
      knownOrders.add(order);
      return order;
    }
  }

  ModelOrder acceptOrder(String clientId, long book, long signedQuantity) {
    ModelOrder order = createOrder(clientId, book, signedQuantity);
    sendReport(order, "0", "");
    return order;
  }

  String fillOrder(ModelOrder order, long quantity, String overrides) {
    return sendExecution(order, quantity, "F", "32=" + quantity + "|" + overrides);
  }

  String bustTrade(ModelOrder order, String tradeId, long quantity, String overrides) {
    return sendExecution(
        order, -quantity, "H", "19=" + tradeId + "|32=" + quantity + "|" + overrides);
  }

  String correctTrade(
      ModelOrder order, String tradeId, long oldQuantity, long quantity, String overrides) {
    return sendExecution(
        order, quantity - oldQuantity, "G", "19=" + tradeId + "|32=" + quantity + "|" + overrides);
  }

  String endOrder(ModelOrder order, String status, String overrides) {
    synchronized (session) {
      order.finalStatus = status;
      return sendReport(order, status, overrides);
    }
  }

  String replaceOrder(ModelOrder order, String clientId, String overrides) {
    synchronized (session) {
      String originalId = order.clientId;
      order.clientId = clientId;
      return sendReport(order, "5", "41=" + originalId + "|" + overrides);
    }
  }

  String sendReport(ModelOrder order, String type, String overrides) {
    synchronized (session) {
      String report = createReport(order, type, overrides);
      session.sendMessage("8", report);
      return report;
    }
  }

  void resendReport(String report, String overrides) {
    session.sendMessage("8", editReport("97=Y|" + report, overrides));
  }

  String createReport(ModelOrder order, String type, String overrides) {
    synchronized (session) {
      String openStatus = order.getLeaves() == 0 ? "2" : order.filledQuantity == 0 ? "0" : "1";
      return editReport(
          "37=%s|11=%s|17=%d|150=%s|39=%s|1=%d|48=%d|54=%d|38=%d|44=1|151=%d|14=%d|60=%s-12:00:00"
              .formatted(
                  order.orderId,
                  order.clientId == null ? "" : order.clientId,
                  type.equals("I") ? 0 : ++executionCount,
                  type,
                  order.finalStatus == null ? openStatus : order.finalStatus,
                  order.book,
                  order.instrument,
                  order.side > 0 ? 1 : 2,
                  order.quantity,
                  order.getLeaves(),
                  order.filledQuantity,
                  DateTimeFormatter.BASIC_ISO_DATE.format(day)),
          overrides);
    }
  }

  void handleRequest(Map<Integer, String> request) {
    String clientId = request.get(11);
    if (request.get(35).equals("D")) {
      long quantity = Long.parseLong(request.get(38));
      ModelOrder order =
          createOrder(
              clientId,
              Long.parseLong(request.get(1)),
              request.get(54).equals("1") ? quantity : -quantity);
      order.instrument = Long.parseLong(request.get(48));
      sendReport(order, "0", "");
      return;
    }
    ModelOrder order = findOrder(request.getOrDefault(37, clientId));
    if (order != null) {
      sendReport(order, "I", "790=" + request.get(790));
    } else {
      session.sendMessage(
          "8",
          "37=NONE|11=" + clientId + "|17=0|150=I|39=8|103=5|151=0|14=0|790=" + request.get(790));
    }
  }

  private String sendExecution(
      ModelOrder order, long quantityChange, String type, String overrides) {
    synchronized (session) {
      order.filledQuantity += quantityChange;
      return sendReport(order, type, "31=1|" + overrides);
    }
  }
}
