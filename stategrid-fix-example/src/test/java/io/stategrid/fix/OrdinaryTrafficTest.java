package io.stategrid.fix;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.stategrid.fix.VenueModel.ModelOrder;
import io.stategrid.risk.AmountArguments;
import io.stategrid.risk.BookLimit;
import io.stategrid.risk.MarkArguments;
import io.stategrid.risk.Position;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.RiskStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A venue with unique ids and a complete resend, two books, two instruments and valid ticks. */
class OrdinaryTrafficTest extends VenueModelFixture {
  private record Trade(ModelOrder order, String id, long quantity, String date) {}

  private final List<Trade> trades = new ArrayList<>();
  private Random random;
  private int idCount;

  static LongStream getSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("gateway.seedCount", 4));
  }

  @Test
  void tickAtZeroFreesNoHeadroom() throws Exception {
    startGateway();
    model.fillOrder(placeOrder("a", 900), 900, "");
    session.awaitProcessing();
    grid.update(RiskModel.MARK, book, new MarkArguments(INSTRUMENT, 0, 1));
    grid.update(RiskModel.MARK, book, new MarkArguments(8, PRICE, 1));
    assertEquals(
        RiskStatus.LIMIT_EXCEEDED, gateway.submitOrder(new Order("c", book, 8, 900, PRICE)));
  }

  @Test
  void firstLogonReservesWorkingOrders() throws Exception {
    model.createOrder("m", book, 1000);
    startGateway();
    assertEquals(RiskStatus.LIMIT_EXCEEDED, submitOrder("a", 1000));
  }

  @Test
  void disconnectedSessionHidesNoFill() throws Exception {
    startGateway();
    model.fillOrder(placeOrder("a", 1), 1, "");
    session.awaitProcessing();
    breakConnection();
    awaitDisconnection();
    model.fillOrder(model.acceptOrder("m", book, 999), 999, "");
    waitUntil(this::isRefusingOrders);
    assertEquals(RiskStatus.UNRECONCILED, reserveInOtherProcess());
    restoreConnection();
    assertTrading(1000, 0);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void booksEqualVenue(long seed) throws Exception {
    random = new Random(seed * 7919);
    long[] books = {book, otherBook};
    for (long eachBook : books) {
      grid.update(RiskModel.MARK, eachBook, new MarkArguments(8, PRICE, 0));
      grid.update(RiskModel.SET_LIMIT, eachBook, new AmountArguments(1_000_000 * PRICE));
    }
    startGateway();
    for (int step = 0; step < 150; step++) {
      int action = random.nextInt(100);
      long orderBook = books[random.nextInt(2)];
      long instrument = 7 + random.nextInt(2);
      long quantity = random.nextLong(1, 5) * 50 * (random.nextBoolean() ? 1 : -1);
      List<ModelOrder> working =
          model.getOrders().stream().filter(order -> order.getLeaves() > 0).toList();
      if (action < 14 || working.isEmpty()) {
        assertEquals(
            RiskStatus.APPLIED,
            gateway.submitOrder(new Order(createId(), orderBook, instrument, quantity, PRICE)));
      } else if (action < 24) {
        ModelOrder order = model.createOrder(createId(), orderBook, quantity);
        order.instrument = instrument;
        if (random.nextBoolean()) {
          model.sendReport(order, "A", "39=A");
        }
        if (random.nextInt(4) > 0) {
          model.sendReport(order, "0", "");
        } else {
          fillOrder(order, "");
        }
      } else if (action < 94) {
        changeOrder(working.get(random.nextInt(working.size())));
      } else if (action < 96) {
        breakConnection();
        awaitDisconnection();
        working.forEach(this::changeOrder);
        restoreConnection();
      } else if (action < 98) {
        gateway.close();
        working.forEach(this::changeOrder);
        startGateway();
      } else {
        working.forEach(order -> model.endOrder(order, random.nextBoolean() ? "C" : "3", ""));
        session.awaitProcessing();
        session.logOut();
        session.resetSequence();
        model.advanceDay();
        restoreConnection();
      }
      awaitReconciliation();
      for (long eachBook : books) {
        assertBook(eachBook, "seed=" + seed + " step=" + step + " action=" + action);
      }
    }
  }

  private void assertBook(long checkedBook, String context) {
    BookLimit limit = getLimit(checkedBook);
    assertFalse(limit.halted() || limit.unreconciledOrderCount() > 0, context + " " + limit);
    List<ModelOrder> orders =
        model.getOrders().stream().filter(order -> order.book == checkedBook).toList();
    for (long instrument : new long[] {7, 8}) {
      assertEquals(
          orders.stream()
              .filter(order -> order.instrument == instrument)
              .mapToLong(order -> order.side * order.filledQuantity)
              .sum(),
          grid.get(Position.TABLE, checkedBook, instrument).value().quantity(),
          context + " position");
    }
    assertEquals(
        orders.stream().mapToLong(ModelOrder::getLeaves).sum() * PRICE,
        limit.openBuyAmount() + limit.openSellAmount(),
        context + " reservation");
  }

  /** The venue's lock keeps a statement from seeing half of a change. */
  private void changeOrder(ModelOrder order) {
    synchronized (session) {
      applyRandomChange(order);
    }
  }

  private void applyRandomChange(ModelOrder order) {
    int action = random.nextInt(100);
    if (action < 45) {
      fillOrder(order, "");
    } else if (action < 80) {
      boolean isCancel = action < 60;
      String status = isCancel ? "6" : "E";
      String newId = createId();
      String ids = "11=" + newId + "|41=" + order.clientId;
      if (random.nextBoolean()) {
        model.sendReport(order, status, "39=" + status + "|" + ids);
        if (random.nextBoolean()) {
          fillOrder(order, "39=" + status);
        }
      }
      if (random.nextInt(4) == 0 || (isCancel && order.getLeaves() == 0)) {
        session.sendMessage(
            "9", "37=" + order.orderId + "|" + ids + "|39=1|434=" + (isCancel ? 1 : 2));
      } else if (isCancel) {
        model.endOrder(order, "4", ids);
      } else {
        order.quantity = order.filledQuantity + random.nextLong(1, 5) * 50;
        model.replaceOrder(order, newId, "");
      }
    } else if (action < 85) {
      order.quantity = order.filledQuantity + Math.max(1, order.getLeaves() / 2);
      model.sendReport(order, "D", "378=5");
    } else if (!trades.isEmpty()) {
      Trade trade = trades.remove(random.nextInt(trades.size()));
      String id = createId();
      String fields = "17=" + id + "|75=" + trade.date;
      if (random.nextBoolean()) {
        model.bustTrade(trade.order, trade.id, trade.quantity, fields);
      } else {
        long quantity = random.nextLong(1, trade.quantity + 1);
        model.correctTrade(trade.order, trade.id, trade.quantity, quantity, "31=0.99|" + fields);
        trades.add(new Trade(trade.order, id, quantity, trade.date));
      }
    }
  }

  private void fillOrder(ModelOrder order, String overrides) {
    long quantity = Math.min(order.getLeaves(), random.nextLong(1, 4) * 25);
    String id = createId();
    String report = model.fillOrder(order, quantity, "17=" + id + "|" + overrides);
    trades.add(new Trade(order, id, quantity, SocketVenue.parseFields(report).get(75)));
  }

  private String createId() {
    return "id" + idCount++;
  }
}
