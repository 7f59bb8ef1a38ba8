package io.stategrid.fix;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.stategrid.fix.VenueModel.ModelOrder;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A report is booked once in any form. The statement replaces one that cannot be read. */
class GatewayReportTest extends VenueModelFixture {
  private ModelOrder order;

  @BeforeEach
  void placeFirstOrder() throws Exception {
    startGateway();
    order = placeOrder("a", 100);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "9999=unknown|39=Z|9000=2",
        "453=2|448=1|9001=1|447=1|452=1|448=2|9001=2|447=2|452=2",
        "453=2|9001=1|448=1|447=1|9001=2|448=2|447=2",
        "453=2|447=1|448=1|447=2|448=2|58=",
        "354=8|355=x|32=999"
      })
  void booksFillWithIrregularFields(String fields) throws Exception {
    model.reportEditor = report -> fields + "|" + VenueModel.editReport(report, "39=");
    model.fillOrder(order, 30, "");
    assertUninterrupted(30, 70);
  }

  @Test
  void booksFillWithUnknownTagInHeader() throws Exception {
    order.filledQuantity = 100;
    session.sendMessage(
        "8",
        model.createReport(order, "F", "32=100|31=1"),
        fields -> SocketVenue.frameMessage(fields.replace("35=8|", "35=8|9001=x|")));
    assertUninterrupted(100, 0);
  }

  @Test
  void findsOrderOfReportWithoutAccountOrInstrument() throws Exception {
    model.reportEditor = report -> VenueModel.editReport(report, "1=|48=");
    model.fillOrder(order, 30, "17=t");
    model.endOrder(order, "4", "11=assigned-by-venue|41=a");
    assertUninterrupted(30, 0);
    model.bustTrade(order, "t", 30, "");
    assertTrading(0, 0);
  }

  @Test
  void readsExecutionCodesOfFix42() throws Exception {
    model.editReports("150=1", () -> model.fillOrder(order, 30, "17=t"));
    assertUninterrupted(30, 70);
    model.editReports("150=1|20=1", () -> model.bustTrade(order, "t", 30, ""));
    assertUninterrupted(0, 100);
  }

  @Test
  void priceImprovementsSuspendNothing() throws Exception {
    model.fillOrder(order, 10, "44=0.98|31=0.98");
    model.fillOrder(order, 10, "44=|31=0.99");
    model.fillOrder(placeOrder("sell", -10), 5, "31=2");
    ModelOrder marketOrder = model.createOrder("m", book, 100);
    marketOrder.terms = "44=";
    model.sendReport(marketOrder, "0", "");
    model.fillOrder(marketOrder, 10, "31=0.98");
    model.fillOrder(marketOrder, 10, "31=0.99");
    assertUninterrupted(35, 165);
  }

  @Test
  void appliesBustsAndCorrectionsOnce() throws Exception {
    model.fillOrder(order, 10, "17=t");
    model.fillOrder(order, 20, "17=u");
    List.of(
            model.bustTrade(order, "t", 10, "32="),
            model.correctTrade(order, "u", 20, 22, "17=c"),
            model.correctTrade(order, "u", 22, 21, ""))
        .forEach(report -> session.sendMessage("8", report));
    assertTrading(21, 79);
    model.endOrder(order, "4", "");
    model.bustTrade(order, "c", 21, "");
    assertTrading(0, 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "97=Y|"})
  void duplicateAndLateReportsChangeNothing(String header) throws Exception {
    List<String> reports =
        List.of(
            model.createReport(order, "A", "39=A"),
            model.createReport(order, "0", ""),
            model.sendReport(order, "D", ""),
            model.fillOrder(order, 30, ""),
            model.createReport(order, "6", "39=6"),
            model.fillOrder(order, 20, ""),
            model.createReport(order, "I", "32=20"));
    for (long expectedQuantity : new long[] {50, 0}) {
      for (String report : reports) {
        session.sendMessage("8", header + report);
        assertTrading(50, expectedQuantity);
      }
      model.endOrder(order, "4", "");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void booksExecutionThatOnlyLaterTotalReveals(boolean isBust) throws Exception {
    model.fillOrder(order, 20, "17=t");
    model.omitReports(() -> {
      if (isBust) {
        model.bustTrade(order, "t", 20, "");
      } else {
        model.fillOrder(order, 60, "");
      }
    });
    model.endOrder(order, "4", "");
    assertTrading(isBust ? 0 : 80, 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void booksFillThatItsAmendmentOvertakes(boolean isBust) throws Exception {
    List<String> fills = new ArrayList<>();
    model.omitReports(() -> fills.add(model.fillOrder(order, 40, "17=t")));
    model.correctTrade(order, "t", 40, isBust ? 0 : 30, isBust ? "150=H|32=40" : "");
    session.sendMessage("8", fills.getFirst());
    assertTrading(order.filledQuantity, order.getLeaves());
  }

  @Test
  void lateCorrectionDoesNotReplaceNewerOne() throws Exception {
    model.fillOrder(order, 50, "17=t");
    model.endOrder(order, "4", "");
    List<String> corrections = new ArrayList<>();
    model.omitReports(() -> corrections.add(model.correctTrade(order, "t", 50, 20, "")));
    session.awaitProcessing();
    model.correctTrade(order, "t", 20, 90, "");
    model.resendReport(corrections.getFirst(), "");
    assertTrading(90, 0);
  }

  @Test
  void lateLastFillLeavesIncreasedOrderReserved() throws Exception {
    List<String> fills = new ArrayList<>();
    model.omitReports(() -> fills.add(model.fillOrder(order, 100, "")));
    order.quantity = 200;
    model.replaceOrder(order, "b", "");
    model.resendReport(fills.getFirst(), "");
    assertTrading(100, 100);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "32=0.5",
        "32=-1",
        "32=9000000000000000000",
        "32=",
        "31=abc",
        "31=1e999999999",
        "31=",
        "48=XYZ",
        "54=8",
        "17=",
        "150=",
        "75=",
        "60=noon",
        "1=DESK-A",
        "14=30.5",
        "453=many"
      })
  void statementReplacesUnreadableFill(String overrides) throws Exception {
    model.editReports(overrides, () -> model.fillOrder(order, 30, ""));
    assertTrading(30, 70);
  }

  @ParameterizedTest
  @ValueSource(strings = {"32=0.5", "32=-1", "32=", "31=abc", "31=", "48=XYZ", "54=8", "17="})
  void haltsOnlyBookOfFillThatStatementCannotReplace(String overrides) throws Exception {
    model.fillOrder(order, 0, overrides);
    awaitHalt();
    model.fillOrder(order, 4, "");
    session.awaitProcessing();
    assertEquals(4, getQuantity(INSTRUMENT));
    assertFalse(getLimit(otherBook).halted());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "17=t",
        "17=t|32=20",
        "17=t|150=G|19=t|32=60",
        "150=G|19=absent",
        "32=9000000000000000000"
      })
  void refusesOrdersAfterExecutionThatCannotBeBooked(String overrides) throws Exception {
    model.fillOrder(order, 30, "17=t");
    model.fillOrder(order, 30, overrides);
    waitUntil(() -> getLimit().halted() || countMessages("AF") > 2);
    assertRefusingOrders();
  }

  @ParameterizedTest
  @ValueSource(strings = {"DESK-A", "999999"})
  void haltsAllBooksOfSessionWhenBookIsUnknown(String account) throws Exception {
    model.fillOrder(model.createOrder("m", book, 1), 1, "1=" + account);
    model.fillOrder(order, 4, "");
    session.awaitProcessing();
    waitUntil(() -> getLimit().halted() && getLimit(otherBook).halted());
    assertEquals(4, getQuantity(INSTRUMENT));
  }

  @ParameterizedTest
  @ValueSource(strings = {"48=", "48=99|44=", "442=3|48=", "442=2", "37=V1"})
  void haltsBookForWorkingOrderThatCannotBeReserved(String terms) throws Exception {
    ModelOrder foreignOrder = model.createOrder("m", book, 100);
    foreignOrder.terms = terms;
    model.sendReport(foreignOrder, "0", "");
    awaitHalt();
  }

  @Test
  void booksTradeThatOnlyUnsolicitedTradeCaptureReportAnnounces() throws Exception {
    model.omitReports(() -> model.fillOrder(order, 30, ""));
    session.sendMessage("AE", "32=30");
    assertTrading(30, 70);
  }
}
