package io.stategrid.fix;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quickfix.field.Account;
import quickfix.field.ClOrdID;
import quickfix.field.ExecID;
import quickfix.field.ExecType;
import quickfix.field.LastQty;
import quickfix.field.LastRptRequested;
import quickfix.field.LeavesQty;
import quickfix.field.MassStatusReqID;
import quickfix.field.MsgType;
import quickfix.field.OrderID;
import quickfix.field.SecurityID;
import quickfix.field.SendingTime;
import quickfix.field.Side;
import quickfix.field.TotNumReports;
import quickfix.field.TotNumTradeReports;
import quickfix.field.TradeDate;
import quickfix.field.TradeRequestID;
import quickfix.field.TradeRequestResult;
import quickfix.field.TradeRequestStatus;

/** Collects the venue's reply to one of a statement's two requests, and checks its count. */
final class StatementReply {
  /** The tags of a reply. */
  enum Kind {
    ORDERS(MassStatusReqID.FIELD, TotNumReports.FIELD),
    EXECUTIONS(TradeRequestID.FIELD, TotNumTradeReports.FIELD);

    private final int requestIdTag;
    private final int countTag;

    Kind(int requestIdTag, int countTag) {
      this.requestIdTag = requestIdTag;
      this.countTag = countTag;
    }
  }

  /** Entries that agree in these tags are copies, so one cannot stand in for a missing entry. */
  private static final List<Integer> IDENTITY_TAGS =
      List.of(
          OrderID.FIELD,
          ClOrdID.FIELD,
          Account.FIELD,
          SecurityID.FIELD,
          Side.FIELD,
          ExecType.FIELD,
          TradeDate.FIELD,
          LastQty.FIELD,
          LeavesQty.FIELD);

  private final Kind kind;
  private final String requestId;
  private final SessionNames names;
  private final Map<String, VenueReport> entries = new LinkedHashMap<>();
  private long expectedCount = -1;
  private boolean hasLastEntry;
  private long sendingTimeMs;
  private long progressTimeNs = System.nanoTime();
  private @Nullable String error;

  /** The newest MsgSeqNum at the timeout, or 0. The reply may be queued behind other reports. */
  private int timeoutNumber;

  StatementReply(Kind kind, String requestId, SessionNames names) {
    this.names = names;
    this.kind = kind;
    this.requestId = requestId;
  }

  /** Ignores a message that answers another request. */
  synchronized void addMessage(FixFields message) {
    if (!message.hasValue(kind.requestIdTag, requestId)) {
      return;
    }
    progressTimeNs = System.nanoTime();
    timeoutNumber = 0;
    try {
      readMessage(message);
    } catch (IllegalArgumentException | ArithmeticException exception) {
      setError(exception.getMessage() + " in message=" + message);
    }
  }

  synchronized void setError(String cause) {
    if (error == null) {
      error = cause;
    }
  }

  /** Returns why the reply cannot be used, or null. */
  synchronized @Nullable String findError(Duration timeout, FixSession session) {
    if (!isComplete()
        && System.nanoTime() - progressTimeNs > timeout.toNanos()
        && timeoutNumber == 0) {
      timeoutNumber = session.getLastNumber();
    }
    if (timeoutNumber != 0 && session.hasProcessed(timeoutNumber)) {
      setError(
          "the reply has entryCount=%d after StatementTimeout=%d s without progress"
              .formatted(entries.size(), timeout.toSeconds()));
    }
    return error;
  }

  synchronized boolean isComplete() {
    return error == null && hasLastEntry;
  }

  synchronized List<VenueReport> getEntries() {
    return List.copyOf(entries.values());
  }

  /** Returns the venue's time of the first message. */
  synchronized long getSendingTimeMs() {
    return sendingTimeMs;
  }

  private void readMessage(FixFields message) {
    VenueReport entry = new VenueReport(message, names);
    if (sendingTimeMs == 0) {
      sendingTimeMs = entry.getTimeMs(SendingTime.FIELD);
    }
    boolean isAcknowledgement =
        message.hasValue(MsgType.FIELD, MsgType.TRADE_CAPTURE_REPORT_REQUEST_ACK);
    if (isAcknowledgement
        && (!message.hasValue(TradeRequestResult.FIELD, "0")
            || message.hasValue(TradeRequestStatus.FIELD, "2"))) {
      throw new IllegalArgumentException("the venue rejected the request");
    }
    if (message.hasTag(kind.countTag)) {
      long count = message.getDecimal(kind.countTag).longValueExact();
      if (expectedCount >= 0 && count != expectedCount) {
        throw new IllegalArgumentException("count=" + count + " follows count=" + expectedCount);
      }
      expectedCount = count;
    }
    // FIX has no acknowledgement of a mass status request, so an empty reply is one report.
    if (!isAcknowledgement && (kind == Kind.EXECUTIONS || expectedCount != 0)) {
      StringBuilder key = new StringBuilder();
      IDENTITY_TAGS.forEach(tag -> key.append(message.findValue(tag)).append('\u0001'));
      key.append(kind == Kind.EXECUTIONS ? message.findValue(ExecID.FIELD) : "");
      entries.putIfAbsent(key.toString(), entry);
    }
    hasLastEntry |= message.isFlagSet(LastRptRequested.FIELD) || expectedCount == 0;
    if (hasLastEntry && entries.size() != expectedCount) {
      throw new IllegalArgumentException(
          "entryCount=" + entries.size() + " differs from count=" + expectedCount);
    }
  }
}
