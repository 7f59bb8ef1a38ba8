package io.stategrid.fix;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.stategrid.fix.VenueModel.ModelOrder;
import io.stategrid.risk.LimitChange;
import io.stategrid.risk.MarkArguments;
import io.stategrid.risk.Registry;
import io.stategrid.risk.RiskControls;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.RiskScope;
import io.stategrid.risk.RiskStatus;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each unit of a spread buys 1 of instrument 7, and sells 1 of instrument 8. */
class GatewaySpreadTest extends VenueModelFixture {
  private static final long SPREAD_INSTRUMENT = 9;

  @BeforeEach
  void logOn() throws Exception {
    grid.update(RiskModel.MARK, book, new MarkArguments(SPREAD_INSTRUMENT, PRICE, 0));
    startGateway();
  }

  @ParameterizedTest
  @CsvSource({
    "true, true, ''",
    "true, false, ''",
    "false, true, 37=leg",
    "false, false, 37=leg",
    "false, true, 11="
  })
  void booksLegsButNotSummary(boolean isOwn, boolean isSummaryFirst, String legIds)
      throws Exception {
    ModelOrder spread = isOwn ? placeSpread() : createSpread("m", 100);
    sendLegs(model.sendReport(spread, "0", ""), legIds);
    for (long quantity : new long[] {40, 60}) {
      String summary = createSummary(spread, quantity);
      if (isSummaryFirst) {
        model.sendReport(summary);
        assertUninterrupted(spread.filledQuantity - quantity, spread.getLeaves() + quantity);
      }
      sendLegs(summary, legIds);
      session.sendMessage("8", summary);
      assertUninterrupted(spread.filledQuantity, spread.getLeaves());
    }
    assertEquals(List.of(-100L, 0L), List.of(getQuantity(8), getQuantity(SPREAD_INSTRUMENT)));
  }

  @Test
  void checksAndReservesDeclaredLegs() throws Exception {
    grid.update(RiskModel.MARK, book, new MarkArguments(8, PRICE, 0));
    new RiskControls(grid)
        .changeLimits(RiskScope.ofBook(book), new LimitChange().setPositionLimit(8, 150));
    String terms = " %d %d 100 1 leg 7 100 leg 8 -100".formatted(book, SPREAD_INSTRUMENT);
    Registry registry = new Registry(grid);

    assertEquals("a APPLIED", RequestLine.submitRequest("a" + terms, gateway, registry));
    assertEquals(
        "b POSITION_LIMIT_EXCEEDED", RequestLine.submitRequest("b" + terms, gateway, registry));
    session.awaitProcessing();
    model.endOrder(model.findOrder("a"), "4", "");
    assertUninterrupted(0, 0);
    assertEquals("c APPLIED", RequestLine.submitRequest("c" + terms, gateway, registry));
  }

  @Test
  void spreadStaysReservedAfterLegsInParts() throws Exception {
    String summary = model.fillOrder(placeSpread(), 50, "");
    sendLegs(summary, "17=p1|32=25");
    assertAwaitingLegs(25);
    sendLegs(summary, "17=p2|32=25");
    assertUninterrupted(50, 50);
  }

  @Test
  void spreadStaysReservedUntilItsThirdLeg() throws Exception {
    String summary = createSummary(placeSpread(), 100);
    session.sendMessage("8", summary + "|555=3|600=a|600=b|600=c");
    sendLegs(summary, "");
    assertAwaitingLegs(100);
    model.sendReport(VenueModel.editReport(summary, "442=2|48=10"));
    assertUninterrupted(100, 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"m", "other"})
  void reservesSpreadThatOnlyLegFillsReport(String otherClientId) throws Exception {
    model.acceptOrder(otherClientId, book, 1);
    fillLegsOnly(createSpread("m", 100), 40);
    assertTrading(40, 61);
  }

  @Test
  void fillOfOtherSpreadWithSameClientIdReleasesNothing() throws Exception {
    fillLegsOnly(createSpread("m", 100), 40);
    awaitReconciliation();
    sendLegs(model.fillOrder(createSpread("m", 1), 1, ""), "");
    assertTrading(41, 60);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "48=", "11=c|41=m", "442="})
  void cancellationReleasesSpreadThatOnlyLegFillsReport(String overrides) throws Exception {
    ModelOrder spread = createSpread("m", 100);
    fillLegsOnly(spread, 40);
    assertTrading(40, 60);
    model.endOrder(spread, "4", overrides);
    assertTrading(40, 0);
  }

  @Test
  void legsAfterEndOfTheirSpreadReserveNothing() throws Exception {
    ModelOrder spread = createSpread("m", 100);
    String summary = model.fillOrder(spread, 40, "");
    model.endOrder(spread, "4", "");
    sendLegs(summary, "");
    assertTrading(40, 0);
  }

  @Test
  void reservesSpreadWithIdsOfPreviousDay() throws Exception {
    ModelOrder spread = createSpread("m", 100);
    sendLegs(model.fillOrder(spread, 100, ""), "");
    model.advanceDay();
    spread.filledQuantity = 0;
    fillLegsOnly(spread, 40);
    assertTrading(140, 60);
  }

  @Test
  void booksLostLegsAfterSurplusLegs() throws Exception {
    fillLegsOnly(createSpread("m", 100), 100);
    awaitReconciliation();
    String summary = model.fillOrder(createSpread("n", 10), 10, "");
    model.omitReports(() -> sendLegs(summary, ""));
    skipNumber();
    assertTrading(110, 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void booksLostBustOfLegsThatStayClosed(boolean isOneLeg) throws Exception {
    ModelOrder spread = createSpread("m", 100);
    sendLegs(model.fillOrder(spread, 100, "17=t"), "");
    assertUninterrupted(100, 0);
    String bust = model.createReport(spread, "H", "442=2|48=7|19=t|32=100|14=0");
    model.omitReports(isOneLeg ? () -> model.sendReport(bust) : () -> sendLegs(bust, ""));
    skipNumber();
    assertTrading(0, 0);
    assertEquals(isOneLeg ? -100 : 0, getQuantity(8));
  }

  /** The summary stays reserved, and so do the two booked legs, on their opposite sides. */
  private void assertAwaitingLegs(long expectedQuantity) throws InterruptedException {
    assertRefusingOrders();
    assertEquals(
        List.of(expectedQuantity, 100 + 2 * expectedQuantity),
        List.of(getQuantity(INSTRUMENT), getReservedQuantity()));
  }

  private ModelOrder placeSpread() throws InterruptedException {
    session.orderHandler = _ -> model.sendReport(createSpread("a", 100), "0", "");
    assertEquals(
        RiskStatus.APPLIED,
        gateway.submitOrder(new Order("a", book, SPREAD_INSTRUMENT, 100, PRICE)));
    session.awaitProcessing();
    return model.findOrder("a");
  }

  private ModelOrder createSpread(String clientId, long quantity) {
    ModelOrder spread = model.createOrder(clientId, book, quantity);
    spread.instrument = SPREAD_INSTRUMENT;
    spread.terms = "442=3";
    return spread;
  }

  /** Sends nothing. */
  private String createSummary(ModelOrder spread, long quantity) {
    spread.filledQuantity += quantity;
    return model.createReport(spread, "F", "31=1|32=" + quantity);
  }

  private void fillLegsOnly(ModelOrder spread, long quantity) {
    sendLegs(createSummary(spread, quantity), "");
  }

  private void sendLegs(String summary, String overrides) {
    synchronized (session) {
      model.sendReport(VenueModel.editReport(summary, "442=2|48=7|54=1|" + overrides));
      model.sendReport(VenueModel.editReport(summary, "442=2|48=8|54=2|" + overrides));
    }
  }
}
