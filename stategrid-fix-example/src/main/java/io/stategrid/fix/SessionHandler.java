package io.stategrid.fix;

import io.stategrid.Grid;
import io.stategrid.risk.VenueSession;
import io.stategrid.risk.VenueSession.Connection;
import java.lang.System.Logger.Level;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import quickfix.ApplicationAdapter;
import quickfix.DoNotSend;
import quickfix.FieldNotFound;
import quickfix.Message;
import quickfix.MessageStore;
import quickfix.SessionID;
import quickfix.field.ClOrdID;
import quickfix.field.GapFillFlag;
import quickfix.field.MsgSeqNum;
import quickfix.field.MsgType;
import quickfix.field.NewSeqNo;
import quickfix.field.PossDupFlag;
import quickfix.field.Text;

/**
 * Accounts for every sequence number of the venue: its message is processed, or books are halted.
 *
 * <p>QuickFIX/J stores a message's sequence number only after its callback has returned, which is
 * after the grid's acknowledgement. If the process dies first, the venue resends the message.
 */
final class SessionHandler extends ApplicationAdapter {
  private static final System.Logger LOGGER = System.getLogger(SessionHandler.class.getName());

  /** The text of QuickFIX/J's Logout, which is its only notice that the venue's numbers fell. */
  private static final Pattern TOO_LOW_TEXT =
      Pattern.compile("MsgSeqNum too low, expecting [0-9]+ but received ([0-9]+)");

  private final SequenceGuard store;
  private final FixSession session;
  private final SessionBooks books;
  private final OrderTracker orders;
  private final ReportHandler reports;

  SessionHandler(Grid grid, RiskClient risk, MessageStore fileStore) {
    store = new SequenceGuard(fileStore, this::handleSkippedMessage);
    session = new FixSession(store);
    // A store without a session row is from a version that wrote none.
    Connection connection =
        session.getExpectedNumber() > 1 ? Connection.LOGGED_OUT : Connection.NEW;
    books =
        new SessionBooks(
            grid, risk, new VenueSession(connection, session.getSequenceStartMs(), false, 0));
    orders = new OrderTracker(risk, books, session);
    reports = new ReportHandler(risk, books, orders, session);
  }

  MessageStore getStore() {
    return store;
  }

  OrderTracker getOrders() {
    return orders;
  }

  @Override
  public void onCreate(SessionID sessionId) {
    session.bindSession(sessionId);
  }

  @Override
  public void onLogon(SessionID sessionId) {
    orders.reconcileOrders();
  }

  @Override
  public void fromApp(Message message, SessionID sessionId) throws FieldNotFound {
    FixFields fields = session.parseFields(message.toRawString());
    switch (message.getHeader().getString(MsgType.FIELD)) {
      case MsgType.EXECUTION_REPORT -> reports.handleReport(new VenueReport(fields));
      case MsgType.BUSINESS_MESSAGE_REJECT -> reports.handleReject(fields);
      case MsgType.TRADE_CAPTURE_REPORT ->
          books.haltAllBooks("cannot book the TradeCaptureReport=" + fields);
      default -> LOGGER.log(Level.WARNING, "ignoring message=" + fields);
    }
    store.markProcessed(message.getHeader().getInt(MsgSeqNum.FIELD));
  }

  @Override
  public void fromAdmin(Message message, SessionID sessionId) throws FieldNotFound {
    int sequenceNumber = message.getHeader().getInt(MsgSeqNum.FIELD);
    switch (message.getHeader().getString(MsgType.FIELD)) {
      case MsgType.LOGON -> handleLogon(sequenceNumber);
      case MsgType.LOGOUT -> {
        if (session.isLoggedOn() && sequenceNumber == session.getExpectedNumber()) {
          books.setConnection(Connection.LOGGED_OUT, books.getState().sequenceStartMs());
        }
      }
      case MsgType.SEQUENCE_RESET -> handleSequenceReset(message, sequenceNumber);
      case MsgType.REJECT -> reports.handleReject(session.parseFields(message.toRawString()));
      default -> {}
    }
    store.markProcessed(sequenceNumber);
  }

  /** After the venue's numbers have fallen, the next logon continues from the new ones. */
  @Override
  public void toAdmin(Message message, SessionID sessionId) {
    Matcher tooLow = TOO_LOW_TEXT.matcher(message.getOptionalString(Text.FIELD).orElse(""));
    if (!tooLow.matches()) {
      return;
    }
    int sequenceNumber = Math.max(1, Integer.parseInt(tooLow.group(1)));
    if (sequenceNumber == 1) {
      endSequence();
    } else {
      books.haltAllBooks("the venue's sequence numbers fell: " + tooLow.group());
    }
    books.setConnection(Connection.NEW, session.getSequenceStartMs());
    session.setExpectedNumber(sequenceNumber);
  }

  @Override
  public void toApp(Message message, SessionID sessionId) throws DoNotSend {
    // QuickFIX/J sends the message after any other exception.
    try {
      if (approveMessage(message)) {
        return;
      }
    } catch (FieldNotFound | RuntimeException exception) {
      LOGGER.log(Level.ERROR, "not sending message=" + message, exception);
    }
    throw new DoNotSend();
  }

  private boolean approveMessage(Message message) throws FieldNotFound {
    Message.Header header = message.getHeader();
    String type = header.getString(MsgType.FIELD);
    boolean isOrder = type.equals(MsgType.ORDER_SINGLE);
    if (!isOrder && !type.equals(MsgType.ORDER_STATUS_REQUEST)) {
      return true;
    }
    String clientOrderId = message.getString(ClOrdID.FIELD);
    if (!header.isSetField(PossDupFlag.FIELD)) {
      if (isOrder) {
        orders.markStored(clientOrderId, header.getInt(MsgSeqNum.FIELD));
      }
      return true;
    }
    TrackedOrder order = orders.findOrder(OrderKey.ofClientId(clientOrderId));
    return order != null && (!isOrder || orders.approveResend(order));
  }

  private void handleLogon(int sequenceNumber) {
    long sequenceStartMs = session.getSequenceStartMs();
    if (sequenceNumber == 1 || sequenceStartMs != books.getState().sequenceStartMs()) {
      endSequence();
    }
    books.setConnection(Connection.LOGGED_ON, sequenceStartMs);
  }

  /** What the venue has not delivered of the previous sequence can no longer be requested. */
  private void endSequence() {
    switch (books.getState().connection()) {
      case NEW -> {}
      case LOGGED_ON -> books.haltAllBooks("the sequence numbers were reset without a logout");
      case LOGGED_OUT -> {
        Set<Long> workingBooks = orders.getBooksWithSentOrders();
        if (!workingBooks.isEmpty()) {
          books.haltBooks(workingBooks, "the sequence numbers were reset while orders were open");
        }
      }
    }
  }

  private void handleSequenceReset(Message reset, int sequenceNumber) throws FieldNotFound {
    if (reset.isSetField(GapFillFlag.FIELD) && reset.getBoolean(GapFillFlag.FIELD)) {
      // It normally replaces only heartbeats and logons. The orders' totals show a skipped fill.
      orders.requestAllStatuses();
      return;
    }
    int expectedNumber = session.getExpectedNumber();
    int newNumber = reset.getInt(NewSeqNo.FIELD);
    if (newNumber != expectedNumber
        && !(sequenceNumber == expectedNumber && newNumber == expectedNumber + 1)) {
      books.haltAllBooks(
          "a SequenceReset moved MsgSeqNum=" + expectedNumber + " to NewSeqNo=" + newNumber);
      orders.requestAllStatuses();
    }
  }

  /** Before the logon, the skipped message is a Logon that was refused. */
  private void handleSkippedMessage(int sequenceNumber) {
    if (session.isLoggedOn()) {
      books.haltAllBooks("QuickFIX/J rejected the message with MsgSeqNum=" + sequenceNumber);
    }
  }
}
