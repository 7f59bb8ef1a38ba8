package io.stategrid.risk;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/**
 * Trades at random against a venue that keeps its own positions, prices and working orders, and
 * computes the worst case from those alone. A fill has any price, even beyond its order's.
 */
class LimitPropertyTest {
  private static final int STEP_COUNT = 400;

  @Property(tries = 200, seed = "1")
  void noGrantLetsFillsPassLimit(@ForAll long seed) {
    Venue venue = new Venue(seed, true);
    for (int step = 0; step < STEP_COUNT; step++) {
      venue.runStep();
    }
    venue.cancelAllOrders();
  }

  @Property(tries = 200, seed = "1")
  void exposureStaysWithinLimitAtConstantMarks(@ForAll long seed) {
    Venue venue = new Venue(seed, false);
    for (int step = 0; step < STEP_COUNT; step++) {
      venue.runStep();
      assertTrue(Math.abs(venue.getExposure()) <= BookFixture.LIMIT);
    }
    venue.cancelAllOrders();
  }

  private static final class Order {
    final String id;
    final int instrument;
    final int side;
    final long price;
    long filledQuantity;
    long leavesQuantity;

    Order(String id, int instrument, long quantity, long price) {
      this.id = id;
      this.instrument = instrument;
      this.price = price;
      side = Long.signum(quantity);
      leavesQuantity = Math.abs(quantity);
    }
  }

  private record Fill(Order order, long quantity, OrderReport report) {}

  private static final class Venue extends BookFixture {
    private final Random random;
    private final boolean hasMovingMarks;
    private final long[] quantities = new long[3];
    private final long[] marks = new long[quantities.length];
    private final long[] markHours = new long[quantities.length];
    private final boolean[] isPriced = new boolean[quantities.length];
    private final List<Order> orders = new ArrayList<>();
    private final List<Fill> fills = new ArrayList<>();
    private final List<OrderReport> reports = new ArrayList<>();
    private long hour;
    private long used;
    private int idCount;

    /**
     * Marks always expire and are invalidated. With moving marks, prices also change, even in sign,
     * and trades are busted.
     */
    Venue(long seed, boolean hasMovingMarks) {
      random = new Random(seed);
      this.hasMovingMarks = hasMovingMarks;
      reconciler.beginStatement(BOOK);
      // A statement from a file starts no lease, which the steps of several hours would end.
      reconciler.applyPastStatement(BOOK, book.getWallTimeMs(), List.of(), List.of());
      if (!hasMovingMarks) {
        publishMark(0, 7);
        publishMark(1, 30);
        publishMark(2, -12);
      }
    }

    void runStep() {
      switch (random.nextInt(12)) {
        case 0, 1, 2 -> submitOrder();
        case 3, 4, 5 -> fillOrder();
        case 6 -> cancelOrder();
        case 7 -> changeAmount();
        case 8 -> resendReport();
        case 9 -> publishRandomMark();
        case 10 -> bustFill();
        default -> advanceTime(random.nextInt(6));
      }
      long exposure = 0;
      for (int instrument = 0; instrument < marks.length; instrument++) {
        assertEquals(quantities[instrument], getQuantity(instrument));
        exposure += quantities[instrument] * marks[instrument];
      }
      assertEquals(exposure, getExposure());
      assertEquals(0, getLimit().unreconciledOrderCount());
    }

    void advanceTime(int hourCount) {
      hour += hourCount;
      book.advanceTime(Duration.ofHours(hourCount));
    }

    void cancelAllOrders() {
      while (!orders.isEmpty()) {
        cancelOrder();
      }
      assertOpenAmounts(0, 0);
    }

    private void submitOrder() {
      int instrument = random.nextInt(marks.length);
      long quantity = random.nextLong(1, 40) * (random.nextBoolean() ? 1 : -1);
      Order order =
          new Order(SOURCE + "/" + ++idCount, instrument, quantity, random.nextInt(-10, 40));
      RiskStatus status =
          updateBook(
              RiskModel.RESERVE_ORDER,
              new OrderArguments(instrument, quantity, order.price, order.id));
      assertEquals(!hasValidMark(instrument), status == RiskStatus.NO_VALID_MARK);
      orders.add(order);
      int direction = getDirection(order);
      if (status == RiskStatus.APPLIED) {
        assertTrue(computeWorstCase(direction, false) <= LIMIT);
        return;
      }
      if (!hasMovingMarks && hasValidMark(instrument)) {
        assertTrue(computeWorstCase(direction, true) > LIMIT, "rejected an order that fits");
      }
      orders.removeLast();
    }

    private void changeAmount() {
      long amount = random.nextInt(-200, 200);
      if (reserveAmount(amount) != RiskStatus.APPLIED) {
        return;
      }
      used += amount;
      assertTrue(used >= 0);
      if (amount > 0 && !orders.isEmpty()) {
        assertTrue(Math.max(computeWorstCase(1, false), computeWorstCase(-1, false)) <= LIMIT);
      }
    }

    /** Fills every order that moves the exposure in {@code direction}. */
    private long computeWorstCase(int direction, boolean isAtLimitPrice) {
      long total = used + direction * getExposure();
      for (Order order : orders) {
        if (getDirection(order) == direction) {
          long markValue = Math.abs(marks[order.instrument]);
          long priceValue = isAtLimitPrice ? Math.abs(order.price) : 0;
          total += order.leavesQuantity * Math.max(markValue, priceValue);
        }
      }
      return total;
    }

    private int getDirection(Order order) {
      return marks[order.instrument] < 0 ? -order.side : order.side;
    }

    private boolean hasValidMark(int instrument) {
      return isPriced[instrument] && hour - markHours[instrument] < 12;
    }

    private void publishRandomMark() {
      int instrument = random.nextInt(marks.length);
      long price = hasMovingMarks ? random.nextInt(-10, 30) : marks[instrument];
      publishMark(instrument, random.nextInt(6) == 0 ? 0 : price);
    }

    /** Publishes a tick or an import. */
    private void publishMark(int instrument, long price) {
      if (random.nextBoolean()) {
        updateBook(RiskModel.MARK, new MarkArguments(instrument, price, ++idCount));
      } else {
        PositionBatch batch = new PositionBatch(0);
        batch.addPosition(instrument, quantities[instrument], price);
        book.update(RiskModel.RELOAD_POSITIONS, batch.takeArguments());
      }
      isPriced[instrument] = price != 0;
      markHours[instrument] = hour;
      if (price != 0) {
        marks[instrument] = price;
      }
    }

    private void fillOrder() {
      if (orders.isEmpty()) {
        return;
      }
      Order order = orders.get(random.nextInt(orders.size()));
      long quantity = random.nextLong(1, order.leavesQuantity + 1);
      changeFilledQuantity(order, quantity);
      fills.add(new Fill(order, quantity, sendReport(ReportType.TRADE, order, quantity, "")));
    }

    private void bustFill() {
      if (fills.isEmpty() || !hasMovingMarks) {
        return;
      }
      Fill fill = fills.getLast();
      fills.clear();
      changeFilledQuantity(fill.order, -fill.quantity);
      sendReport(ReportType.BUST, fill.order, fill.quantity, fill.report.executionId());
    }

    private void changeFilledQuantity(Order order, long quantity) {
      order.filledQuantity += quantity;
      order.leavesQuantity -= quantity;
      quantities[order.instrument] += order.side * quantity;
      orders.remove(order);
      if (order.leavesQuantity > 0) {
        orders.add(order);
      }
    }

    private void cancelOrder() {
      if (!orders.isEmpty()) {
        Order order = orders.remove(random.nextInt(orders.size()));
        order.leavesQuantity = 0;
        sendReport(ReportType.STATUS, order, 0, "");
      }
    }

    private void resendReport() {
      if (!reports.isEmpty()) {
        OrderReport report = reports.get(random.nextInt(reports.size()));
        assertEquals(RiskStatus.DUPLICATE, applyReport(report).status());
      }
    }

    private OrderReport sendReport(
        ReportType type, Order order, long quantity, String referenceId) {
      OrderReport report =
          OrderReport.builder(type, order.instrument, order.side > 0)
              .setOrder(order.id)
              .setOrderPrice(order.price)
              .setTotals(order.filledQuantity, order.leavesQuantity)
              .setExecution(TRADE_DATE, "report" + ++idCount, quantity, random.nextInt(-100, 400))
              .setReferenceId(referenceId)
              .setTimeMs(book.getWallTimeMs() + idCount)
              .build();
      assertEquals(RiskStatus.APPLIED, applyReport(report).status());
      if (report.isExecution()) {
        reports.add(report);
      }
      return report;
    }
  }
}
