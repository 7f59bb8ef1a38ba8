package io.stategrid.fix;

import io.stategrid.fix.StatementReply.Kind;
import io.stategrid.risk.SourceState;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import quickfix.Message;
import quickfix.field.MassStatusReqID;
import quickfix.field.MsgType;
import quickfix.field.RefMsgType;
import quickfix.field.TradeRequestID;

/**
 * Fetches the venue's statement for the suspended books: first its working orders, and then its
 * executions, which therefore include each one that those orders' totals count.
 */
final class StatementRequester {
  private static final System.Logger LOGGER = System.getLogger(StatementRequester.class.getName());

  /** How far a later execution's TransactTime may precede the venue's SendingTime. */
  private static final Duration CLOCK_TOLERANCE = Duration.ofSeconds(60);

  private final RiskClient risk;
  private final FixSession session;
  private final SessionBooks books;
  private final StatementApplier applier;
  private final Duration timeout;

  /** The generation of each book of the running statement. */
  private Map<Long, Long> generations = new HashMap<>();

  private long sessionGeneration;
  private Map<Long, SourceState> begunStates = Map.of();
  private @Nullable StatementReply listedOrders;

  /** The only field that the session's thread reads. It is null unless a statement is running. */
  private volatile @Nullable StatementReply pendingReply;

  StatementRequester(
      RiskClient risk,
      FixSession session,
      SessionBooks books,
      StatementApplier applier,
      Duration timeout) {
    this.risk = risk;
    this.session = session;
    this.books = books;
    this.applier = applier;
    this.timeout = timeout;
  }

  /** Returns whether the message answers a statement request, even an abandoned one. */
  boolean consumeReply(String type, FixFields message) {
    StatementReply reply = pendingReply;
    if (type.equals(MsgType.REJECT) || type.equals(MsgType.BUSINESS_MESSAGE_REJECT)) {
      boolean isRequestRejected =
          message.hasValue(RefMsgType.FIELD, MsgType.ORDER_MASS_STATUS_REQUEST)
              || message.hasValue(RefMsgType.FIELD, MsgType.TRADE_CAPTURE_REPORT_REQUEST);
      if (reply != null && (isRequestRejected || !message.hasTag(RefMsgType.FIELD))) {
        reply.setError("the venue rejected the request: " + message);
      }
      return isRequestRejected;
    }
    boolean isReply = message.hasTag(MassStatusReqID.FIELD) || message.hasTag(TradeRequestID.FIELD);
    if (isReply && reply != null) {
      reply.addMessage(message);
    }
    return isReply;
  }

  /** Takes the procedure's next step, if one is due. Must not run concurrently with itself. */
  void pollStatement() {
    removeResumedBooks(books.takeResumedBooks());
    try {
      StatementReply reply = pendingReply;
      if (reply != null) {
        continueStatement(reply);
      } else if (session.isLoggedOn()) {
        beginStatement();
      }
    } catch (RuntimeException exception) {
      failStatement(exception.toString());
    }
  }

  private void beginStatement() {
    sessionGeneration = books.getSessionGeneration();
    generations = books.findDueBooks();
    removeResumedBooks(generations);
    if (!generations.isEmpty()) {
      StatementApplier.forEachBook(generations.keySet(), risk.getAllowances()::prepareStatement);
      applier.setStatementRunning(true);
      begunStates = risk.getReconciler().beginStatements(generations.keySet());
      sendRequest(FixMessages.createMassStatusRequest(expectReply(Kind.ORDERS)));
    }
  }

  /** Resumes and removes each book to which an operator has applied a statement file. */
  private void removeResumedBooks(Map<Long, Long> candidates) {
    risk.getReconciler()
        .getStates(Set.copyOf(candidates.keySet()))
        .forEach((book, state) -> {
          if (!state.needsStatement()) {
            applier.loadOrders(Set.of(book));
            books.resumeBook(book, Objects.requireNonNull(candidates.remove(book)), false);
          }
        });
  }

  private void continueStatement(StatementReply reply) {
    String error = reply.findError(timeout, session);
    StatementReply orders = listedOrders;
    if (error != null) {
      failStatement(error);
    } else if (sessionGeneration != books.getSessionGeneration()) {
      // The request or its reply may be lost.
      endStatement();
    } else if (reply.isComplete() && orders == null) {
      listedOrders = reply;
      long fromMs =
          begunStates.values().stream().mapToLong(SourceState::fromMs).min().orElseThrow();
      sendRequest(FixMessages.createTradeRequest(expectReply(Kind.EXECUTIONS), fromMs));
    } else if (reply.isComplete() && orders != null) {
      long cursorMs = orders.getSendingTimeMs() - CLOCK_TOLERANCE.toMillis();
      applier.applyStatement(
          generations, begunStates, cursorMs, orders.getEntries(), reply.getEntries());
      endStatement();
    }
  }

  /** Returns the id of the request, which no earlier process has used either. */
  private String expectReply(Kind kind) {
    String requestId = Long.toUnsignedString(UUID.randomUUID().getLeastSignificantBits(), 36);
    pendingReply = new StatementReply(kind, requestId, risk.getNames());
    return requestId;
  }

  private void sendRequest(Message request) {
    synchronized (session.requestLock) {
      if (!session.sendMessage(request)) {
        failStatement("cannot send the request");
      }
    }
  }

  private void failStatement(String cause) {
    LOGGER.log(
        Level.WARNING,
        "books=%s stay suspended until a later statement or `stategrid reconcile`: %s"
            .formatted(generations.keySet(), cause));
    generations.keySet().forEach(books::delayStatement);
    endStatement();
  }

  private void endStatement() {
    pendingReply = null;
    listedOrders = null;
    applier.setStatementRunning(false);
  }
}
