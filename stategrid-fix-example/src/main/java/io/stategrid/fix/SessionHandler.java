package io.stategrid.fix;

import io.stategrid.Grid;
import io.stategrid.risk.VenueSession;
import io.stategrid.risk.VenueSession.Connection;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import quickfix.ApplicationAdapter;
import quickfix.ConfigError;
import quickfix.DoNotSend;
import quickfix.FieldNotFound;
import quickfix.FileLogFactory;
import quickfix.FileStoreFactory;
import quickfix.FileUtil;
import quickfix.Message;
import quickfix.MessageStore;
import quickfix.MessageUtils;
import quickfix.SessionID;
import quickfix.SessionSettings;
import quickfix.field.BeginSeqNo;
import quickfix.field.CheckSum;
import quickfix.field.ClOrdID;
import quickfix.field.GapFillFlag;
import quickfix.field.MsgSeqNum;
import quickfix.field.MsgType;
import quickfix.field.NewSeqNo;
import quickfix.field.OrdStatusReqID;
import quickfix.field.PossDupFlag;
import quickfix.field.Text;

/**
 * Accounts for every sequence number of the venue: its message is processed, or books are halted.
 *
 * <p>QuickFIX/J stores a message's sequence number only after its callback has returned, which is
 * after the grid's acknowledgement. If the process dies first, the venue resends the message.
 */
final class SessionHandler extends ApplicationAdapter implements SequenceGuard.Listener {
  private enum LogonStage {
    NONE,
    /** The venue's Logon may be counted, but its gap and the due statuses are not requested yet. */
    PENDING,
    COMPLETE
  }

  private static final System.Logger LOGGER = System.getLogger(SessionHandler.class.getName());

  private final RiskClient risk;
  private final SequenceGuard store;
  private final FixSession session;
  private final LogonMarker logonMarker;
  private final ReceivedNumbers received;
  private final SessionBooks books;
  private final ClosedOrderLog closedOrders;
  private final StatusRequests requests;
  private final OrderTracker orders;
  private final ReportHandler reports;
  private final SequenceHandler sequence;
  private final GapMonitor gapMonitor;
  private final SequenceProbe probe;
  private final SuspendedBooks suspensions;

  /** The last number that had arrived when the newest gap was detected. */
  private volatile int lastGapNumber;

  private volatile LogonStage logonStage = LogonStage.NONE;

  SessionHandler(Grid grid, RiskClient risk, SessionSettings settings, SessionID sessionId)
      throws ConfigError, IOException {
    this.risk = risk;
    String pathPrefix =
        getPathPrefix(settings, sessionId, FileStoreFactory.SETTING_FILE_STORE_PATH);
    store = new SequenceGuard(new FileStoreFactory(settings).create(sessionId), this);
    session = new FixSession(store);
    logonMarker = new LogonMarker(Path.of(pathPrefix + ".logon"));
    // A store without a session row is from a version that wrote none.
    Connection connection =
        session.getExpectedNumber() > 1 ? Connection.LOGGED_OUT : Connection.NEW;
    books =
        risk.retryCall(() ->
            new SessionBooks(
                grid, risk, new VenueSession(connection, session.getSequenceStartMs(), false, 0)));
    closedOrders = new ClosedOrderLog(Path.of(pathPrefix + ".closed"));
    if (!closedOrders.hasFile()) {
      StoreMigration.migrateStoredOrders(session, books, closedOrders);
    }
    Path probeFile = Path.of(pathPrefix + ".received");
    probe = new SequenceProbe(probeFile, session, books);
    if (!Files.exists(probeFile)) {
      String logPrefix = getPathPrefix(settings, sessionId, FileLogFactory.SETTING_FILE_LOG_PATH);
      Path messageLog = Path.of(logPrefix + ".messages.log");
      StoreMigration.migrateLoggedBooks(messageLog, books);
      StoreMigration.migrateLoggedOrders(messageLog, session, closedOrders);
      new WorkingOrderMigration(risk, books, closedOrders)
          .migrateOrders(messageLog, session, sessionId);
      StoreMigration.migrateLastMessage(messageLog, sessionId, session.getExpectedNumber(), probe);
    }
    received =
        new ReceivedNumbers(store::getExpectedNumber, this::handleArrivedLogon, probe::takeReply);
    suspensions = risk.retryCall(() -> new SuspendedBooks(risk, books.getBooks()));
    requests = new StatusRequests(risk, session, received, closedOrders);
    orders =
        risk.retryCall(() ->
            new OrderTracker(
                risk, books, session, received, requests, closedOrders, this::isAwaitingVenue));
    orders.requireStatusesAtLogon(suspensions::isSuspended);
    reports = new ReportHandler(risk, books, orders, session, requests, closedOrders, suspensions);
    sequence = new SequenceHandler(session, books, orders, logonMarker, closedOrders, probe);
    gapMonitor = new GapMonitor(session, received, books, orders);
  }

  MessageStore getStore() {
    return store;
  }

  OrderTracker getOrders() {
    return orders;
  }

  ReceivedNumbers getReceivedNumbers() {
    return received;
  }

  /** Runs once a second, on one thread. */
  void pollSession() {
    gapMonitor.pollGap();
    requests.pollRequests();
    closedOrders.writeEntries();
    suspensions.retryUpdates();
    probe.countPoll();
    if (!gapMonitor.isInCallback()) {
      resumeTrading();
    }
    books.clearResolvedHalt();
    risk.clearEndedWaits();
  }

  @Override
  public void onCreate(SessionID sessionId) {
    session.bindSession(sessionId);
  }

  @Override
  public void onLogon(SessionID sessionId) {
    gapMonitor.beginCallback();
    try {
      orders.reconcileOrders();
      requests.checkClosedOrders();
      logonStage = LogonStage.COMPLETE;
      handleProgress();
    } finally {
      gapMonitor.endCallback();
    }
  }

  @Override
  public void onLogout(SessionID sessionId) {
    logonStage = LogonStage.NONE;
    probe.cancelProbe();
    store.setRestartPending(false);
    closedOrders.writeEntries();
    logonMarker.endAttempt();
  }

  @Override
  public void fromApp(Message message, SessionID sessionId) throws FieldNotFound {
    gapMonitor.beginCallback();
    try {
      handleApplicationMessage(message.toRawString());
      markProcessed(message);
    } finally {
      gapMonitor.endCallback();
    }
  }

  @Override
  public void fromAdmin(Message message, SessionID sessionId) throws FieldNotFound {
    gapMonitor.beginCallback();
    try {
      int sequenceNumber = message.getHeader().getInt(MsgSeqNum.FIELD);
      switch (message.getHeader().getString(MsgType.FIELD)) {
        case MsgType.LOGON -> {
          logonStage = LogonStage.PENDING;
          orders.beginLogon();
          sequence.handleLogon(sequenceNumber);
          // With EnableNextExpectedMsgSeqNum, no ResendRequest follows.
          if (received.hasMissingNumber(sequenceNumber)) {
            handleGap();
          }
        }
        case MsgType.LOGOUT -> {
          // QuickFIX/J requests the gap before a Logout only at the next logon.
          if (session.isLoggedOn() && received.hasMissingNumber(sequenceNumber)) {
            handleGap();
          }
          sequence.handleLogout(sequenceNumber);
        }
        case MsgType.RESEND_REQUEST ->
            sequence.handleResendRequest(message.getInt(BeginSeqNo.FIELD));
        case MsgType.REJECT -> reports.handleReject(session.parseFields(message.toRawString()));
        case MsgType.SEQUENCE_RESET -> {
          // Its number is never counted, and may be that of a later message.
          handleSequenceReset(message, sequenceNumber);
          return;
        }
        default -> {}
      }
      markProcessed(message);
    } finally {
      gapMonitor.endCallback();
    }
  }

  @Override
  public void toAdmin(Message message, SessionID sessionId) {
    switch (message.getHeader().getOptionalString(MsgType.FIELD).orElse("")) {
      case MsgType.LOGOUT ->
          sequence.handleOwnLogout(message.getOptionalString(Text.FIELD).orElse(""));
      case MsgType.RESEND_REQUEST -> {
        int firstNumber =
            Integer.parseInt(message.getOptionalString(BeginSeqNo.FIELD).orElseThrow());
        // The probe requests a processed number.
        if (firstNumber >= session.getExpectedNumber()) {
          sequence.handleOwnResendRequest(received.getLastNumber());
          handleGap();
        }
      }
      default -> {}
    }
  }

  @Override
  public void toApp(Message message, SessionID sessionId) throws DoNotSend {
    if (!message.getHeader().isSetField(PossDupFlag.FIELD)) {
      return;
    }
    gapMonitor.beginCallback();
    // QuickFIX/J sends the message after any other exception.
    try {
      if (approveResend(message)) {
        return;
      }
    } catch (FieldNotFound | RuntimeException exception) {
      LOGGER.log(Level.ERROR, "not sending message=" + message, exception);
    } finally {
      gapMonitor.endCallback();
    }
    throw new DoNotSend();
  }

  /** While the session is logged out, the number stays expected, and the venue resends it. */
  @Override
  public boolean approveSkip(int sequenceNumber) {
    if (!session.isLoggedOn()) {
      return false;
    }
    books.haltAllBooks("QuickFIX/J rejected the message with MsgSeqNum=" + sequenceNumber);
    return true;
  }

  @Override
  public void handleStoredMessage(int sequenceNumber, String message) throws IOException {
    String type = MessageUtils.getStringField(message, MsgType.FIELD);
    if (MsgType.ORDER_SINGLE.equals(type)) {
      orders.markStored(MessageUtils.getStringField(message, ClOrdID.FIELD), sequenceNumber);
    } else if (MsgType.LOGON.equals(type)) {
      logonMarker.beginAttempt(session.getSequenceStartMs());
    }
  }

  @Override
  public void handleProgress() {
    gapMonitor.beginCallback();
    try {
      resumeTrading();
    } finally {
      gapMonitor.endCallback();
    }
  }

  @Override
  public void handleReset() {
    received.clearNumbers();
  }

  private static String getPathPrefix(
      SessionSettings settings, SessionID sessionId, String directorySetting) throws ConfigError {
    return Path.of(
            settings.getString(sessionId, directorySetting), FileUtil.sessionIdFileName(sessionId))
        .toString();
  }

  private void markProcessed(Message message) throws FieldNotFound {
    int sequenceNumber = message.getHeader().getInt(MsgSeqNum.FIELD);
    probe.recordMessage(sequenceNumber, message.toRawString());
    store.markProcessed(sequenceNumber);
  }

  /** Ends each wait whose messages have been processed. */
  private void resumeTrading() {
    probe.advanceProbe();
    suspensions.resumeBooks(this::canResumeBook);
    orders.sendDeferredOrders();
  }

  /** A missing message may be a report for any of the session's books. */
  private void handleGap() {
    lastGapNumber = received.getLastNumber();
    gapMonitor.beginCallback();
    try {
      suspensions.suspendBooks(books.getBooks());
    } finally {
      gapMonitor.endCallback();
    }
  }

  /** A gap fill requires its statuses before it is counted, so the gap is checked first. */
  private boolean canResumeBook(long book) {
    int lastNumber = received.getLastNumber();
    return logonStage == LogonStage.COMPLETE
        && received.hasOnlyAdminMessages(Math.min(lastGapNumber, lastNumber) + 1)
        && !received.hasMissingNumber(lastNumber + 1)
        && !probe.isPending()
        && !requests.isAwaitingStatus(book);
  }

  private boolean isAwaitingVenue(long book) {
    return logonStage == LogonStage.PENDING
        || probe.isPending()
        || requests.isAwaitingStatus(book)
        || suspensions.isSuspended(book);
  }

  /**
   * QuickFIX/J would refuse a Logon that restarts at 1 without ResetSeqNumFlag. A venue that
   * restarts at every logon would then discard what it has sent after that Logon.
   */
  private void handleArrivedLogon(int sequenceNumber) {
    logonMarker.markAnswered();
    if (sequenceNumber == 1 && !session.isLoggedOn() && !gapMonitor.isInCallback()) {
      store.setRestartPending(true);
    }
  }

  private void handleApplicationMessage(String text) {
    FixFields fields = session.parseFields(text);
    switch (MessageUtils.getStringField(text, MsgType.FIELD)) {
      case MsgType.EXECUTION_REPORT -> reports.handleReport(new VenueReport(fields));
      case MsgType.BUSINESS_MESSAGE_REJECT -> reports.handleReject(fields);
      case MsgType.TRADE_CAPTURE_REPORT ->
          books.haltAllBooks("cannot book the TradeCaptureReport=" + fields);
      default -> LOGGER.log(Level.WARNING, "ignoring message=" + fields);
    }
  }

  private boolean approveResend(Message message) throws FieldNotFound {
    return switch (message.getHeader().getString(MsgType.FIELD)) {
      case MsgType.ORDER_SINGLE ->
          orders.approveResend(
              FixMessages.parseNewOrder(session.parseFields(message.toRawString())),
              message.getHeader().getInt(MsgSeqNum.FIELD));
      case MsgType.ORDER_STATUS_REQUEST ->
          requests.approveResend(message.getOptionalString(OrdStatusReqID.FIELD).orElse(""));
      default -> true;
    };
  }

  private void handleSequenceReset(Message reset, int sequenceNumber) throws FieldNotFound {
    int newNumber = reset.getInt(NewSeqNo.FIELD);
    // QuickFIX/J discards the messages that it has queued below the new number.
    for (String text : received.getMessages(session.getExpectedNumber(), newNumber)) {
      if (text.endsWith(CheckSum.FIELD + "=%03d\u0001".formatted(MessageUtils.checksum(text)))) {
        handleApplicationMessage(text);
      } else {
        books.haltAllBooks(
            "a SequenceReset skips the garbled message=" + session.parseFields(text));
      }
    }
    if (reset.isSetField(GapFillFlag.FIELD) && reset.getBoolean(GapFillFlag.FIELD)) {
      // It normally replaces only heartbeats and logons. The orders' totals show a skipped fill.
      orders.requestAllStatuses(newNumber);
      if (received.hasMissingNumber(newNumber)) {
        orders.requireAllStatuses();
        handleGap();
      }
    } else {
      sequence.handleReset(
          sequenceNumber, newNumber, reset.getHeader().isSetField(PossDupFlag.FIELD));
    }
  }
}
