package io.stategrid.fix;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.fix.VenueModel.ModelOrder;
import io.stategrid.risk.PositionBatch;
import io.stategrid.risk.RiskModel;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Only a complete and current statement resumes a book. */
class GatewayStatementTest extends VenueModelFixture {
  private static final int ENTRY_COUNT = Integer.getInteger("gateway.statementSize", 1000);

  @ParameterizedTest
  @CsvSource({
    "true, omit",
    "false, omit",
    "true, repeat",
    "false, repeat",
    "true, truncate",
    "false, truncate"
  })
  void repeatsIncompleteReply(boolean isOrderReply, String fault) throws Exception {
    model.omitReports(() -> {
      model.fillOrder(model.createOrder("m", book, 100), 10, "");
      model.fillOrder(model.createOrder("n", book, 200), 20, "");
    });
    UnaryOperator<List<String>> editor =
        entries -> {
          if (countMessages("AF") > 1) {
            return entries;
          }
          return switch (fault) {
            case "omit" -> List.of(entries.getLast());
            case "repeat" -> List.of(entries.getFirst(), "912=Y|" + entries.getFirst());
            default -> List.of(entries.getFirst());
          };
        };
    if (isOrderReply) {
      model.orderReplyEditor = editor;
    } else {
      model.tradeReplyEditor = editor;
    }
    startGateway("StatementTimeout=2");
    assertTrading(30, 270);
    assertTrue(countMessages("AF") > 1);
  }

  @ParameterizedTest
  @CsvSource({
    "AF, j, 372=AF|380=4",
    "AF, 3, 45=2",
    "AD, j, 372=AD|380=4",
    "AD, AQ, 568=ID|748=0|749=99|750=2"
  })
  void repeatsRejectedRequest(String requestType, String type, String body) throws Exception {
    model.omitReports(() -> model.fillOrder(model.createOrder("m", book, 10), 10, ""));
    session.requestHandler =
        request -> {
          if (request.get(35).equals(requestType) && countMessages(requestType) == 1) {
            session.sendMessage(type, body.replace("ID", request.getOrDefault(568, "")));
          } else {
            model.answerRequest(request);
          }
        };
    startGateway("StatementTimeout=600");
    assertTrading(10, 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatsStatementWhoseReplyIsLost(boolean isDisconnected) throws Exception {
    model.createOrder("m", book, 100);
    model.orderReplyEditor =
        _ -> {
          model.orderReplyEditor = UnaryOperator.identity();
          skipNumber();
          session.sendMessage("0", "");
          if (isDisconnected) {
            session.closeConnection();
          }
          return List.of();
        };
    startGateway("StatementTimeout=600");
    assertTrading(0, 100);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void liveReportsOutrankReplyThatTheyOvertake(boolean areOrdersKnown) throws Exception {
    startGateway();
    model.reportEditor = report -> areOrdersKnown ? report : null;
    ModelOrder raisedOrder = model.acceptOrder("raised", book, 10);
    ModelOrder filledOrder = model.acceptOrder("filled", book, 50);
    ModelOrder canceledOrder = model.acceptOrder("canceled", book, 400);
    model.replaceOrder(canceledOrder, "replaced", "");
    model.omitReports(() -> model.acceptOrder("canceled", book, 200));
    model.reportEditor = UnaryOperator.identity();
    model.orderReplyEditor =
        entries -> {
          model.orderReplyEditor = UnaryOperator.identity();
          raisedOrder.quantity = 100;
          model.sendReport(raisedOrder, "D", "");
          model.fillOrder(filledOrder, 30, "");
          model.endOrder(canceledOrder, "4", "");
          model.acceptOrder("new", book, 3);
          return entries;
        };
    skipNumber();
    assertTrading(30, 323);
  }

  @Test
  void booksOtherTradersFillAfterImportIfVenueClockIsBehind() throws Exception {
    session.sendingDelay = Duration.ofSeconds(50);
    startGateway();
    PositionBatch batch = new PositionBatch(0);
    batch.addPosition(8, 100, PRICE);
    grid.update(RiskModel.LOAD_POSITIONS, book, batch.takeArguments()).getValueOrThrow();
    Thread.sleep(5000); // Exceeds the error of the measured lag.

    ModelOrder order = model.createOrder("m", book, 40);
    order.instrument = 8;
    LocalDateTime venueTime = LocalDateTime.now(ZoneOffset.UTC).minus(session.sendingDelay);
    model.fillOrder(order, 40, "60=" + SocketVenue.TIME_FORMAT.format(venueTime));
    awaitReconciliation();
    assertEquals(140, getQuantity(8));
    assertTrue(getLimit().halted());
  }

  @Test
  void resumesAlthoughOrderWithLostFillTradesDuringEachStatement() throws Exception {
    startGateway();
    ModelOrder order = placeOrder("a", 1000);
    model.omitReports(() -> model.fillOrder(order, 100, ""));
    model.orderReplyEditor =
        entries -> {
          model.fillOrder(order, 1, "");
          return entries;
        };
    model.tradeReplyEditor = model.orderReplyEditor;
    skipNumber();
    awaitReconciliation();
    assertTrading(order.filledQuantity, order.getLeaves());
    assertTrue(countMessages("AF") <= 4, "statementCount=" + countMessages("AF"));
  }

  @Test
  void booksFillOnceWhoseLiveReportTrailsStatement() throws Exception {
    startGateway();
    ModelOrder order = placeOrder("a", 100);
    CompletableFuture<String> fill = new CompletableFuture<>();
    model.orderReplyEditor =
        entries -> {
          model.orderReplyEditor = UnaryOperator.identity();
          model.omitReports(() -> fill.complete(model.fillOrder(order, 30, "")));
          return entries;
        };
    skipNumber();
    awaitReconciliation();
    session.sendMessage("8", fill.get());
    assertTrading(30, 70);
    model.fillOrder(order, 70, "");
    assertTrading(100, 0);
  }

  @Test
  void keepsReservationOfOrderWhoseEntryCannotBeRead() throws Exception {
    startGateway();
    placeOrder("a", 900).terms = "14=0.5";
    skipNumber();
    awaitHalt();
    waitUntil(() -> countMessages("AF") > 2);
    assertEquals(900, getReservedQuantity());
  }

  @Test
  void listedOrderMayOmitItsAccount() throws Exception {
    startGateway();
    placeOrder("a", 900).terms = "1=|48=|54=";
    skipNumber();
    assertTrading(0, 900);
  }

  @Test
  void confirmationOfRejectionAfterRestartHaltsNothing() throws Exception {
    startGateway();
    ModelOrder order = placeOrder("a", 100);
    session.requestHandler = _ -> {};
    model.endOrder(order, "8", "");
    session.awaitProcessing();
    gateway.close();
    session.requestHandler = model::answerRequest;
    startGateway();
    assertTrading(0, 0);
  }

  @Test
  void lostHeartbeatCostsTwoRequestsForAnyNumberOfOrders() throws Exception {
    model.omitReports(() -> {
      for (int index = 0; index < ENTRY_COUNT; index++) {
        model.fillOrder(model.createOrder("filled" + index, book, 1), 1, "");
        model.createOrder("working" + index, book, -1);
      }
    });
    startGateway();
    assertTrading(ENTRY_COUNT, ENTRY_COUNT);
    session.receivedMessages.clear();
    skipNumber();
    assertTrading(ENTRY_COUNT, ENTRY_COUNT);
    assertEquals(List.of(1L, 1L, 0L), Stream.of("AF", "AD", "H").map(this::countMessages).toList());
  }
}
