package io.stategrid.risk;

import static io.stategrid.risk.LimitChange.NO_LIMIT;
import static io.stategrid.risk.RiskStatus.APPLIED;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Grid;
import io.stategrid.Processor;
import io.stategrid.risk.ExactFirm.Book;
import io.stategrid.risk.ExactFirm.Order;
import io.stategrid.risk.ExactFirm.Part;
import io.stategrid.risk.ExactFirm.Scope;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares every way to check an order with an {@link ExactFirm}. No accepted order breaks a rule,
 * and no worst case is below the true one. While no allowance is held, each status and each worst
 * case is the exact one. The property {@code stategrid.orderSeedCount} runs more seeds.
 */
@Timeout(120)
class OrderRulePropertyTest {
  private static final int STEP_COUNT = 400;
  private static final String SOURCE = "venue";
  private static final Duration MAX_STALENESS = Duration.ofMillis(1);
  private static final Instrument SHARE = Instrument.ofUnnamedId(7);
  private static final Instrument SPREAD = Instrument.ofUnnamedId(8);
  private static final Instrument FUTURE = createInstrument("FDAX", "EUR", "12.5", 2, 0);
  private static final Instrument TOKEN = createInstrument("SHIB", "", "1", 8, 8);
  private static final List<Instrument> OUTRIGHTS = List.of(SHARE, FUTURE, TOKEN);

  private final Grid grid = new InMemoryCluster().createGrid(() -> {});
  private final RiskControls controls = new RiskControls(grid);
  private final Reconciler reconciler = new Reconciler(grid, BookFixture.MODEL, SOURCE);
  private final SteppedMember trader = new SteppedMember(grid, MAX_STALENESS, 1);
  private final ExactFirm model = new ExactFirm();
  private final Map<String, Integer> countsByResult = new TreeMap<>();
  private final List<SteppedMember> deadHolders = new ArrayList<>();
  private SteppedMember holder;
  private Random random = new Random(0);
  private long idCount = 1;

  static LongStream getSeeds() {
    return LongStream.range(0, Long.getLong("stategrid.orderSeedCount", 12));
  }

  /** The desk has the books 1 and 2, the firm also has 3, and 4 is detached. */
  @BeforeEach
  void createFirm() {
    Scope firm = new Scope(RiskScope.FIRM);
    Scope desk = new Scope(RiskScope.ofDesk(1));
    model.books.addAll(
        List.of(new Book(1, desk, firm), new Book(2, desk, firm), new Book(3, firm), new Book(4)));
    model.books.forEach(book ->
        grid.update(RiskModel.CREATE_BOOK, book.id.id(), new AmountArguments(NO_LIMIT))
            .getValueOrThrow());
    publishRate(new BigDecimal("1.083412345678"));
    for (Book book : model.books) {
      Map.of(SHARE, 100_0000L, SPREAD, 2_0000L, FUTURE, 40_00L, TOKEN, 20L)
          .forEach((instrument, price) -> publishMark(book, instrument, price));
      Statement statement = new Statement(getWallTimeMs(), List.of(), List.of());
      long key = book.id.id();
      assertEquals(
          APPLIED,
          reconciler.applyStatement(key, reconciler.beginStatement(key), statement).status());
    }
    controls.changeLimits(desk.id, new LimitChange().addBooks(List.of(1L, 2L)));
    controls.changeLimits(firm.id, new LimitChange().addBooks(List.of(3L)));
    controls.detachBook(4);
  }

  @AfterEach
  void stopHolder() {
    if (holder != null) {
      holder.close();
    }
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void everyCheckFollowsExactModel(long seed) {
    random = new Random(seed);
    boolean usesAllowances = seed % 3 != 0;
    for (int step = 0; step < STEP_COUNT; step++) {
      Book book = chooseItem(model.books);
      Order order = book.orders.isEmpty() ? null : chooseItem(book.orders);
      int choice = random.nextInt(100);
      if (choice < 35 || order == null) {
        reserveOrder(book);
      } else if (choice < 65) {
        changeOrder(book, order);
      } else if (choice < 78) {
        changePrices(book);
      } else if (choice < 88) {
        changeLimits(book);
      } else if (usesAllowances) {
        runHolder(book);
      }
      compareWorstCases(book, "step=" + step + ", choice=" + choice);
    }
    assertTrue(countsByResult.size() >= 8, "countsByResult=" + countsByResult);
  }

  @Test
  void ownerDecidesQuantitiesThatCouldOverflow() {
    long quantity = Long.MAX_VALUE - 5;
    assertEquals(APPLIED, trader.checker.reserveOrder(1, createTokenOrder(quantity)).status());
    startHolder();
    holder.advanceTime(Duration.ofMillis(300));
    assertEquals(RiskStatus.OWNER_REQUIRED, holder.checker.tryReserve(1, createTokenOrder(6)));
    assertEquals(
        RiskStatus.OWNER_REQUIRED, holder.checker.tryReserve(2, createTokenOrder(quantity / 2)));
    assertEquals(APPLIED, holder.checker.tryReserve(2, createTokenOrder(6)));
    holder.isPaused = true;
    assertEquals(
        RiskStatus.ALLOWANCE_UNCONFIRMED,
        trader.checker.reserveOrder(2, createTokenOrder(quantity)).status());
  }

  private void reserveOrder(Book book) {
    Order order = addOrder(book);
    if (random.nextInt(3) == 0 && !model.canOverflow(book, order)) {
      setTightLimit(book, order);
    }
    OrderArguments arguments = createArguments(order, order.leavesQuantity, order.limitPrice);
    boolean isAccepted =
        isListed(book)
            ? checkOrder(
                "reserveOrder",
                book,
                order,
                () -> trader.checker.reserveOrder(book.id.id(), arguments).status())
            : checkOrder(
                "RESERVE_ORDER",
                book,
                order,
                () -> updateBook(RiskModel.RESERVE_ORDER, book, arguments));
    if (!isAccepted) {
      book.orders.remove(order);
    }
  }

  private Order addOrder(Book book) {
    Order order = new Order();
    boolean isSpread = random.nextInt(5) == 0;
    order.id = (isSpread ? SOURCE + "/" : "o") + idCount++;
    order.instrument = isSpread ? SPREAD : chooseItem(OUTRIGHTS);
    long position = book.quantities.getOrDefault(order.instrument, 0L);
    long unreservedQuantity =
        Math.abs(position)
            - book.orders.stream()
                .filter(other -> other.holder == null && other.instrument.equals(order.instrument))
                .filter(other -> other.side == -Long.signum(position))
                .mapToLong(Order::getHeldQuantity)
                .sum();
    boolean isNearlyClosing = unreservedQuantity > 0 && random.nextBoolean();
    order.side = isNearlyClosing ? -Long.signum(position) : random.nextBoolean() ? 1 : -1;
    order.leavesQuantity =
        isNearlyClosing
            ? unreservedQuantity + random.nextInt(3) / 2
            : chooseQuantity(order.instrument);
    order.limitPrice = choosePrice(book.marks.get(order.instrument));
    order.reservedPrice = Math.abs(order.limitPrice);
    raiseToMark(book, order);
    if (isSpread) {
      order.unitLegs =
          List.of(new Part(SHARE, 5L * order.side, 0), new Part(FUTURE, -order.side, 0));
      order.declaresLegs = random.nextInt(3) > 0;
    }
    book.orders.add(order);
    return order;
  }

  private void changeOrder(Book book, Order order) {
    int choice = random.nextInt(10);
    if (order.holder != null) {
      return;
    }
    if (order.bookedLeg != null || (choice < 4 && order.instrument.equals(SPREAD))) {
      fillSpread(book, order);
    } else if (choice < 4) {
      fillOrder(book, order);
    } else if (choice < 6) {
      assertEquals(APPLIED, updateBook(RiskModel.CLOSE_ORDER, book, new IdArguments(order.id)));
      book.orders.remove(order);
    } else if (order.replacementQuantity != 0) {
      trader.checker.releaseReplacement(book.id.id(), order.id, "replacement");
      order.replacementQuantity = order.replacementPrice = 0;
      book.orders.removeIf(other -> other.getHeldQuantity() == 0);
    } else if (!isListed(book)) {
      checkOrder(
          "CHECK_ORDER",
          book,
          order,
          () -> updateBook(RiskModel.CHECK_ORDER, book, new IdArguments(order.id)));
    } else if (choice < 8) {
      OrderArguments arguments = createArguments(order, order.leavesQuantity, order.limitPrice);
      checkOrder(
          "verifyOrder",
          book,
          order,
          () -> trader.checker.verifyOrder(book.id.id(), arguments).status());
    } else {
      replaceOrder(book, order);
    }
  }

  private void replaceOrder(Book book, Order order) {
    long quantity = order.replacementQuantity = chooseQuantity(order.instrument);
    long price = order.replacementPrice = choosePrice(book.marks.get(order.instrument));
    boolean holdsMore =
        order.getHeldQuantity() > order.leavesQuantity || Math.abs(price) > order.reservedPrice;
    OrderArguments arguments = createArguments(order, quantity, price);
    Supplier<RiskStatus> call =
        () -> trader.checker.reserveReplacement(book.id.id(), arguments, "replacement").status();
    if (!compareStatus(
        "reserveReplacement",
        book,
        order,
        () -> model.listRefusals(book, order, quantity, price, holdsMore),
        call)) {
      order.replacementQuantity = order.replacementPrice = 0;
    }
  }

  private void fillOrder(Book book, Order order) {
    long heldQuantity = order.getHeldQuantity();
    long quantity = random.nextBoolean() ? heldQuantity : 1 + random.nextLong(heldQuantity);
    TradeArguments trade =
        new TradeArguments(
            order.instrument.id(), order.side * quantity, 1, "e" + idCount++, order.id, 0, true);
    assertEquals(APPLIED, updateBook(BookFixture.MODEL.getTradeProcessor(), book, trade));
    book.quantities.merge(order.instrument, order.side * quantity, Math::addExact);
    order.filledQuantity += quantity;
    order.leavesQuantity = Math.max(0, order.leavesQuantity - quantity);
    book.orders.removeIf(other -> other.getHeldQuantity() == 0);
  }

  /** Books the summary of a complete fill and one leg, or else the other leg. */
  private void fillSpread(Book book, Order order) {
    if (order.replacementQuantity != 0) {
      return;
    }
    long quantity = order.leavesQuantity;
    List<Part> legs = new ArrayList<>(order.listLegs(quantity));
    if (order.bookedLeg == null) {
      applyReport(
          book,
          createTrade(order, new Part(SPREAD, order.side * quantity, 0))
              .setTotals(quantity, 0)
              .setSummary(2, quantity));
      order.bookedLeg = chooseItem(legs);
      bookLeg(book, order, order.bookedLeg);
      return;
    }
    boolean isHalted = bookLeg(book, order, legs.get(1 - legs.indexOf(order.bookedLeg)));
    book.orders.remove(order);
    if (order.declaresLegs) {
      assertFalse(isHalted);
    } else if (!hasAllowances()
        && legs.stream().anyMatch(leg -> model.exceedsPositionLimit(book, leg))) {
      assertTrue(isHalted);
    }
    updateBook(RiskModel.SET_HALTED, book, new HaltArguments(false));
  }

  /** Returns whether the leg has halted the book. */
  private boolean bookLeg(Book book, Order order, Part leg) {
    book.hasBookedLeg = true;
    book.quantities.merge(leg.instrument(), leg.quantity(), Math::addExact);
    return applyReport(book, createTrade(order, leg).setLeg(Math.abs(leg.quantity())))
        == RiskStatus.HALTED;
  }

  private OrderReport.Builder createTrade(Order order, Part part) {
    return OrderReport.builderForEncodedNumbers(
            ReportType.TRADE, part.instrument().id(), part.quantity() > 0)
        .setOrder(order.id)
        .setExecution("20270115", order.id, Math.abs(part.quantity()), 1)
        .setTimeMs(getWallTimeMs());
  }

  private RiskStatus applyReport(Book book, OrderReport.Builder builder) {
    OrderReport report = builder.build().withSender(SOURCE, getWriterId(book), 0);
    ReportOutcome outcome =
        grid.update(BookFixture.MODEL.getOrderReportProcessor(), book.id.id(), report)
            .getValueOrThrow();
    assertFalse(outcome.needsStatement(), report.toString());
    return outcome.status();
  }

  private long getWriterId(Book book) {
    return grid.get(BookSource.TABLE, book.id.id(), SOURCE).getValueOrThrow().writerId();
  }

  private void changePrices(Book book) {
    if (random.nextInt(4) == 0) {
      BigDecimal factor = BigDecimal.valueOf(0.8 + 0.45 * random.nextDouble());
      publishRate(model.rates.get("EUR").multiply(factor).setScale(12, RoundingMode.UP));
      return;
    }
    Instrument instrument = chooseItem(OUTRIGHTS);
    long price =
        Math.round((double) book.marks.get(instrument) * (0.7 + 0.7 * random.nextDouble()));
    publishMark(book, instrument, random.nextInt(15) == 0 ? -price : price);
  }

  private void publishMark(Book book, Instrument instrument, long price) {
    book.marks.put(instrument, price);
    assertEquals(
        APPLIED,
        updateBook(RiskModel.MARK, book, new MarkArguments(instrument.id(), price, 0, true)));
  }

  private void publishRate(BigDecimal rate) {
    model.rates.put("EUR", rate);
    FxRate fxRate = new FxRate("EUR", FxRate.of("EUR", rate).rate(), getWallTimeMs());
    TermsArguments terms = TermsArguments.of(Map.of(FUTURE.id(), PositionTerms.of(FUTURE, fxRate)));
    model.books.forEach(
        book -> assertEquals(APPLIED, updateBook(RiskModel.SET_TERMS, book, terms)));
  }

  private void changeLimits(Book book) {
    Scope scope = chooseItem(book.scopes);
    Instrument instrument = chooseItem(OUTRIGHTS);
    book.maxOrderAmount = random.nextInt(3) > 0 ? NO_LIMIT : random.nextLong(50_000_0000L);
    book.collarBasisPoints = random.nextInt(3) > 0 ? NO_LIMIT : random.nextLong(1000);
    book.positionLimits.put(
        instrument, random.nextInt(3) > 0 ? NO_LIMIT : chooseQuantity(instrument));
    controls.changeLimits(
        book.id,
        new LimitChange()
            .setMaxOrderAmount(book.maxOrderAmount)
            .setPriceCollar(book.collarBasisPoints)
            .setEncodedPositionLimit(instrument, book.positionLimits.get(instrument)));
    for (Scope other : book.scopes) {
      long[] cases = model.computeWorstCases(other);
      long headroom = random.nextLong(3_000_000_0000L);
      setLimits(other, Math.max(cases[0], cases[1]) + headroom, cases[2] + headroom);
      other.isReduceOnly =
          other == scope && !scope.id.equals(RiskScope.FIRM) && random.nextInt(8) == 0;
      if (other.isReduceOnly) {
        controls.haltScope(other.id, "test", true);
      } else {
        controls.resumeScope(other.id, "test");
      }
    }
  }

  /** Sets a limit that the order meets exactly, or exceeds by one unit. */
  private void setTightLimit(Book book, Order order) {
    Scope scope = chooseItem(book.scopes);
    long[] cases = model.computeWorstCases(scope);
    int sideIndex = ExactFirm.getSideIndex(book, chooseItem(order.listParts()));
    boolean isNet = random.nextBoolean();
    long limit = Math.max(0, cases[isNet ? sideIndex : 2] - random.nextInt(2));
    setLimits(scope, isNet ? limit : NO_LIMIT, isNet ? NO_LIMIT : limit);
  }

  private void setLimits(Scope scope, long netLimit, long grossLimit) {
    scope.netLimit = netLimit;
    scope.grossLimit = grossLimit;
    controls.changeLimits(
        scope.id, new LimitChange().setNetLimit(netLimit).setGrossLimit(grossLimit));
  }

  /** Lets the holder report, accept orders and stall. It may then die, or be released. */
  private void runHolder(Book book) {
    if (random.nextInt(5) == 0) {
      deadHolders.forEach(this::releaseAllowances);
      deadHolders.clear();
    }
    if (!isListed(book)) {
      return;
    }
    if (random.nextBoolean()) {
      changeLimits(book);
    }
    if (holder == null) {
      startHolder();
    }
    holder.isPaused = false;
    holder.advanceTime(Duration.ofMillis(150));
    recordOrders(holder);
    holder.isPaused = true;
    for (int count = 0; count < 6; count++) {
      Order order = addOrder(book);
      order.holder = holder;
      order.declaresLegs = !order.unitLegs.isEmpty();
      OrderArguments arguments = createArguments(order, order.leavesQuantity, order.limitPrice);
      if (!checkOrder(
          "tryReserve", book, order, () -> holder.checker.tryReserve(book.id.id(), arguments))) {
        book.orders.remove(order);
      }
    }
    for (int count = 0; count < 3; count++) {
      reserveOrder(book);
    }
    if (random.nextInt(3) == 0) {
      holder.close();
      deadHolders.add(holder);
      holder = null;
    }
  }

  private void startHolder() {
    holder = new SteppedMember(grid, MAX_STALENESS, ++idCount);
    for (long book = 1; book <= 3; book++) {
      holder.checker.openAllowance(book, holder.toString(), 1_000_000_0000L >> random.nextInt(8));
    }
  }

  private void releaseAllowances(SteppedMember deadHolder) {
    AllowanceControls allowances = new AllowanceControls(grid);
    for (Book book : model.books) {
      List<OrderArguments> workingOrders =
          book.orders.stream()
              .filter(order -> order.holder == deadHolder)
              .map(order -> createArguments(order, order.leavesQuantity, order.limitPrice))
              .toList();
      allowances
          .listAllowances(book.id.id())
          .forEach((id, allowance) -> {
            if (allowance.holder().equals(deadHolder.toString())) {
              allowances.revokeAllowance(book.id.id(), id);
              allowances.releaseAllowance(book.id.id(), id, workingOrders);
            }
          });
      book.orders.stream()
          .filter(order -> order.holder == deadHolder)
          .forEach(order -> order.reservedPrice = Math.abs(order.limitPrice));
    }
    recordOrders(deadHolder);
  }

  private void recordOrders(SteppedMember member) {
    for (Book book : model.books) {
      for (Order order : book.orders) {
        if (order.holder == member) {
          order.holder = null;
          raiseToMark(book, order);
        }
      }
    }
  }

  private static void raiseToMark(Book book, Order order) {
    order.reservedPrice = Math.max(order.reservedPrice, Math.abs(book.marks.get(order.instrument)));
  }

  private boolean checkOrder(String name, Book book, Order order, Supplier<RiskStatus> call) {
    return compareStatus(
        name,
        book,
        order,
        () -> model.listRefusals(book, order, order.leavesQuantity, order.limitPrice, true),
        call);
  }

  /** Returns whether {@code call} has accepted the order, which the model includes. */
  private boolean compareStatus(
      String name,
      Book book,
      Order order,
      Supplier<Set<RiskStatus>> refusalSupplier,
      Supplier<RiskStatus> call) {
    boolean canOverflow = model.canOverflow(book, order);
    RiskStatus status;
    try {
      status = call.get();
    } catch (ArithmeticException exception) {
      assertTrue(canOverflow, exception.toString());
      return false;
    }
    countsByResult.merge(name + " " + status, 1, Integer::sum);
    String message = "%s of orderId=%s in %s is %s".formatted(name, order.id, book.id, status);
    if (canOverflow) {
      assertFalse(status == APPLIED, message + ", but its fills can overflow");
      return false;
    }
    Set<RiskStatus> refusals = refusalSupplier.get();
    boolean isExpected =
        status == APPLIED
            ? refusals.isEmpty()
            : refusals.contains(status) || (isListed(book) && hasAllowances());
    assertTrue(isExpected, message + ", with refusals=" + refusals);
    return status == APPLIED;
  }

  private void compareWorstCases(Book book, String message) {
    for (Scope scope : book.scopes) {
      WorstCases cases = controls.getUsage(scope.id).worstCases();
      long[] actual = {cases.longAmount(), cases.shortAmount(), cases.grossAmount()};
      long[] expected = model.computeWorstCases(scope);
      for (int index = 0; hasAllowances() && index < actual.length; index++) {
        actual[index] = Math.min(actual[index], expected[index]);
      }
      assertArrayEquals(expected, actual, message + ", " + scope.id);
    }
  }

  private boolean hasAllowances() {
    return holder != null || !deadHolders.isEmpty();
  }

  private static boolean isListed(Book book) {
    return book.scopes.size() > 1;
  }

  private static OrderArguments createArguments(Order order, long quantity, long price) {
    OrderArguments arguments =
        new OrderArguments(order.instrument.id(), order.side * quantity, price, order.id, true);
    for (Part leg : order.declaresLegs ? order.listLegs(quantity) : List.<Part>of()) {
      arguments = arguments.withLeg(leg.instrument().id(), leg.quantity());
    }
    return arguments;
  }

  private OrderArguments createTokenOrder(long quantity) {
    return new OrderArguments(TOKEN.id(), quantity, 20, "o" + idCount++, true);
  }

  /** Half of the token's orders are a large part of the range of a long. */
  private long chooseQuantity(Instrument instrument) {
    if (instrument.equals(TOKEN)) {
      return 1 + random.nextLong(random.nextBoolean() ? Long.MAX_VALUE / 3 * 2 : 1L << 45);
    }
    return 1 + random.nextLong(instrument.equals(SHARE) ? 500 : 100);
  }

  private long choosePrice(long markPrice) {
    return random.nextInt(25) == 0
        ? 0
        : Math.round((double) markPrice * (1 + random.nextGaussian() * 0.04));
  }

  private <T> T chooseItem(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }

  private <A> RiskStatus updateBook(Processor<A, RiskResult> processor, Book book, A arguments) {
    return grid.update(processor, book.id.id(), arguments).value().status();
  }

  private long getWallTimeMs() {
    return MarkClock.readClock(grid, Firm.KEY).wallTimeMs();
  }

  private static Instrument createInstrument(
      String name, String currency, String multiplier, int pricePlaces, int quantityPlaces) {
    Instrument instrument =
        new Instrument(0, name, currency, new BigDecimal(multiplier), pricePlaces, quantityPlaces);
    return instrument.withId(Firm.computeInstrumentId(instrument, 0));
  }
}
