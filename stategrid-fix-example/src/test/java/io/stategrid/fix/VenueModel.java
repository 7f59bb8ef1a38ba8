package io.stategrid.fix;

import static java.util.stream.Collectors.joining;

import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A venue's orders and executions, with a report for each change and a true statement. Prices are
 * 1. Each {@code overrides} replaces fields of the report, and an empty value removes its field.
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

    /** Fields of each of its reports, such as its Price. */
    String terms = "";

    long getLeaves() {
      return finalStatus == null ? Math.max(0, quantity - filledQuantity) : 0;
    }
  }

  /** Changes each live report, but not the venue's record. Null discards it without a gap. */
  volatile UnaryOperator<String> reportEditor = UnaryOperator.identity();

  /** Changes the entries of each mass status reply, after their counts are written. */
  volatile UnaryOperator<List<String>> orderReplyEditor = UnaryOperator.identity();

  volatile UnaryOperator<List<String>> tradeReplyEditor = UnaryOperator.identity();

  private final SocketVenue session;
  private final List<ModelOrder> orders = new ArrayList<>();
  private final List<String> executions = new ArrayList<>();
  private LocalDate day = LocalDate.now(ZoneOffset.UTC);
  private int orderCount;
  private int executionCount;

  VenueModel(SocketVenue session) {
    this.session = session;
    session.orderHandler = this::acceptRequest;
    session.requestHandler = this::answerRequest;
  }

  static String editReport(String report, String overrides) {
    return SocketVenue.parseFields(report + "|" + overrides).entrySet().stream()
        .filter(field -> !field.getValue().isEmpty())
        .map(field -> field.getKey() + "=" + field.getValue())
        .collect(joining("|"));
  }

  /** Restarts the ExecIDs. */
  void advanceDay() {
    synchronized (session) {
      day = day.plusDays(1);
      executionCount = 0;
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
      return orders.reversed().stream()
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
      sendReport(report);
      return report;
    }
  }

  void sendReport(String report) {
    synchronized (session) {
      if ("FGH".contains(SocketVenue.parseFields(report).get(150))) {
        executions.add(report);
      }
      String editedReport = reportEditor.apply(report);
      if (editedReport != null) {
        session.sendMessage("8", editedReport);
      }
    }
  }

  /** Applies {@code overrides} to the live reports of {@code action}, and not to the record. */
  void editReports(String overrides, Runnable action) {
    runWithEditor(report -> editReport(report, overrides), action);
  }

  /** The reports of {@code action} get no sequence number. */
  void omitReports(Runnable action) {
    runWithEditor(_ -> null, action);
  }

  private void runWithEditor(UnaryOperator<String> editor, Runnable action) {
    synchronized (session) {
      reportEditor = editor;
      action.run();
      reportEditor = UnaryOperator.identity();
    }
  }

  void resendReport(String report, String overrides) {
    session.sendMessage("8", editReport("97=Y|" + report, overrides));
  }

  String createReport(ModelOrder order, String type, String overrides) {
    synchronized (session) {
      String openStatus = order.getLeaves() == 0 ? "2" : order.filledQuantity == 0 ? "0" : "1";
      return editReport(
          "37=%s|11=%s|17=%d|150=%s|39=%s|1=%d|48=%d|54=%d|38=%d|44=1|59=0|151=%d|14=%d|75=%s|60=%s"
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
                  DateTimeFormatter.BASIC_ISO_DATE.format(day),
                  SocketVenue.TIME_FORMAT.format(LocalDateTime.now(ZoneOffset.UTC))),
          order.terms + "|" + overrides);
    }
  }

  ModelOrder acceptRequest(Map<Integer, String> request) {
    long quantity = Long.parseLong(request.get(38));
    ModelOrder order =
        createOrder(
            request.get(11),
            Long.parseLong(request.get(1)),
            request.get(54).equals("1") ? quantity : -quantity);
    order.instrument = Long.parseLong(request.get(48));
    sendReport(order, "0", "");
    return order;
  }

  void answerRequest(Map<Integer, String> request) {
    if (request.get(35).equals("AF")) {
      List<String> entries =
          orders.stream()
              .filter(order -> order.getLeaves() > 0)
              .map(order -> createReport(order, "I", ""))
              .toList();
      String fields = "584=" + request.get(584) + "|911=" + entries.size();
      orderReplyEditor
          .apply(formatReply(entries.isEmpty() ? List.of("37=NONE|150=I|39=8") : entries, fields))
          .forEach(entry -> session.sendMessage("8", entry));
      return;
    }
    String fromTime = request.getOrDefault(60, "");
    List<String> entries =
        executions.stream()
            .map(SocketVenue::parseFields)
            .filter(execution -> execution.get(60).compareTo(fromTime) >= 0)
            .map(VenueModel::formatTradeCapture)
            .toList();
    String fields = "568=" + request.get(568) + "|748=" + entries.size();
    session.sendMessage("AQ", fields + "|569=1|749=0|750=" + (entries.isEmpty() ? 1 : 0));
    tradeReplyEditor
        .apply(formatReply(entries, fields))
        .forEach(entry -> session.sendMessage("AE", entry));
  }

  private static List<String> formatReply(List<String> entries, String fields) {
    return IntStream.range(0, entries.size())
        .mapToObj(
            index -> fields + (index == entries.size() - 1 ? "|912=Y|" : "|") + entries.get(index))
        .toList();
  }

  private static String formatTradeCapture(Map<Integer, String> execution) {
    execution.put(552, "1");
    return Stream.of(150, 17, 19, 48, 32, 31, 75, 60, 442, 552, 54, 37, 11, 1)
        .filter(execution::containsKey)
        .map(tag -> tag + "=" + execution.get(tag))
        .collect(joining("|"));
  }

  private String sendExecution(
      ModelOrder order, long quantityChange, String type, String overrides) {
    synchronized (session) {
      order.filledQuantity += quantityChange;
      return sendReport(order, type, "31=1|" + overrides);
    }
  }
}
