package io.stategrid.fix;

import io.stategrid.fix.StatementReply.Kind;
import io.stategrid.risk.SourceState;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import quickfix.Message;
import quickfix.field.MassStatusReqID;
import quickfix.field.MsgType;
import quickfix.field.RefMsgType;
import quickfix.field.TradeRequestID;
import quickfix.field.TransactTime;

/**
 * Fetches the venue's statement for the suspended books: first its working orders, and then its
 * executions, which therefore include each one that those orders' totals count.
 */
final class StatementRequester {
  private static final System.Logger LOGGER = System.getLogger(StatementRequester.class.getName());

  /** How far a later execution's TransactTime may precede the venue's SendingTime. */
  private static final Duration CLOCK_TOLERANCE = Duration.ofSeconds(60);

  /**
   * How long no entry must follow an acknowledgement that neither announces nor rules out any, if
   * the session knows no trade that the reply must list.
   */
  private static final Duration EMPTY_REPLY_DELAY = Duration.ofSeconds(1);

  private static final int MAX_RECENT_REPLY_COUNT = 16;

  private final RiskClient risk;
  private final FixSession session;
  private final SessionBooks books;
  private final StatementApplier applier;
  private final Duration timeout;

  /** The generation of each book of the running statement. */
  private Map<Long, Long> generations = new HashMap<>();

  private long sessionGeneration;
  private Map<Long, SourceState> begunStates = Map.of();
  private @Nullable List<VenueReport> listedOrders;
  private long cursorMs;

  /** The wall time before the mass status request was sent. */
  private long requestTimeMs;

  /** The time from which the running statement requests the executions. */
  private long fromMs;

  /** Whether a known trade follows {@link #fromMs}, so that an empty reply is incomplete. */
  private boolean isEntryExpected;

  /** Whether the running request starts before {@link #fromMs}, to list amended trades. */
  private boolean isRequestWidened;

  // The session's thread also uses the following fields.

  /** Null unless a statement is running. */
  private volatile @Nullable StatementReply pendingReply;

  /** The pending reply, and the newest complete ones. */
  private final Queue<StatementReply> recentReplies = new ConcurrentLinkedQueue<>();

  /** The earliest TransactTime of the late entries for which books are still suspended. */
  private final AtomicLong lateEntryTimeMs = new AtomicLong(Long.MAX_VALUE);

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
    if (isReply && recentReplies.stream().anyMatch(recent -> recent.addMessage(message))) {
      handleLateEntry(message);
    }
    return isReply;
  }

  /** No statement begins before this message counts as processed. */
  private void handleLateEntry(FixFields message) {
    books.suspendAllBooks("an entry has followed the end of its reply: " + message);
    if (message.hasTag(TradeRequestID.FIELD)) {
      try {
        long timeMs = new VenueReport(message, risk.getNames()).getTimeMs(TransactTime.FIELD);
        lateEntryTimeMs.accumulateAndGet(timeMs, Math::min);
      } catch (IllegalArgumentException _) {
        lateEntryTimeMs.set(0);
      }
    }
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
    long lateTimeMs = lateEntryTimeMs.get();
    if (lateTimeMs != Long.MAX_VALUE && !books.hasSuspendedBooks()) {
      lateEntryTimeMs.compareAndSet(lateTimeMs, Long.MAX_VALUE);
    }
    sessionGeneration = books.getSessionGeneration();
    generations = books.findDueBooks();
    removeResumedBooks(generations);
    if (!generations.isEmpty()) {
      StatementApplier.forEachBook(generations.keySet(), risk.getAllowances()::prepareStatement);
      applier.setStatementRunning(true);
      begunStates = risk.getReconciler().beginStatements(generations.keySet());
      requestTimeMs = System.currentTimeMillis();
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
            books.resumeBook(book, Objects.requireNonNull(candidates.remove(book)));
            risk.getAllowances().releaseRevokedAllowances(book);
          }
        });
  }

  private void continueStatement(StatementReply reply) {
    String error = reply.findError(timeout, session);
    if (error != null) {
      failStatement(error);
      return;
    }
    if (sessionGeneration != books.getSessionGeneration()) {
      // The request or its reply may be lost.
      endStatement();
      return;
    }
    List<VenueReport> entries =
        reply.closeIfComplete(isEntryExpected ? timeout : EMPTY_REPLY_DELAY, session);
    if (entries == null) {
      return;
    }
    if (listedOrders == null) {
      listedOrders = entries;
      cursorMs = reply.getSendingTimeMs() - CLOCK_TOLERANCE.toMillis();
      risk.getReconciler()
          .recordVenueTime(generations.keySet(), requestTimeMs, reply.getSendingTimeMs());
      requestExecutions();
      return;
    }
    TradeCaptureEntries executions = new TradeCaptureEntries(entries);
    OptionalLong unresolvedTimeMs = executions.findUnresolvedTimeMs();
    if (unresolvedTimeMs.isPresent() && !isRequestWidened) {
      isRequestWidened = true;
      long tradeTimeMs =
          unresolvedTimeMs.getAsLong() - FixMessages.MAX_AMENDED_TRADE_AGE.toMillis();
      if (tradeTimeMs < fromMs) {
        sendRequest(FixMessages.createTradeRequest(expectReply(Kind.EXECUTIONS), tradeTimeMs));
        return;
      }
    }
    applier.applyStatement(
        generations,
        begunStates,
        findStartTimesMs(),
        // If entries follow after all, even a restarted gateway must request them again.
        reply.isProvisionallyEmpty() ? Math.min(cursorMs, fromMs) : cursorMs,
        listedOrders,
        executions.getEntries());
    endStatement();
  }

  /** The request includes the newest booked trade, so its reply has an entry that ends it. */
  private void requestExecutions() {
    long tradeTimeMs = books.getLastTradeTimeMs();
    for (SourceState state : begunStates.values()) {
      tradeTimeMs = Math.max(tradeTimeMs, state.lastTradeTimeMs());
    }
    fromMs = Collections.min(findStartTimesMs().values());
    if (tradeTimeMs != 0) {
      // The venue's statement may have whole seconds.
      fromMs = Math.min(fromMs, tradeTimeMs / 1000 * 1000);
    }
    isEntryExpected = tradeTimeMs != 0 || lateEntryTimeMs.get() != Long.MAX_VALUE;
    sendRequest(FixMessages.createTradeRequest(expectReply(Kind.EXECUTIONS), fromMs));
  }

  /** Returns, for each book, the TransactTime from which it needs the executions. */
  private Map<Long, Long> findStartTimesMs() {
    Map<Long, Long> timesMs = new HashMap<>();
    begunStates.forEach(
        (book, state) -> timesMs.put(book, Math.min(state.fromMs(), lateEntryTimeMs.get())));
    return timesMs;
  }

  /** Returns the id of the request, which no earlier process has used either. */
  private String expectReply(Kind kind) {
    String requestId = Long.toUnsignedString(UUID.randomUUID().getLeastSignificantBits(), 36);
    StatementReply reply = new StatementReply(kind, requestId, risk.getNames());
    recentReplies.add(reply);
    if (recentReplies.size() > MAX_RECENT_REPLY_COUNT) {
      recentReplies.remove();
    }
    pendingReply = reply;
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
    recentReplies.removeIf(reply -> !reply.isClosed());
    pendingReply = null;
    isRequestWidened = false;
    listedOrders = null;
    applier.setStatementRunning(false);
  }
}
