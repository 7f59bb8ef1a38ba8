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
 * computes the worst case from those alone.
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

  @Property(tries = 200, seed = "1")
  void exposureStaysWithinLimitWhileFillsSetMarks(@ForAll long seed) {
    Venue venue = new Venue(seed, false);
    // The ticks expire, so each fill's price becomes the mark.
    venue.advanceTime(12);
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

  private record Fill(Order order, long quantity, ReportArguments report) {}

  private static final class Venue extends BookFixture {
    private final Random random;
    private final boolean hasMovingMarks;
    private final long[] quantities = new long[3];
    private final long[] marks = new long[quantities.length];
    private final long[] markHours = new long[quantities.length];
    private final boolean[] hasTick = new boolean[quantities.length];
    private final List<Order> orders = new ArrayList<>();
    private final List<Fill> fills = new ArrayList<>();
    private final List<ReportArguments> reports = new ArrayList<>();
    private long hour;
    private long used;
    private int idCount;

    /** With moving marks, prices also expire, reach 0 and change sign, and trades are busted. */
    Venue(long seed, boolean hasMovingMarks) {
      random = new Random(seed);
      this.hasMovingMarks = hasMovingMarks;
      if (!hasMovingMarks) {
        publishTick(0, 7);
        publishTick(1, 30);
        publishTick(2, -12);
      }
    }

    void runStep() {
      switch (random.nextInt(hasMovingMarks ? 12 : 9)) {
        case 0, 1, 2 -> submitOrder();
        case 3, 4, 5 -> fillOrder();
        case 6 -> cancelOrder();
        case 7 -> changeAmount();
        case 8 -> resendReport();
        case 9 -> publishTick(random.nextInt(marks.length), random.nextInt(-10, 30));
        case 10 -> bustFill();
        default -> advanceTime(random.nextInt(4));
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
      Order order = new Order("order" + ++idCount, instrument, quantity, random.nextInt(-10, 40));
      RiskStatus status =
          updateBook(
              RiskModel.RESERVE_ORDER,
              new OrderArguments(instrument, quantity, order.price, order.id));
      boolean isPriced = hasValidMark(instrument) || (quantity > 0 && order.price > 0);
      assertEquals(!isPriced, status == RiskStatus.NO_VALID_MARK);
      orders.add(order);
      int direction = getDirection(order);
      if (status == RiskStatus.APPLIED) {
        assertTrue(computeWorstCase(direction, false) <= LIMIT);
        return;
      }
      if (!hasMovingMarks && hour == 0) {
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
        boolean isValid = hasValidMark(order.instrument);
        // Without a valid mark, a buy counts at its price, and a sell at the last mark.
        boolean usesMark = isValid || order.side < 0;
        if (getDirection(order) == direction) {
          long markValue = usesMark ? Math.abs(marks[order.instrument]) : 0;
          long priceValue = isAtLimitPrice || !usesMark ? Math.abs(order.price) : 0;
          total += order.leavesQuantity * Math.max(markValue, priceValue);
        }
      }
      return total;
    }

    private int getDirection(Order order) {
      return (hasValidMark(order.instrument) || order.side < 0) && marks[order.instrument] < 0
          ? -order.side
          : order.side;
    }

    private boolean hasValidMark(int instrument) {
      return marks[instrument] != 0 && hour - markHours[instrument] < 12;
    }

    private void publishTick(int instrument, long price) {
      updateBook(RiskModel.MARK, new MarkArguments(instrument, price, ++idCount));
      setMark(instrument, price, true);
    }

    private void setMark(int instrument, long price, boolean isTick) {
      marks[instrument] = price;
      markHours[instrument] = hour;
      hasTick[instrument] = isTick;
    }

    private void fillOrder() {
      if (orders.isEmpty()) {
        return;
      }
      Order order = orders.get(random.nextInt(orders.size()));
      long quantity = random.nextLong(1, order.leavesQuantity + 1);
      changeFilledQuantity(order, quantity);
      if (order.price != 0 && !(hasTick[order.instrument] && hasValidMark(order.instrument))) {
        setMark(order.instrument, order.price, false);
      }
      fills.add(new Fill(order, quantity, sendReport(ReportType.TRADE, order, quantity, "")));
    }

    private void bustFill() {
      if (fills.isEmpty() || marks[fills.getLast().order.instrument] == 0) {
        return;
      }
      Fill fill = fills.getLast();
      fills.clear();
      changeFilledQuantity(fill.order, -fill.quantity);
      sendReport(ReportType.BUST, fill.order, fill.quantity, fill.report.reportId());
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
        ReportArguments report = reports.get(random.nextInt(reports.size()));
        assertEquals(
            RiskStatus.DUPLICATE, book.update(MODEL.getReportProcessor(), report).status());
      }
    }

    private ReportArguments sendReport(
        ReportType type, Order order, long quantity, String referenceId) {
      ReportArguments report =
          new ReportArguments(
              type,
              order.instrument,
              order.side > 0,
              false,
              quantity,
              order.price,
              0,
              order.price,
              ReportArguments.UNREPORTED,
              order.filledQuantity,
              order.leavesQuantity,
              order.id,
              "report" + ++idCount,
              referenceId,
              "",
              "",
              false,
              0);
      assertEquals(RiskStatus.APPLIED, book.update(MODEL.getReportProcessor(), report).status());
      reports.add(report);
      return report;
    }
  }
}
