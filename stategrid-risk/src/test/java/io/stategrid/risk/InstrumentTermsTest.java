package io.stategrid.risk;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** A book that holds a future in euros with a multiplier of 25. */
class InstrumentTermsTest extends BookFixture {
  private final Registry registry = new Registry(book.createGrid(() -> {}));
  private Instrument future;

  @BeforeEach
  void registerFuture() {
    updateBook(RiskModel.SET_LIMIT, new AmountArguments(1_000_000_0000L));
    registry.setBaseCurrency("USD");
    registry.setFxRate(FxRate.of("EUR", new BigDecimal("1.1")));
    future = registry.registerInstrument(new Instrument("FDAX", "EUR", new BigDecimal(25)));
  }

  @Test
  void valueEqualsExactProductRoundedOnce() {
    Random random = new Random(1);
    int validCount = 0;
    for (int index = 0; index < 200_000; index++) {
      NameEntry entry =
          new NameEntry(0, NameKind.INSTRUMENT, "X", "", 1, random.nextInt(9), random.nextInt(9));
      long id = Firm.computeId(entry, 0);
      long quantity = random.nextLong() >> random.nextInt(64);
      long price = random.nextLong() >> random.nextInt(64);
      long factor = Math.max(1, random.nextLong() >>> (1 + random.nextInt(63)));
      int decimalPlaces = random.nextInt(21);
      boolean roundsUp = random.nextBoolean();
      BigDecimal expected =
          BigDecimal.valueOf(quantity, entry.quantityDecimalPlaces())
              .multiply(BigDecimal.valueOf(price, entry.priceDecimalPlaces()))
              .multiply(BigDecimal.valueOf(factor, decimalPlaces))
              .setScale(4, roundsUp ? RoundingMode.UP : RoundingMode.HALF_UP);
      if (expected.unscaledValue().abs().bitLength() < 64) {
        assertEquals(
            expected.unscaledValue().longValueExact(),
            Valuation.multiplyAndRound(id, quantity, price, factor, decimalPlaces, roundsUp));
        validCount++;
      } else {
        assertThrows(
            ArithmeticException.class,
            () -> Valuation.multiplyAndRound(id, quantity, price, factor, decimalPlaces, roundsUp));
      }
    }
    assertTrue(validCount > 50_000, "validCount=" + validCount);
  }

  @Test
  void bookWithoutTermsValuesNothing() {
    assertEquals(RiskStatus.UNKNOWN_TERMS, markFuture("18000"));
    assertEquals(RiskStatus.UNKNOWN_TERMS, reserveFuture("a", "1"));
    assertThrows(IllegalStateException.class, () -> tradeFuture("1"));
    PositionBatch batch = new PositionBatch(0);
    batch.addEncodedPosition(future.id(), 1, 1);
    assertThrows(
        IllegalStateException.class,
        () -> book.update(RiskModel.LOAD_POSITIONS, batch.takeArguments()));
    assertEquals(0, getExposure());
  }

  @Test
  void exposureAndOrdersFollowPriceAndNewestRate() {
    registry.addInstrument(BOOK, future);
    assertEquals(RiskStatus.NO_VALID_MARK, reserveFuture("a", "1"));
    markFuture("18000.00000001");
    tradeFuture("0.5");
    assertEquals(247_500_0000L, getExposure());
    assertEquals(RiskStatus.LIMIT_EXCEEDED, reserveFuture("a", "2"));
    assertEquals(RiskStatus.APPLIED, reserveFuture("a", "1"));
    assertOpenAmounts(495_000_0001L, 0);

    FxRate olderRate = registry.findFxRate("EUR");
    applyRate(registry.setFxRate(FxRate.of("EUR", new BigDecimal("1.2"))));
    applyRate(olderRate);
    assertEquals(270_000_0000L, getExposure());
    assertOpenAmounts(540_000_0001L, 0);
  }

  @Test
  @ExpectedToFail(
      value = "O45: the call equals that of an order for 0.01.",
      withExceptions = AssertionFailedError.class)
  void refusesOrderFor100WhoseCallerOmitsDecimalPlaces() {
    registry.addInstrument(BOOK, future);
    markFuture("18000");
    OrderArguments order = new OrderArguments(future.id(), 100, 18_000_0000_0000L, "a", true);
    assertEquals(RiskStatus.LIMIT_EXCEEDED, updateBook(RiskModel.RESERVE_ORDER, order));
  }

  @Test
  void refusesNumbersOfReleasedCallForNamedInstrument() {
    registry.addInstrument(BOOK, future);
    markFuture("18000");
    long id = future.id();
    long price = 18_000_0000L;
    TradeArguments trade = new TradeArguments(id, 1000, price, "e", "");
    OrderArguments order = new OrderArguments(id, 1000, price, "a");
    for (Executable call :
        List.<Executable>of(
            () -> updateBook(RiskModel.RESERVE_ORDER, order),
            () -> updateBook(RiskModel.MARK, new MarkArguments(id, price, 0)),
            () -> updateBook(MODEL.getFillProcessor(), new FillArguments(id, 1000, 1)),
            () -> updateBook(MODEL.getTradeProcessor(), trade),
            () -> updateBook(MODEL.getBustProcessor(), trade),
            () -> book.update(RiskModel.CORRECT_QUANTITY, new QuantityArguments(id, 0, 1000)),
            () -> new PositionBatch(0).addPosition(id, 1000, price),
            () ->
                new AllowanceControls(book.createGrid(() -> {}))
                    .releaseAllowance(BOOK, 1, List.of(order)))) {
      String message = assertThrows(IllegalArgumentException.class, call).getMessage();
      assertTrue(message.contains("quantityDecimalPlaces=4"), message);
    }

    BigDecimal venuePrice = new BigDecimal(18_000);
    assertEquals(
        RiskStatus.LIMIT_EXCEEDED,
        updateBook(
            RiskModel.RESERVE_ORDER,
            new OrderArguments(future, new BigDecimal(1000), venuePrice, "a")));
    updateBook(MODEL.getFillProcessor(), new FillArguments(future, BigDecimal.ONE, 1));
    updateBook(
        MODEL.getTradeProcessor(),
        new TradeArguments(future, BigDecimal.TWO, venuePrice, "e", "", 0));
    assertEquals(3 * 495_000_0000L, getExposure());
    book.update(
        RiskModel.CORRECT_QUANTITY,
        new QuantityArguments(future, book.getRecord(Position.TABLE, id), BigDecimal.ONE));
    assertEquals(495_000_0000L, getExposure());
  }

  @Test
  void refusesInstrumentThatLacksItsRegisteredId() {
    for (Instrument instrument :
        List.of(
            future.withId(0),
            future.withId(7),
            new Instrument(0, "AAPL", "", BigDecimal.ONE, 4, 0))) {
      assertThrows(IllegalArgumentException.class, () -> registry.addInstrument(BOOK, instrument));
    }
    registry.addInstrument(BOOK, Instrument.ofUnnamedId(0));
  }

  @Test
  void markIsInvalidOnceItsRateIsTooOld() {
    registry.addInstrument(BOOK, future);
    book.advanceTime(RiskModel.DEFAULT_MAX_MARK_AGE.plus(Duration.ofSeconds(1)));
    markFuture("18000");
    assertEquals(RiskStatus.NO_VALID_MARK, reserveFuture("a", "1"));
    applyRate(registry.setFxRate(FxRate.of("EUR", new BigDecimal("1.1"))));
    assertEquals(RiskStatus.APPLIED, reserveFuture("a", "1"));
  }

  @Test
  void termsAndBaseCurrencyNeverChange() {
    assertEquals(
        future, registry.registerInstrument(new Instrument("FDAX", "EUR", new BigDecimal("25.0"))));
    assertThrows(
        IllegalArgumentException.class,
        () -> registry.registerInstrument(new Instrument("FDAX", "EUR", BigDecimal.ONE)));
    assertThrows(IllegalArgumentException.class, () -> registry.setBaseCurrency("EUR"));
    assertThrows(IllegalArgumentException.class, () -> registry.getInstrument("fdax"));
    assertEquals(Instrument.ofUnnamedId(7), registry.getInstrument("7"));
  }

  @Test
  void nameSkipsIdOfAnotherName() {
    Instrument share = new Instrument("AAPL", "", BigDecimal.ONE);
    long firstId = Firm.computeId(share.toEntry(), 0);
    book.putRecord(NameEntry.TABLE, firstId, NameEntry.of(NameKind.INSTRUMENT, "other"));
    assertNotEquals(firstId, registry.registerInstrument(share).id());
  }

  private void applyRate(FxRate rate) {
    updateBook(
        RiskModel.SET_TERMS,
        TermsArguments.of(Map.of(future.id(), PositionTerms.of(future, rate))));
  }

  private RiskStatus markFuture(String price) {
    return updateBook(RiskModel.MARK, new MarkArguments(future, new BigDecimal(price), 0));
  }

  private RiskStatus reserveFuture(String orderId, String quantity) {
    return updateBook(
        RiskModel.RESERVE_ORDER,
        new OrderArguments(
            future.id(), future.encodeQuantity(new BigDecimal(quantity)), 1, orderId, true));
  }

  private void tradeFuture(String quantity) {
    updateBook(
        MODEL.getTradeProcessor(),
        new TradeArguments(
            future.id(), future.encodeQuantity(new BigDecimal(quantity)), 1, "e", "", 0, true));
  }
}
