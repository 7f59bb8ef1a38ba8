package io.stategrid.risk;

import static io.stategrid.risk.RiskStatus.APPLIED;
import static io.stategrid.risk.RiskStatus.GROSS_LIMIT_EXCEEDED;
import static io.stategrid.risk.RiskStatus.HALTED;
import static io.stategrid.risk.RiskStatus.LIMIT_EXCEEDED;
import static io.stategrid.risk.RiskStatus.ORDER_TOO_LARGE;
import static io.stategrid.risk.RiskStatus.POSITION_LIMIT_EXCEEDED;
import static io.stategrid.risk.RiskStatus.PRICE_OUTSIDE_COLLAR;
import static io.stategrid.risk.RiskStatus.REDUCE_ONLY;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The limits and halts that a book's owner decides alone. */
class BookControlsTest extends BookFixture {
  private static final RiskScope SCOPE = RiskScope.ofBook(BOOK);

  private final RiskControls controls = new RiskControls(book.createGrid(() -> {}));

  @BeforeEach
  void publishMark() {
    applyMark(1, 1);
  }

  @Test
  void grossLimitBoundsOffsettingPositions() {
    controls.changeLimits(SCOPE, new LimitChange().setGrossLimit(1500));
    applyTrade("1", "", 900, 1);
    assertEquals(GROSS_LIMIT_EXCEEDED, reserveAtTick(OTHER_INSTRUMENT, "a", -601));
    assertEquals(APPLIED, reserveAtTick(OTHER_INSTRUMENT, "a", -600));
    assertEquals(GROSS_LIMIT_EXCEEDED, reserveOrder("b", 1, 1));
    assertEquals(GROSS_LIMIT_EXCEEDED, reserveAmount(1));
    assertEquals(1500, getWorstGross());
  }

  @Test
  void onlyClosingOrderIsExemptFromGrossLimit() {
    applyTrade("1", "", 100, 1);
    controls.changeLimits(SCOPE, new LimitChange().setGrossLimit(50));
    assertEquals(APPLIED, reserveOrder("a", -60, 1));
    assertEquals(GROSS_LIMIT_EXCEEDED, reserveOrder("b", -41, 1));
    assertEquals(APPLIED, reserveOrder("b", -40, 1));
  }

  @Test
  void closingOrderMustFitNetLimit() {
    applyTrade("1", "", 100, 1);
    assertEquals(APPLIED, reserveAtTick(OTHER_INSTRUMENT, "a", -1100));
    assertEquals(LIMIT_EXCEEDED, reserveOrder("b", -1, 1));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, -1})
  void positionLimitCountsOpenOrdersOfOneSide(int side) {
    controls.changeLimits(SCOPE, new LimitChange().setPositionLimit(INSTRUMENT, 100));
    applyTrade("1", "", 30L * side, 1);
    assertEquals(APPLIED, reserveOrder("a", -130L * side, 1));
    assertEquals(APPLIED, reserveOrder("b", 50L * side, 2));
    assertEquals(POSITION_LIMIT_EXCEEDED, reserveOrder("c", 21L * side, 1));
    assertEquals(APPLIED, reserveOrder("c", 20L * side, 1));
    assertEquals(APPLIED, reserveAtTick(OTHER_INSTRUMENT, "d", 101));
    controls.changeLimits(
        SCOPE, new LimitChange().setPositionLimit(INSTRUMENT, LimitChange.NO_LIMIT));
    assertEquals(APPLIED, reserveOrder("e", side, 1));
  }

  @Test
  void largestOrderIsValuedAtGreaterOfPriceAndMark() {
    applyMark(10, 2);
    controls.changeLimits(SCOPE, new LimitChange().setMaxOrderAmount(100));
    assertEquals(ORDER_TOO_LARGE, reserveOrder("a", -11, 1));
    assertEquals(ORDER_TOO_LARGE, reserveOrder("a", 10, 11));
    assertEquals(APPLIED, reserveOrder("a", 10, 10));
  }

  @ParameterizedTest
  @CsvSource({
    "200, 205, APPLIED",
    "200, 206, PRICE_OUTSIDE_COLLAR",
    "200, 195, APPLIED",
    "200, 194, PRICE_OUTSIDE_COLLAR",
    "200, 0, PRICE_OUTSIDE_COLLAR",
    "200, 9000000000000000000, PRICE_OUTSIDE_COLLAR",
    "-200, -205, APPLIED",
    "-200, 200, PRICE_OUTSIDE_COLLAR"
  })
  void collarBoundsDistanceFromMark(long markPrice, long price, RiskStatus expected) {
    applyMark(markPrice, 2);
    controls.changeLimits(SCOPE, new LimitChange().setPriceCollar(250));
    assertEquals(expected, reserveOrder("a", 1, price));
  }

  @Test
  void changeKeepsOtherLimits() {
    controls.changeLimits(SCOPE, new LimitChange().setPriceCollar(0));
    controls.changeLimits(SCOPE, new LimitChange().setNetLimit(5));
    assertEquals(PRICE_OUTSIDE_COLLAR, reserveOrder("a", 1, 2));
    assertEquals(LIMIT_EXCEEDED, reserveOrder("a", 6, 1));
    assertEquals(APPLIED, reserveOrder("a", 5, 1));
  }

  @Test
  void haltsAreResumedSeparately() {
    updateBook(RiskModel.SET_HALTED, new HaltArguments(true));
    controls.haltScope(SCOPE, "feed down", false);
    controls.haltScope(SCOPE, "audit", false);
    assertTrue(controls.resumeScope(SCOPE, "audit"));
    assertFalse(controls.resumeScope(SCOPE, "audit"));
    updateBook(RiskModel.SET_HALTED, new HaltArguments(false));
    assertEquals(HALTED, reserveOrder("a", 1, 1));
    updateBook(RiskModel.SET_HALTED, new HaltArguments(true));
    controls.resumeScope(SCOPE, "feed down");
    assertTrue(getLimit().halted());
    controls.resumeScope(SCOPE, Halt.UNSPECIFIED_REASON);
    assertEquals(APPLIED, reserveOrder("a", 1, 1));
  }

  @Test
  void automaticHaltOutlastsNamedOne() {
    controls.haltScope(SCOPE, "audit", true);
    OrderReport trade = createTrade("a", "1", 40);
    applyReport(trade, 40, 0);
    createReconciler("FIX.4.4:COPY->VENUE")
        .applyReport(BOOK, trade.toBuilder().setOrder("FIX.4.4:COPY->VENUE/a").build());
    controls.resumeScope(SCOPE, "audit");
    assertTrue(getLimit().halted());
  }

  @Test
  void reduceOnlyAdmitsClosingOrdersFillsAndCloses() {
    applyTrade("1", "", 100, 1);
    reserveOrder("a", 10, 1);
    controls.haltScope(SCOPE, "margin call", true);
    assertEquals(REDUCE_ONLY, reserveOrder("b", 1, 1));
    assertEquals(REDUCE_ONLY, reserveAmount(1));
    assertEquals(APPLIED, reserveOrder("b", -70, 1));
    assertEquals(REDUCE_ONLY, reserveOrder("c", -31, 1));
    controls.haltScope(SCOPE, "margin call", false);
    assertEquals(HALTED, reserveOrder("c", -30, 1));
    assertEquals(APPLIED, applyTrade("2", "b", -70, 1));
    assertEquals(APPLIED, closeOrder("a"));
  }

  @Test
  void refusesInvalidReasonsAndTooManyHalts() {
    for (String reason : List.of(" ", "a\nb", "é".repeat(101))) {
      assertThrows(IllegalArgumentException.class, () -> controls.haltScope(SCOPE, reason, false));
    }
    for (int index = 0; index < 64; index++) {
      controls.haltScope(SCOPE, "%200d".formatted(index), true);
    }
    assertThrows(IllegalArgumentException.class, () -> controls.haltScope(SCOPE, "next", false));
    updateBook(RiskModel.SET_HALTED, new HaltArguments(true));
    assertTrue(getLimit().halted());
  }

  @Test
  void firstGrossLimitValuesBookOfEarlierRelease() {
    applyTrade("1", "", 300, 1);
    reserveOrder("a", -700, 1);
    reserveAtTick(OTHER_INSTRUMENT, "b", 50);
    book.putRecord(BookExposure.TABLE, BookExposure.KEY, new BookExposure(300, 9, 0, false));
    applyTrade("2", "", 10, 1);
    assertEquals(0, getWorstGross());
    controls.changeLimits(SCOPE, new LimitChange().setGrossLimit(440));
    assertEquals(440, getWorstGross());
    assertEquals(GROSS_LIMIT_EXCEEDED, reserveOrder("c", -1, 1));
  }

  @Test
  void bookWithUnvaluedOrdersTakesHaltButNoGrossLimit() {
    storeOrderWithoutState("a", 10, 1);
    assertThrows(
        IllegalArgumentException.class,
        () -> controls.changeLimits(SCOPE, new LimitChange().setGrossLimit(5)));
    controls.haltScope(SCOPE, "upgrade", false);
    confirmBook(true);
    controls.changeLimits(SCOPE, new LimitChange().setGrossLimit(5));
    assertEquals(10, getWorstGross());
    assertTrue(getLimit().halted());
  }

  @Test
  void worstGrossEqualsItsDefinitionAfterEachUpdate() {
    controls.changeLimits(SCOPE, new LimitChange().setNetLimit(LimitChange.NO_LIMIT));
    Random random = new Random(1);
    List<String> orderIds = new ArrayList<>(List.of("none"));
    for (int step = 0; step < 1500; step++) {
      long instrument = random.nextInt(3);
      long quantity = (1 + random.nextInt(20)) * (random.nextBoolean() ? 1L : -1L);
      String orderId = orderIds.get(random.nextInt(orderIds.size()));
      switch (random.nextInt(4)) {
        case 0 ->
            updateBook(RiskModel.MARK, new MarkArguments(instrument, random.nextInt(-3, 9), step));
        case 1 -> {
          orderIds.add("o" + step);
          updateBook(
              RiskModel.RESERVE_ORDER,
              new OrderArguments(instrument, quantity, random.nextInt(9), "o" + step));
        }
        case 2 ->
            updateBook(
                MODEL.getTradeProcessor(),
                new TradeArguments(instrument, quantity, 4, "e" + step, orderId));
        default -> closeOrder(orderId);
      }
      assertEquals(computeWorstGross(orderIds), getWorstGross(), "step=" + step);
    }
  }

  @Test
  void checkOrderAppliesLargestOrderAndCollar() {
    applyMark(100, 2);
    controls.changeLimits(SCOPE, new LimitChange().setPriceCollar(500));
    assertEquals(APPLIED, reserveOrder("a", 5, 96));
    assertEquals(APPLIED, checkOrder("a"));
    controls.changeLimits(SCOPE, new LimitChange().setMaxOrderAmount(499));
    assertEquals(RiskStatus.ORDER_TOO_LARGE, checkOrder("a"));
    applyMark(92, 3);
    assertEquals(APPLIED, checkOrder("a"));
    controls.changeLimits(SCOPE, new LimitChange().setMaxOrderAmount(1000));
    applyMark(102, 4);
    assertEquals(RiskStatus.PRICE_OUTSIDE_COLLAR, checkOrder("a"));
  }

  @Test
  void closeKeepsReplacementOfFilledOrder() {
    reconcileBook();
    reserveOrder(SOURCE + "/a", 400, 1);
    applyReport(createStatus("a", 0, 400));
    assertEquals(APPLIED, replaceOrder(900, 1));
    applyReport(createTrade("a", "1", 400), 400, 0);
    assertEquals(RiskStatus.ORDER_WORKING, closeOrder(SOURCE + "/a"));
    assertOpenAmounts(500, 0);
  }

  @Test
  void onlyReductionAtSamePricePassesLargestOrderAndCollar() {
    reconcileBook();
    applyMark(10, 2);
    reserveOrder(SOURCE + "/a", 90, 9);
    applyReport(createStatus("a", 0, 90).toBuilder().setOrderPrice(9).build());
    controls.changeLimits(SCOPE, new LimitChange().setPriceCollar(500).setMaxOrderAmount(100));
    assertEquals(RiskStatus.PRICE_OUTSIDE_COLLAR, replaceOrder(50, 8));
    assertEquals(RiskStatus.PRICE_OUTSIDE_COLLAR, replaceOrder(91, 9));
    assertEquals(RiskStatus.ORDER_TOO_LARGE, replaceOrder(50, 10));
    assertEquals(APPLIED, replaceOrder(50, 9));
  }

  @Test
  void positionLimitRefusalHasQuantitiesOfInstrument() {
    Instrument share = new Instrument("XYZ", "", BigDecimal.ONE);
    share = share.withId(Firm.computeInstrumentId(share, 0));
    updateBook(RiskModel.MARK, new MarkArguments(share.id(), 1, 1, true));
    controls.changeLimits(SCOPE, new LimitChange().setPositionLimit(share, new BigDecimal(40)));
    OrderArguments order =
        new OrderArguments(share, new BigDecimal("50.5"), new BigDecimal("0.0001"), "a");
    OrderCheck check = book.update(CheckedOrders.RESERVE, new CheckedOrders.Request(order, 1, ""));
    assertEquals(
        "worstQuantity=50.5 exceeds maxQuantity=40",
        OrderDecision.fromCheck(check, SCOPE).detail());
  }

  @Test
  void positionWithoutAnyMarkAdmitsOnlyClosingOrders() {
    applyTrade("1", "", 10, 1);
    updateBook(MODEL.getTradeProcessor(), new TradeArguments(OTHER_INSTRUMENT, 5, 2, "2", ""));
    OrderCheck check =
        book.update(CheckedOrders.RESERVE, new CheckedOrders.Request(INSTRUMENT, 1, 1, "a", 1, ""));
    assertEquals(
        new OrderDecision(
            RiskStatus.NO_VALID_MARK,
            SCOPE,
            "the book holds instrument=8 without a mark, of positionCount=1 such"),
        OrderDecision.fromCheck(check, SCOPE));
    assertEquals(APPLIED, reserveOrder("closing", -10, 1));
    updateBook(RiskModel.MARK, new MarkArguments(OTHER_INSTRUMENT, 0, 1));
    assertEquals(RiskStatus.NO_VALID_MARK, reserveOrder("a", 1, 1));
    updateBook(RiskModel.MARK, new MarkArguments(OTHER_INSTRUMENT, 100, 2));
    assertEquals(LIMIT_EXCEEDED, reserveOrder("a", 491, 1));
    assertEquals(APPLIED, reserveOrder("a", 490, 1));
  }

  @Test
  void flatOrImportedPositionNeedsNoTick() {
    TradeArguments trade = new TradeArguments(OTHER_INSTRUMENT, 5, 2, "1", "");
    updateBook(MODEL.getTradeProcessor(), trade);
    updateBook(MODEL.getBustProcessor(), trade);
    assertEquals(APPLIED, reserveOrder("a", 1, 1));
    updateBook(MODEL.getTradeProcessor(), new TradeArguments(OTHER_INSTRUMENT, 5, 2, "2", ""));
    PositionBatch batch = new PositionBatch(0);
    batch.addPosition(OTHER_INSTRUMENT, 5, 2);
    batch.addPosition(9, 5, 0);
    book.update(RiskModel.RELOAD_POSITIONS, batch.takeArguments());
    assertEquals(APPLIED, reserveOrder("b", 1, 1));
  }

  private RiskStatus checkOrder(String orderId) {
    return updateBook(RiskModel.CHECK_ORDER, new IdArguments(orderId));
  }

  private RiskStatus replaceOrder(long quantity, long price) {
    OrderArguments order = new OrderArguments(INSTRUMENT, quantity, price, SOURCE + "/a");
    return book.update(CheckedOrders.REPLACE, new CheckedOrders.Request(order, 1, "", 2)).status();
  }

  private long computeWorstGross(List<String> orderIds) {
    long sum = 0;
    for (long instrument = 0; instrument < 3; instrument++) {
      Position position = book.getRecord(Position.TABLE, instrument);
      if (position == null) {
        continue;
      }
      long highest = position.quantity() * position.markPrice();
      long lowest = highest;
      for (String orderId : orderIds) {
        OpenOrder order = book.getRecord(OpenOrder.TABLE, orderId);
        if (order != null && order.instrument() == instrument) {
          long value =
              order.quantity()
                  * Math.max(order.price(), Math.abs(position.markPrice()))
                  * (position.markPrice() < 0 ? -1 : 1);
          highest += Math.max(0, value);
          lowest += Math.min(0, value);
        }
      }
      sum += Math.max(Math.abs(highest), Math.abs(lowest));
    }
    return sum;
  }

  private long getWorstGross() {
    return book.getRecord(BookExposure.TABLE, BookExposure.KEY).worstGross();
  }
}
