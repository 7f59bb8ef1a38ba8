package io.stategrid.fix;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.risk.RiskStatus;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;
import quickfix.DataDictionary;

/** The venue's TradeCaptureReports and acknowledgements have only the fields of FIX 4.4. */
class GatewayTradeCaptureTest extends VenueModelFixture {
  private final List<String> tradeReports = new CopyOnWriteArrayList<>();
  private volatile Consumer<Map<Integer, String>> tradeRequestHandler = this::sendTradeReports;

  @BeforeEach
  void setRequestHandler() {
    session.requestHandler =
        request -> {
          if (request.get(35).equals("AD")) {
            tradeRequestHandler.accept(request);
          } else {
            model.answerRequest(request);
          }
        };
  }

  @ParameterizedTest
  @CsvSource({
    "487=1|856=6|572=R1|17=E2, 0",
    "487=01|572=R1|17=E2|150=H, 0",
    "487=1|572=R1|17=E2|150=F, 0",
    "487=0|856=7|572=R1|17=|32=|75=20990101, 0",
    "487=4|572=R1|17=E2|54=2, 0",
    "487=1|572=R1, 0",
    "487=1, 0",
    "150=H|19=E1|17=E2|75=20990101, 0",
    "487=2|572=R1|17=E2|32=60, 60",
    "487=2|572=R1|32=60, 60",
    "856=5|572=R1|17=|32=60, 60"
  })
  void appliesAmendmentOfTradeThatPrecedesTheCursor(String amendment, long expectedQuantity)
      throws Exception {
    addTradeReport(Duration.ofHours(2), "571=R1");
    startGateway();
    assertTrading(100, 0);

    addTradeReport(Duration.ZERO, "571=R2|" + amendment);
    skipNumber();
    assertTrading(expectedQuantity, 0);
    skipNumber();
    assertTrading(expectedQuantity, 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"48=8", "48=7"})
  void bustNamesTradeOfItsDayIfReportIdsRestart(String instrumentField) throws Exception {
    addTradeReport(Duration.ofSeconds(2), "571=1|75=20270107");
    addTradeReport(Duration.ofSeconds(1), "571=1|75=20270108|32=5|" + instrumentField);
    addTradeReport(Duration.ZERO, "571=2|572=1|487=1|17=E2|75=20270108|32=5|" + instrumentField);
    startGateway();
    assertTrading(100, 0);
    assertEquals(0, getQuantity(8));
  }

  @Test
  void bustWithItsOwnTradeDateReversesItsTradeOnce() throws Exception {
    addTradeReport(Duration.ofHours(2), "571=R1");
    addTradeReport(Duration.ZERO, "571=R2|150=H|19=E1|17=E2");
    startGateway();
    assertTrading(0, 0);

    tradeReports.set(1, VenueModel.editReport(tradeReports.get(1), "75=20990101"));
    skipNumber();
    assertTrading(0, 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"32=", "32=100"})
  void bustHasQuantityOfNewestListedCorrection(String quantityField) {
    addTradeReport(Duration.ofSeconds(2), "571=R1");
    addTradeReport(Duration.ofSeconds(1), "571=R2|572=R1|487=2|32=10");
    addTradeReport(Duration.ZERO, "571=R3|572=R1|487=1|" + quantityField);
    DataDictionary dictionary = assertDoesNotThrow(() -> new DataDictionary("FIX44.xml"));
    SessionNames names = new RiskClient(grid, MODEL, "unused", 0).getNames();
    List<VenueReport> reply =
        tradeReports.stream()
            .map(report -> ("35=AE|" + report + "|").replace('|', '\u0001'))
            .map(text -> new VenueReport(new FixFields(text, dictionary), names))
            .toList();
    assertEquals(
        10,
        new TradeCaptureEntries(reply).getEntries().getLast().createExecution("").tradeQuantity());
  }

  @Test
  void followsChainOfReportsWithOneExecId() throws Exception {
    addTradeReport(Duration.ofSeconds(3), "571=R1");
    addTradeReport(Duration.ofSeconds(2), "571=R2|572=R1|487=2|32=70");
    addTradeReport(Duration.ofSeconds(1), "571=R3|572=R2|487=2|32=40");
    startGateway();
    assertTrading(40, 0);

    addTradeReport(Duration.ZERO, "571=R4|572=R3|487=1|32=40");
    addTradeReport(Duration.ZERO, "571=R5|17=E2|32=5");
    skipNumber();
    assertTrading(5, 0);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "487=1|572=absent",
        "487=1|572=R2",
        "487=3|572=R1",
        "856=1",
        "487=1|572=R1|48=8",
        "572=R1",
        "487=1|572=R1|150=G",
        "487=2|572=R1|54=2"
      })
  void haltsForReportWithoutDefiniteMeaning(String fields) throws Exception {
    addTradeReport(Duration.ofSeconds(1), "571=R1");
    startGateway();

    addTradeReport(Duration.ZERO, "571=R2|17=E2|" + fields);
    skipNumber();
    awaitHalt();
    assertEquals(100, getQuantity(INSTRUMENT));
    assertFalse(getLimit(otherBook).halted());
  }

  @Test
  void firstRequestCoversEarlierDays() throws Exception {
    addTradeReport(Duration.ofDays(2), "571=R1");
    startGateway();
    assertTrading(100, 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"750=0|748=0", "750=1", "750=01|748=00"})
  void resumesAfterAcknowledgementWithoutEntries(String fields) throws Exception {
    tradeRequestHandler = request -> sendAcknowledgement(request, fields);
    startGateway();
    assertEquals(RiskStatus.APPLIED, submitOrder("a", 1));
  }

  @ParameterizedTest
  @ValueSource(strings = {"750=0|748=0", "750=1"})
  void booksEntriesThatFollowAcknowledgementWithoutEntries(String fields) throws Exception {
    addTradeReport(Duration.ofHours(2), "571=R1");
    tradeRequestHandler =
        request -> {
          sendAcknowledgement(request, fields);
          sendTradeReports(request);
        };
    startGateway();
    assertTrading(100, 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"750=0|748=0", "750=1|748=0"})
  void repeatsStatementWhoseEntryFollowsItsEnd(String fields) throws Exception {
    addTradeReport(Duration.ofHours(2), "571=R1");
    CompletableFuture<Map<Integer, String>> firstRequest = new CompletableFuture<>();
    tradeRequestHandler =
        request -> {
          if (firstRequest.complete(request)) {
            sendAcknowledgement(request, fields);
          } else {
            sendTradeReports(request);
          }
        };
    startGateway();

    sendTradeReports(firstRequest.get());
    assertTrading(100, 0);
    assertTrue(countMessages("AD") > 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"750=0|748=0", "750=1"})
  void restartedGatewayAwaitsLateFirstEntryIfItsSessionHasTraded(String fields) throws Exception {
    addTradeReport(Duration.ofHours(2), "571=R1");
    startGateway();
    gateway.close();
    addTradeReport(Duration.ZERO, "571=R2|17=E2");
    CompletableFuture<Map<Integer, String>> request = new CompletableFuture<>();
    tradeRequestHandler = request::complete;
    gateway = createGateway(grid, session, "StatementTimeout=600");
    sendAcknowledgement(request.get(), fields);
    for (int attempt = 0; attempt < 30; attempt++) {
      Thread.sleep(100);
      assertTrue(isRefusingOrders());
    }
    sendTradeReports(request.get());
    assertTrading(200, 0);
  }

  @Test
  void replyWithoutNewTradeEndsByItsEntryIfSessionHasTraded() throws Exception {
    addTradeReport(Duration.ofHours(2), "571=R1");
    String tradeTime = SocketVenue.parseFields(tradeReports.getFirst()).get(60);
    startGateway("StatementTimeout=600");
    tradeRequestHandler =
        request -> {
          sendAcknowledgement(request, "750=0|748=0");
          // An empty reply ends with that acknowledgement.
          if (request.get(60).compareTo(tradeTime) <= 0) {
            sendTradeReports(request);
          }
        };
    skipNumber();
    assertTrading(100, 0);
  }

  @Test
  void resumesAfterTimeoutIfVenueHasDiscardedItsEarlierTrades() throws Exception {
    addTradeReport(Duration.ofHours(2), "571=R1");
    startGateway("StatementTimeout=2");
    tradeRequestHandler = request -> sendAcknowledgement(request, "750=0|748=0");
    skipNumber();
    assertTrading(100, 0);
  }

  @Test
  @ExpectedToFail(
      value = "No message tells an empty reply from one whose first entry is late.",
      withExceptions = AssertionFailedError.class)
  void grantsNothingBeforeLateFirstEntryOfSessionThatHasNotTraded() throws Exception {
    addTradeReport(Duration.ofHours(2), "571=R1");
    CompletableFuture<Map<Integer, String>> request = new CompletableFuture<>();
    tradeRequestHandler = request::complete;
    gateway = createGateway(grid, session, "StatementTimeout=600");
    sendAcknowledgement(request.get(), "750=0|748=0");
    for (int attempt = 0; attempt < 600; attempt++) {
      assertTrue(isRefusingOrders());
      Thread.sleep(100);
    }
    sendTradeReports(request.get());
    assertTrading(100, 0);
  }

  /** Adds a purchase of 100 with ExecID=E1, unless {@code overrides} differ. */
  private void addTradeReport(Duration age, String overrides) {
    String time = SocketVenue.TIME_FORMAT.format(LocalDateTime.now(ZoneOffset.UTC).minus(age));
    String tradeDate =
        tradeReports.isEmpty() ? time : SocketVenue.parseFields(tradeReports.getFirst()).get(75);
    // The fields of the group NoSides come last.
    String report =
        VenueModel.editReport(
            "571=|572=|487=|856=|150=|17=E1|48=7|32=100|31=1|75=%.8s|60=%s|552=1|54=1|37=V1|1=%d"
                .formatted(tradeDate, time, book),
            overrides);
    tradeReports.add(report);
  }

  /** A request without a time stands for the last 12 hours. */
  private void sendTradeReports(Map<Integer, String> request) {
    String fromTime =
        request.getOrDefault(
            60, SocketVenue.TIME_FORMAT.format(LocalDateTime.now(ZoneOffset.UTC).minusHours(12)));
    List<String> entries =
        tradeReports.stream()
            .filter(report -> SocketVenue.parseFields(report).get(60).compareTo(fromTime) >= 0)
            .toList();
    if (entries.isEmpty()) {
      sendAcknowledgement(request, "750=1|748=0");
    }
    for (int index = 0; index < entries.size(); index++) {
      session.sendMessage(
          "AE",
          "568=%s|748=%d|912=%s|%s"
              .formatted(
                  request.get(568),
                  entries.size(),
                  index == entries.size() - 1 ? "Y" : "N",
                  entries.get(index)));
    }
  }

  private void sendAcknowledgement(Map<Integer, String> request, String fields) {
    session.sendMessage("AQ", "568=%s|569=1|749=0|%s".formatted(request.get(568), fields));
  }
}
