package io.stategrid.fix;

import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import quickfix.ApplicationAdapter;
import quickfix.ApplicationExtended;
import quickfix.Message;
import quickfix.SessionID;
import quickfix.field.MsgSeqNum;
import quickfix.field.MsgType;
import quickfix.field.Text;

/**
 * Dispatches the venue's messages, and suspends the books at each session event that can lose one.
 * Each session message waits for the earlier reports, so no Heartbeat or Logout confirms one that
 * is not saved.
 */
final class SessionHandler extends ApplicationAdapter implements ApplicationExtended {
  private static final System.Logger LOGGER = System.getLogger(SessionHandler.class.getName());

  /** The text of QuickFIX/J's Logout, which is its only notice that the venue's numbers fell. */
  private static final Pattern TOO_LOW_TEXT =
      Pattern.compile("MsgSeqNum too low, expecting [0-9]+ but received ([0-9]+)");

  /** Exceeds the interval of {@link #pollLeases}. */
  private static final Duration MAX_POLL_GAP = Duration.ofMillis(1500);

  private final FixSession session;
  private final SessionBooks books;
  private final ReportHandler reports;
  private final StatementRequester statements;
  private volatile boolean isLogoutScheduled;

  /** Whether the venue's Logout has followed every other message of this connection. */
  private volatile boolean hasVenueLoggedOut;

  private int polledNumber;
  private long pollTimeNs = System.nanoTime();
  private boolean isRenewalSkipped;

  SessionHandler(
      FixSession session,
      SessionBooks books,
      ReportHandler reports,
      StatementRequester statements) {
    this.session = session;
    this.books = books;
    this.reports = reports;
    this.statements = statements;
  }

  /** Renews the leases, unless the venue may have reports that the grid is not about to get. */
  void pollLeases() {
    books.writeSuspensions();
    long previousPollNs = pollTimeNs;
    pollTimeNs = System.nanoTime();
    if (session.isLoggedOn()) {
      if (pollTimeNs - previousPollNs > MAX_POLL_GAP.toNanos() && !isRenewalSkipped) {
        // After a pause, the venue's reports may still be in the socket.
        isRenewalSkipped = true;
        return;
      }
      if (isRenewalSkipped) {
        isRenewalSkipped = false;
        polledNumber = session.getLastNumber();
      }
      polledNumber = Math.min(polledNumber, session.getLastNumber()); // A reset lowers the numbers.
      if (session.hasProcessed(polledNumber)) {
        polledNumber = session.getLastNumber();
        books.renewLeases();
      }
    } else if (!session.isWithinSchedule()) {
      books.renewLeases();
    } else if (isLogoutScheduled) {
      isLogoutScheduled = false;
      books.suspendAllBooks("the session is not logged on at its StartTime");
    }
  }

  @Override
  public void onCreate(SessionID sessionId) {
    session.bindSession(sessionId);
  }

  @Override
  public void onLogout(SessionID sessionId) {
    isLogoutScheduled = !session.isWithinSchedule() && hasVenueLoggedOut;
    if (!isLogoutScheduled) {
      session.runDisconnection(() -> books.suspendAllBooks("the session is disconnected"));
    }
  }

  /** After {@link #onLogout}, QuickFIX/J clears the logon state, also that of a new connection. */
  @Override
  public boolean canLogon(SessionID sessionId) {
    return !session.isDisconnecting();
  }

  @Override
  public void onBeforeSessionReset(SessionID sessionId) {}

  @Override
  public void fromApp(Message message, SessionID sessionId) {
    session.runCallback(() -> handleMessage(message));
  }

  @Override
  public void fromAdmin(Message message, SessionID sessionId) {
    fromApp(message, sessionId);
  }

  @Override
  public void toApp(Message message, SessionID sessionId) {
    toAdmin(message, sessionId);
  }

  @Override
  public void toAdmin(Message message, SessionID sessionId) {
    switch (getType(message)) {
      case MsgType.RESEND_REQUEST, MsgType.REJECT, MsgType.BUSINESS_MESSAGE_REJECT ->
          session.runCallback(() ->
              books.suspendAllBooks(
                  "a message is missing or invalid, so QuickFIX/J sends "
                      + message.toString().replace('\u0001', '|')));
      case MsgType.LOGOUT -> {
        Matcher tooLow = TOO_LOW_TEXT.matcher(message.getOptionalString(Text.FIELD).orElse(""));
        if (tooLow.matches()) {
          // The next logon continues from the venue's new numbers.
          session.setExpectedNumber(Math.max(1, Integer.parseInt(tooLow.group(1))));
        }
      }
      default -> {}
    }
  }

  private void handleMessage(Message message) {
    FixFields fields = session.parseFields(message);
    String type = getType(message);
    if (statements.consumeReply(type, fields)) {
      return;
    }
    if (type.equals(MsgType.EXECUTION_REPORT)) {
      reports.handleReport(fields, session.getExpectedNumber());
      return;
    }
    if (type.equals(MsgType.ORDER_CANCEL_REJECT)) {
      reports.handleCancelReject(fields);
      return;
    }
    reports.awaitReports();
    switch (type) {
      case MsgType.REJECT, MsgType.BUSINESS_MESSAGE_REJECT -> reports.handleReject(fields);
      case MsgType.LOGOUT ->
          hasVenueLoggedOut = fields.getInt(MsgSeqNum.FIELD) == session.getExpectedNumber();
      case MsgType.LOGON -> {
        hasVenueLoggedOut = false;
        isLogoutScheduled = false;
        books.suspendAllBooks("the session logs on");
        books.clearDelays();
      }
      // After a ResendRequest, the gap fill discards the orders that the venue has missed.
      case MsgType.RESEND_REQUEST, MsgType.SEQUENCE_RESET, MsgType.TRADE_CAPTURE_REPORT ->
          books.suspendAllBooks("the venue sent message=" + fields);
      case MsgType.HEARTBEAT, MsgType.TEST_REQUEST -> {}
      default -> LOGGER.log(Level.WARNING, "ignoring message=" + fields);
    }
  }

  private static String getType(Message message) {
    return message.getHeader().getOptionalString(MsgType.FIELD).orElse("");
  }
}
