package io.stategrid.fix;

import static java.time.ZoneOffset.UTC;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.stategrid.risk.RiskStatus;
import io.stategrid.risk.TradeArguments;
import java.time.LocalDateTime;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quickfix.Group;
import quickfix.Message;
import quickfix.field.Account;
import quickfix.field.BusinessRejectReason;
import quickfix.field.BusinessRejectRefID;
import quickfix.field.ClOrdID;
import quickfix.field.CumQty;
import quickfix.field.EncodedText;
import quickfix.field.EncodedTextLen;
import quickfix.field.ExecID;
import quickfix.field.ExecTransType;
import quickfix.field.ExecType;
import quickfix.field.LastQty;
import quickfix.field.LegSymbol;
import quickfix.field.MsgSeqNum;
import quickfix.field.MsgType;
import quickfix.field.MultiLegReportingType;
import quickfix.field.NoLegs;
import quickfix.field.NoPartyIDs;
import quickfix.field.OrdRejReason;
import quickfix.field.OrdStatus;
import quickfix.field.OrderQty;
import quickfix.field.OrigClOrdID;
import quickfix.field.PossResend;
import quickfix.field.Price;
import quickfix.field.RefMsgType;
import quickfix.field.RefSeqNum;
import quickfix.field.SecurityID;
import quickfix.field.SendingTime;
import quickfix.field.Side;
import quickfix.field.Text;
import quickfix.field.TradeDate;
import quickfix.field.TransactTime;
import quickfix.fix44.BusinessMessageReject;
import quickfix.fix44.Reject;

/** Ordinary traffic: every fill is booked once, and no book stops trading. */
class OrderGatewayTest extends GatewayFixture {
  @Test
  void sendsOnlyReservedOrders() throws Exception {
    VenueOrder buy = sendOrder("buy", 600);
    assertEquals("600", buy.request.getString(OrderQty.FIELD));
    assertEquals(1.0, buy.request.getDouble(Price.FIELD));
    assertEquals(RiskStatus.DUPLICATE, submitOrder("buy", 1));
    assertEquals(RiskStatus.LIMIT_EXCEEDED, submitOrder("excess", 401));
    VenueOrder sell = sendOrder("sell", -1000);
    deliverMessages(
        buy.createFill("1", 100),
        sell.createFill("2", 30),
        buy.createCancellation(),
        sell.createCancellation());
    assertTrading(70, 0);
    assertEquals(RiskStatus.ORDER_CLOSED, submitOrder("buy", 1));
  }

  @Test
  void appliesBustsAndCorrectionsOnce() throws Exception {
    VenueOrder order = sendOrder("a", 900);
    deliverMessages(order.createFill("1", 100), order.createFill("2", 200));
    Message bust = order.createBust("1", 100);
    bust.removeField(LastQty.FIELD);
    bust.setField(new TradeDate("20270111"));
    Message correction = order.createCorrection("2", 200, 220);
    Message sameIdCorrection = order.createCorrection("2", 220, 210);
    sameIdCorrection.setField(new ExecID("2"));
    deliverMessages(bust, correction, sameIdCorrection, bust, correction, sameIdCorrection);
    assertEquals(210, getQuantity(INSTRUMENT));
    assertEquals(690, getReservedQuantity());
    // The second copy of a correction may be a new one, until the status shows otherwise.
    venue.takeStatusRequest("a");
    deliverMessages(order.createReport(ExecType.ORDER_STATUS));
    assertTrading(210, 690);
    deliverMessages(order.createCancellation(), order.createBust("2-to-220", 210));
    assertTrading(0, 0);
  }

  @Test
  void bustRestoresReservation() throws Exception {
    VenueOrder order = sendOrder("a", 1000);
    deliverMessages(order.createFill("1", 900), order.createBust("1", 900));
    assertTrading(0, 1000);
    assertEquals(RiskStatus.LIMIT_EXCEEDED, submitOrder("b", 900));
  }

  @Test
  void booksExecIdThatVenueUsesAgain() throws Exception {
    VenueOrder firstOrder = sendOrder("monday", 10);
    VenueOrder secondOrder = sendOrder("tuesday", 30);
    Message firstFill = firstOrder.createFill("1", 10);
    deliverMessages(
        firstFill, secondOrder.createFill("1", 10), secondOrder.createFill("1", 10), firstFill);
    assertTrading(30, 10);
    deliverMessages(firstOrder.createBust("1", 10));
    assertTrading(20, 20);
  }

  @Test
  void booksFillOfForeignOrderWhoseIdsRestartNextDay() throws Exception {
    VenueOrder order = sendOrder("a", 10);
    Message cancellation = order.createCancellation();
    Message fill = new VenueOrder(order.request).createFill("1", 10);
    fill.removeField(ClOrdID.FIELD);
    fill.setField(new TransactTime(LocalDateTime.of(2027, 1, 7, 15, 0)));
    deliverMessages(cancellation, fill, fill);
    fill.setField(new TransactTime(LocalDateTime.of(2027, 1, 8, 15, 0)));
    deliverMessages(fill, fill);
    fill.setField(new TransactTime(LocalDateTime.of(2027, 1, 12, 9, 0)));
    fill.getHeader().setField(new PossResend(true));
    deliverMessages(fill);
    assertTrading(20, 0);
  }

  @Test
  void recognizesExecutionThatTradeProcessorBooked() throws Exception {
    VenueOrder order = sendOrder("a", 100);
    String prefix = venue.getGatewaySessionId() + "/";
    grid.update(
        MODEL.getTradeProcessor(),
        book,
        new TradeArguments(INSTRUMENT, 30, PRICE, prefix + "/1", prefix + "a"));
    deliverMessages(order.createFill("1", 30));
    assertTrading(30, 70);
    deliverMessages(order.createCorrection("1", 30, 20));
    assertTrading(20, 80);
  }

  @Test
  void duplicateLateAndPendingReportsChangeNothing() throws Exception {
    VenueOrder order = sendOrder("a", 100);
    Message pendingNew = order.createReport(ExecType.PENDING_NEW);
    Message acknowledgement = order.createReport(ExecType.NEW);
    Message restatement = order.createReport(ExecType.RESTATED);
    Message resentStatus = order.createReport(ExecType.ORDER_STATUS);
    resentStatus.getHeader().setField(new PossResend(true));
    Message firstFill = order.createFill("1", 30);
    Message pendingCancel = order.createReport(ExecType.PENDING_CANCEL);
    Message secondFill = order.createFill("2", 20);
    Message status = order.createReport(ExecType.ORDER_STATUS);
    status.setField(new LastQty(20));
    deliverMessages(restatement, firstFill, acknowledgement, secondFill, pendingCancel, status);
    assertTrading(50, 50);
    deliverMessages(order.createCancellation());
    deliverMessages(pendingNew, acknowledgement, restatement, resentStatus, firstFill, secondFill);
    assertEquals(List.of(50L, 0L), List.of(getQuantity(INSTRUMENT), getReservedQuantity()));
    // The resent status could also follow a lost bust.
    venue.takeStatusRequest("a");
    deliverMessages(order.createReport(ExecType.ORDER_STATUS));
    assertTrading(50, 0);
  }

  @Test
  void booksFillWithUnknownTagsAndOldTimestamp() throws Exception {
    VenueOrder order = sendOrder("a", 100);
    Message fill = order.createFill("1", 30);
    fill.setString(9999, "unknown");
    fill.setString(OrdStatus.FIELD, "Z");
    fill.setField(new EncodedTextLen(8));
    fill.setField(new EncodedText("x\u000132=999"));
    for (String value : new String[] {"first", "second"}) {
      Group group = new Group(9000, 9001);
      group.setString(9001, value);
      fill.addGroup(group);
    }
    venue.messageEditor =
        message ->
            message.getHeader().setField(new SendingTime(LocalDateTime.now(UTC).minusDays(3)));
    deliverMessages(fill);
    assertTrading(30, 70);
  }

  @ParameterizedTest
  @ValueSource(strings = {"448,9001,447,452", "9001,448,447", "447,448", "448,452,447"})
  void booksFillWithIrregularPartiesGroup(String tagList) throws Exception {
    int[] tags = Stream.of(tagList.split(",")).mapToInt(Integer::parseInt).toArray();
    Message fill = sendOrder("a", 100).createFill("1", 30);
    fill.setString(Text.FIELD, "");
    for (String value : List.of("1", "2")) {
      Group group = new Group(NoPartyIDs.FIELD, tags[0], tags);
      IntStream.of(tags).forEach(tag -> group.setString(tag, value));
      fill.addGroup(group);
    }
    deliverMessages(fill);
    assertTrading(30, 70);
  }

  @Test
  void findsOrderOfReportWithoutAccountOrInstrument() throws Exception {
    VenueOrder order = sendOrder("a", -100);
    Message fill = order.createFill("1", 30);
    Message cancellation = order.createCancellation();
    cancellation.setField(new OrigClOrdID("a"));
    cancellation.setField(new ClOrdID("assigned-by-venue"));
    Message bust = order.createBust("1", 30);
    for (Message report : new Message[] {fill, cancellation, bust}) {
      report.removeField(Account.FIELD);
      report.removeField(SecurityID.FIELD);
    }
    deliverMessages(fill, cancellation);
    assertTrading(-30, 0);
    deliverMessages(bust);
    assertTrading(0, 0);
  }

  @Test
  void readsExecutionCodesOfFix42() throws Exception {
    VenueOrder order = sendOrder("a", 100);
    Message fill = order.createFill("1", 30);
    fill.setField(new ExecType(ExecType.PARTIAL_FILL));
    deliverMessages(fill);
    assertTrading(30, 70);
    Message bust = order.createBust("1", 30);
    bust.setField(new ExecType(ExecType.PARTIAL_FILL));
    bust.setField(new ExecTransType(ExecTransType.CANCEL));
    deliverMessages(bust);
    assertTrading(0, 100);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void booksLegsButNotSummaryOfSpread(boolean isSummaryFirst) throws Exception {
    VenueOrder order = sendOrder("a", 100);
    Message summary = order.createFill("1", 10);
    summary.setField(new MultiLegReportingType(MultiLegReportingType.MULTI_LEG_SECURITY));
    Message firstLeg = createLeg(summary, 8, Side.BUY);
    Message secondLeg = createLeg(summary, 9, Side.SELL);
    if (isSummaryFirst) {
      deliverMessages(summary);
    }
    deliverMessages(firstLeg, secondLeg, summary, firstLeg, secondLeg);
    assertTrading(0, 90);
    assertEquals(20, getQuantity(8));
    assertEquals(-20, getQuantity(9));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void spreadStaysReservedUntilItsLegsAreBooked(int legCount) throws Exception {
    Message summary = sendOrder("a", 1000).createFill("1", 1000);
    summary.setField(new MultiLegReportingType(MultiLegReportingType.MULTI_LEG_SECURITY));
    for (int index = 0; legCount > 2 && index < legCount; index++) {
      Group group = new Group(NoLegs.FIELD, LegSymbol.FIELD);
      group.setField(new LegSymbol("leg" + index));
      summary.addGroup(group);
    }
    deliverMessages(summary);
    for (int index = 0; index < legCount; index++) {
      assertTrading(0, 1000);
      assertEquals(RiskStatus.LIMIT_EXCEEDED, submitOrder("b", 1));
      Message leg = createLeg(summary, 8 + index, Side.BUY);
      deliverMessages(leg, leg, summary);
    }
    assertTrading(0, 0);
  }

  @Test
  void asksAgainWhenFillOvertakesStatusReply() throws Exception {
    VenueOrder order = sendOrder("a", 100);
    Message overtakenStatus = order.createReport(ExecType.ORDER_STATUS);
    deliverMessages(order.createFill("1", 100), overtakenStatus);
    venue.takeStatusRequest("a");
    deliverMessages(order.createReport(ExecType.ORDER_STATUS));
    assertTrading(100, 0);
  }

  @Test
  void duplicateRejectionKeepsWorkingOrderReserved() throws Exception {
    VenueOrder order = sendOrder("a", 100);
    Message rejection = order.createRejection(ExecType.REJECTED);
    rejection.setField(new OrdRejReason(OrdRejReason.DUPLICATE_ORDER));
    deliverMessages(rejection);
    assertTrading(0, 100);
    venue.takeStatusRequest("a");
    deliverMessages(
        order.createReport(ExecType.ORDER_STATUS), order.createRejection(ExecType.REJECTED));
    assertTrading(0, 100);
    venue.takeStatusRequest("a");
    deliverMessages(order.createRejection(ExecType.ORDER_STATUS));
    assertTrading(0, 0);
  }

  @Test
  void releasesOrderThatVenueRefusesInAnyWay() throws Exception {
    VenueOrder working = sendOrder("working", 1);
    deliverMessages(working.createReport(ExecType.NEW));
    Message byId = createBusinessReject(MsgType.ORDER_SINGLE);
    byId.setField(new BusinessRejectRefID(sendOrder("a", 10).request.getString(ClOrdID.FIELD)));
    Message byNumber = createBusinessReject(MsgType.ORDER_SINGLE);
    byNumber.setField(getReference(sendOrder("b", 20)));
    Message sessionReject = new Reject(getReference(sendOrder("c", 40)));
    Message report = sendOrder("d", 80).createRejection(ExecType.REJECTED);
    sendOrder("e", 160);
    Message ofStatusRequest = createBusinessReject(MsgType.ORDER_STATUS_REQUEST);
    ofStatusRequest.setField(new BusinessRejectRefID("e"));
    deliverMessages(
        byId, byNumber, sessionReject, report, ofStatusRequest, new Reject(getReference(working)));
    assertTrading(0, 161);
  }

  private static RefSeqNum getReference(VenueOrder order) throws Exception {
    return new RefSeqNum(order.request.getHeader().getInt(MsgSeqNum.FIELD));
  }

  private static Message createBusinessReject(String type) {
    return new BusinessMessageReject(
        new RefMsgType(type), new BusinessRejectReason(BusinessRejectReason.OTHER));
  }

  private static Message createLeg(Message summary, long instrument, char side) {
    Message leg = (Message) summary.clone();
    leg.setField(
        new MultiLegReportingType(MultiLegReportingType.INDIVIDUAL_LEG_OF_A_MULTI_LEG_SECURITY));
    leg.setField(new SecurityID(Long.toString(instrument)));
    leg.setField(new Side(side));
    leg.setField(new LastQty(20));
    leg.setField(new CumQty(20));
    return leg;
  }
}
