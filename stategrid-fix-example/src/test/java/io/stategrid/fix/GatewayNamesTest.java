package io.stategrid.fix;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.stategrid.risk.AmountArguments;
import io.stategrid.risk.BookExposure;
import io.stategrid.risk.FxRate;
import io.stategrid.risk.Instrument;
import io.stategrid.risk.MarkArguments;
import io.stategrid.risk.PricePublisher;
import io.stategrid.risk.Registry;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.RiskStatus;
import java.math.BigDecimal;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import quickfix.ConfigError;
import quickfix.SessionSettings;

/**
 * A named book with a limit of 1,000,000 dollars, and a future in euros with a multiplier of 25.
 */
class GatewayNamesTest extends VenueModelFixture {
  private Registry registry;
  private String bookName;
  private Instrument future;

  @BeforeEach
  void registerNames() {
    registry = new Registry(grid);
    registry.setBaseCurrency("USD");
    registry.setFxRate(FxRate.of("EUR", new BigDecimal("1.1")));
    // The tests run concurrently on one cluster, and a tick marks every holder of its instrument.
    future =
        registry.registerInstrument(
            new Instrument("FDAX MAR27 " + book, "EUR", new BigDecimal(25)));
    bookName = "EQ-" + book;
    book = registry.registerBook(bookName);
    grid.update(RiskModel.CREATE_BOOK, book, new AmountArguments(1_000_000_0000L));
  }

  @Test
  void sendsNamesAndVenuePricesAndValuesFillsWithTerms() throws Exception {
    CompletableFuture<Map<Integer, String>> request = new CompletableFuture<>();
    session.orderHandler = request::complete;
    startGateway("Books=" + bookName + "," + otherBook);
    try (PricePublisher publisher = new PricePublisher(grid)) {
      publisher.publishPrice(future, new BigDecimal("18000"));
      assertEquals(RiskStatus.LIMIT_EXCEEDED, submitFuture("large", "2.5"));
      assertEquals(RiskStatus.APPLIED, submitFuture("a", "1.5"));
    }
    assertEquals(
        List.of(bookName, future.name(), "1.5", "17999.12345678"),
        Stream.of(1, 48, 38, 44).map(request.get()::get).toList());

    // A report on an open order needs no SecurityID.
    sendFill("11=a|37=V1|39=1|38=1.5|32=0.25|14=0.25|151=1.25");
    assertEquals(123_750_0000L, getExposure());
    assertEquals(618_750_0000L, getLimit().openBuyAmount());
    assertEquals(1, countMessages("AF"), "statementCount");
  }

  @Test
  void booksFillOfInstrumentThatBookHasNeverHeld() throws Exception {
    startGateway("Books=" + bookName + "," + otherBook);
    sendFill("11=manual|37=V1|48=%s|39=2|38=2|32=2|14=2|151=0".formatted(future.name()));
    assertEquals(989_945_0000L, getExposure());
  }

  @Test
  void refusesUnknownBookAndIdThatIsAnotherInstrumentsName() throws Exception {
    assertThrows(ConfigError.class, () -> createGateway(grid, session, "Books=EQ-UNKNOWN"));
    startGateway("Books=" + bookName + "," + otherBook);
    registry.registerInstrument(new Instrument("7203", "", BigDecimal.TEN));
    assertThrows(
        IllegalArgumentException.class,
        () -> gateway.submitOrder(new Order("a", book, 7203, 1, PRICE)));
  }

  @Test
  void readsNumberAsNameOnceItIsRegistered() throws Exception {
    startGateway("Books=" + bookName + "," + otherBook);
    long number = 9_000_000 + otherBook;
    assertEquals(
        RiskStatus.NO_VALID_MARK, gateway.submitOrder(new Order("a", book, number, 1, PRICE)));

    registry.registerInstrument(new Instrument(Long.toString(number), "", BigDecimal.TEN));
    sendFill("11=manual|37=V1|48=%d|39=2|38=2|32=2|14=2|151=0".formatted(number));
    assertEquals(359_980_0000L, getExposure());
  }

  @Test
  void booksTradeOnceWhoseNumberBecomesAName() throws Exception {
    startGateway("Books=" + bookName + "," + otherBook);
    VenueModel.ModelOrder order = model.createOrder("m", book, 900);
    order.instrument = 8_000_000 + otherBook;
    grid.update(RiskModel.MARK, book, new MarkArguments(order.instrument, PRICE, 0));
    model.fillOrder(order, 900, "");
    skipNumber();
    awaitReconciliation();

    registry.registerInstrument(
        new Instrument(Long.toString(order.instrument), "", BigDecimal.ONE));
    skipNumber();
    awaitReconciliation();
    assertEquals(900 * PRICE, getExposure());
  }

  @Test
  void readsNamesThatResembleARangeOrAList() throws Exception {
    String rangeName = (otherBook + 5_000_000) + "-" + (otherBook + 5_000_002);
    String listName = "Smith, " + otherBook + "th";
    SessionSettings settings =
        new SessionSettings(
            writeSettings(session, "Books=%s, %s,1-2".formatted(rangeName, listName)).toString());
    assertEquals(
        Set.of(registry.registerBook(rangeName), registry.registerBook(listName), 1L, 2L),
        GatewaySettings.parseSettings(settings, registry).books());
  }

  @Test
  void readsInputLineWhoseNamesHaveSpaces() {
    long spacedBook = registry.registerBook("Fund  " + otherBook);
    assertEquals(
        new Order("a", spacedBook, future, BigDecimal.ONE, BigDecimal.TEN),
        RequestLine.parseOrder("a Fund  %d %s 1 10".formatted(otherBook, future.name()), registry));
  }

  @Test
  void refusesOrderWhoseNameTheSessionCannotEncode() throws Exception {
    startGateway("Books=" + bookName + "," + otherBook);
    Instrument share = registry.registerInstrument(new Instrument("Żywiec", "", BigDecimal.ONE));
    Order order = new Order("a", book, share, BigDecimal.ONE, BigDecimal.ONE);
    assertThrows(IllegalArgumentException.class, () -> gateway.submitOrder(order));
  }

  @Test
  void reservesOrderOfUnknownNameBeforeItsBookResumes() throws Exception {
    String name = "NEWCO" + otherBook;
    model.createOrder("m", book, 900).terms = "48=" + name;
    gateway = createGateway(grid, session, "Books=" + bookName + "," + otherBook);
    waitUntil(() -> getLimit().halted());

    registry.registerInstrument(new Instrument(name, "", BigDecimal.ONE));
    setHalted(book, false);
    waitUntil(() -> getLimit().unreconciledOrderCount() == 0);
    assertEquals(900, getReservedQuantity());
  }

  private RiskStatus submitFuture(String id, String quantity) {
    return gateway.submitOrder(
        new Order(id, book, future, new BigDecimal(quantity), new BigDecimal("17999.12345678")));
  }

  private void sendFill(String fields) throws InterruptedException {
    String time = SocketVenue.TIME_FORMAT.format(LocalDateTime.now(ZoneOffset.UTC));
    session.sendMessage(
        "8",
        "1=%s|17=E1|150=F|54=1|31=17999|75=%.8s|60=%s|%s".formatted(bookName, time, time, fields));
    session.awaitProcessing();
  }

  private long getExposure() {
    return grid.get(BookExposure.TABLE, book, BookExposure.KEY).getValueOrThrow().exposure();
  }
}
