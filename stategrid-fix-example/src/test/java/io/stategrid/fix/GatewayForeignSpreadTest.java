package io.stategrid.fix;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.fix.VenueModel.ModelOrder;
import io.stategrid.risk.RiskStatus;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** A foreign spread of 100. Each unit buys 1 of instrument 7, and sells 2 of instrument 8. */
class GatewayForeignSpreadTest extends VenueModelFixture {
  private ModelOrder spread;

  @BeforeEach
  void createSpread() throws Exception {
    startGateway();
    spread = model.createOrder("m", book, 100);
    spread.instrument = 9;
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "11="})
  void reservesRestOfEachLegUntilItsLastFill(String overrides) throws Exception {
    String fill = createFill(40);
    sendLegs(fill, overrides);
    assertTrading(40, 180);
    assertEquals(RiskStatus.LIMIT_EXCEEDED, submitOrder("a", 981));
    sendLegs(createFill(10), overrides);
    sendLegs("97=Y|" + fill, overrides);
    assertTrading(50, 150);
    restartGateway();
    assertTrading(50, 150);
    sendLegs(createFill(50), overrides);
    sendLegs("97=Y|" + fill, overrides);
    assertTrading(100, 0);
    assertEquals(-200, getQuantity(8));
    resetSequence();
    assertTrading(100, 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"442=2", "442=2|11=c|41=m", "442=3", "442=3|48=", "442=3|11=c|41=m", ""})
  void cancellationReleasesLegs(String overrides) throws Exception {
    sendLegs(createFill(40), "");
    assertTrading(40, 180);
    spread.finalStatus = "4";
    if (overrides.startsWith("442=2")) {
      sendLegs(model.createReport(spread, "4", ""), overrides);
    } else {
      model.sendReport(spread, "4", overrides);
    }
    assertTrading(40, 0);
    resetSequence();
    assertTrading(40, 0);
  }

  @Test
  void summaryReplacesReservationsOfItsLegs() throws Exception {
    for (int fillCount = 1; fillCount <= 4; fillCount++) {
      String fill = createFill(25);
      sendLegs(fill, "37=leg");
      session.sendMessage("8", fill);
      assertTrading(25L * fillCount, 100 - 25L * fillCount);
    }
    resetSequence();
    assertTrading(100, 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void legsWithOtherIdsEndWithTheirSpread(boolean isSummaryFirst) throws Exception {
    model.sendReport(spread, "0", "442=3");
    String fill = createFill(40);
    if (isSummaryFirst) {
      session.sendMessage("8", fill);
    }
    sendLegs(fill, "11=|37=leg");
    session.sendMessage("8", fill);
    assertTrading(40, 60 + 180);
    model.endOrder(spread, "4", "442=3");
    assertTrading(40, 0);
    resetSequence();
    assertTrading(40, 0);
  }

  @Test
  void legsAfterEndOfTheirSpreadReserveNothing() throws Exception {
    String fill = model.fillOrder(spread, 40, "442=3");
    model.endOrder(spread, "4", "442=3");
    sendLegs(fill, "");
    assertTrading(40, 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reservesLegsWithIdsOfPreviousDay(boolean hadSummaries) throws Exception {
    for (int index = 0; index < 2; index++) {
      sendLegs(hadSummaries ? model.fillOrder(spread, 50, "442=3") : createFill(50), "");
    }
    model.advanceDay();
    spread.filledQuantity = 0;
    sendLegs(createFill(40), "");
    assertTrading(140, 180);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void detectsLostFillOfReservedLegs(boolean isStatusByLeg) throws Exception {
    if (isStatusByLeg) {
      session.requestHandler =
          request -> sendLegs(model.createReport(spread, "I", ""), "790=" + request.get(790));
    }
    sendLegs(createFill(40), "");
    session.sendMessage("0", "", _ -> "");
    assertTrading(40, 180);
    breakConnection();
    sendLegs(createFill(60), "");
    session.clearStore();
    restoreConnection();
    assertRefusingOrders();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "11=|37=leg"})
  void summaryStaysReservedUntilItsLegsArrive(String overrides) throws Exception {
    String fill = model.fillOrder(spread, 100, "442=3");
    assertTrading(0, 100);
    sendLegs(fill, overrides);
    assertTrading(100, 0);
    resetSequence();
    assertTrading(100, 0);
  }

  @Test
  void refusesOrdersWhileLegsOfSummaryAreLost() throws Exception {
    String fill = model.fillOrder(spread, 100, "442=3");
    session.awaitProcessing();
    breakConnection();
    sendLegs(fill, "");
    session.clearStore();
    restoreConnection();
    assertRefusingOrders();
    sendLegs(fill, "");
    assertTrading(100, 0);
  }

  @Test
  void acknowledgementOfOtherSpreadReleasesNoLeg() throws Exception {
    sendLegs(createFill(40), "");
    model.sendReport(model.createOrder("m", book, 1), "0", "442=3|48=9");
    assertTrading(40, 181);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void statusOfNewerSpreadReopensNoLeg(boolean isOtherBook) throws Exception {
    sendLegs(createFill(10), "");
    sendLegs(createFill(90), "");
    model.advanceDay();
    spread = model.createOrder("m", isOtherBook ? createOtherBook() : book, 50);
    spread.instrument = 9;
    sendLegs(createFill(20), "17=t");
    session.awaitProcessing();
    session.sendMessage("0", "", _ -> "");
    session.awaitProcessing();
    sendLegs(createFill(30), "17=u");
    assertTrading(isOtherBook ? 100 : 150, 0);
  }

  @Test
  void cancellationWithoutFillsReleasesBustedLegs() throws Exception {
    sendLegs(createFill(10), "37=L|17=t");
    spread.filledQuantity = 0;
    sendLegs(model.createReport(spread, "H", "19=t|31=1|32=10"), "37=L");
    assertTrading(0, 300);
    model.endOrder(spread, "4", "442=3");
    assertTrading(0, 0);
  }

  @Test
  @ExpectedToFail(
      value = "A leg may have its own OrderID, so a summary with fills and its ClOrdID releases it",
      withExceptions = AssertionFailedError.class)
  void fillOfOtherSpreadReleasesNoLeg() throws Exception {
    sendLegs(createFill(40), "");
    spread = model.createOrder("m", book, 1);
    sendLegs(model.fillOrder(spread, 1, "442=3|48=9"), "");
    session.awaitProcessing();
    assertTrue(isRefusingOrders() || getReservedQuantity() >= 180);
  }

  @Test
  void detectsLostBustThatReopensLegs() throws Exception {
    discardBustOfLegs();
    assertRefusingOrders();
  }

  @Test
  @ExpectedToFail(
      value = "A closed leg stores no ratio with which to compare its spread's CumQty",
      withExceptions = AssertionFailedError.class)
  void detectsLostBustOfLegsThatStayClosed() throws Exception {
    session.requestHandler =
        request -> model.sendReport(spread, "I", "39=4|151=0|790=" + request.get(790));
    discardBustOfLegs();
    assertRefusingOrders();
  }

  @Test
  @ExpectedToFail(
      value = "A leg may have its own OrderID, so its ClOrdID alone finds its spread",
      withExceptions = AssertionFailedError.class)
  void coversLegsWithClientIdOfOtherOpenOrder() throws Exception {
    model.acceptOrder("m", book, 1);
    sendLegs(createFill(40), "");
    session.awaitProcessing();
    assertTrue(isRefusingOrders() || getReservedQuantity() > 180);
  }

  @Test
  @ExpectedToFail(
      value = "The legs of foreign spreads are only counted",
      withExceptions = AssertionFailedError.class)
  void detectsLostLegsAfterSurplusLegs() throws Exception {
    sendLegs(createFill(100), "");
    model.fillOrder(model.createOrder("n", book, 10), 10, "442=3");
    session.sendMessage("0", "", _ -> "");
    assertRefusingOrders();
  }

  @Test
  @ExpectedToFail(
      value = "The status of a known spread is not compared with its legs",
      withExceptions = AssertionFailedError.class)
  void detectsLostBustOfOneLeg() throws Exception {
    sendLegs(model.fillOrder(spread, 100, "442=3|17=t"), "");
    String bust = model.createReport(spread, "H", "442=2|48=7|19=t|32=100|14=0");
    session.awaitProcessing();
    breakConnection();
    session.sendMessage("8", bust);
    session.clearStore();
    restoreConnection();
    assertRefusingOrders();
  }

  private void discardBustOfLegs() throws InterruptedException {
    sendLegs(createFill(10), "");
    sendLegs(createFill(90), "");
    session.awaitProcessing();
    spread.filledQuantity = 10;
    session.sendMessage("0", "", _ -> "");
  }

  /** Returns the summary, and sends nothing. */
  private String createFill(long quantity) {
    spread.filledQuantity += quantity;
    return model.createReport(spread, "F", "442=3|31=1|32=" + quantity);
  }

  private void sendLegs(String summary, String overrides) {
    session.sendMessage("8", VenueModel.editReport(summary, "442=2|48=7|54=1|" + overrides));
    StringBuilder fields = new StringBuilder("442=2|48=8|54=2|");
    for (int tag : new int[] {14, 32, 38, 151}) {
      String quantity = SocketVenue.parseFields(summary).get(tag);
      if (quantity != null) {
        fields.append(tag + "=" + 2 * Long.parseLong(quantity) + "|");
      }
    }
    session.sendMessage("8", VenueModel.editReport(summary, fields + overrides));
  }

  private void resetSequence() throws InterruptedException {
    session.logOut();
    session.resetSequence();
    model.advanceDay();
    restoreConnection();
  }
}
