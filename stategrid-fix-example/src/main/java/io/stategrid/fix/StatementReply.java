package io.stategrid.fix;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quickfix.field.Account;
import quickfix.field.ClOrdID;
import quickfix.field.ExecID;
import quickfix.field.ExecType;
import quickfix.field.LastPx;
import quickfix.field.LastQty;
import quickfix.field.LastRptRequested;
import quickfix.field.LeavesQty;
import quickfix.field.MassStatusReqID;
import quickfix.field.MsgType;
import quickfix.field.OrderID;
import quickfix.field.PossDupFlag;
import quickfix.field.PossResend;
import quickfix.field.SecurityID;
import quickfix.field.SendingTime;
import quickfix.field.Side;
import quickfix.field.TotNumReports;
import quickfix.field.TotNumTradeReports;
import quickfix.field.TradeDate;
import quickfix.field.TradeReportRefID;
import quickfix.field.TradeReportTransType;
import quickfix.field.TradeReportType;
import quickfix.field.TradeRequestID;
import quickfix.field.TradeRequestResult;
import quickfix.field.TradeRequestStatus;
import quickfix.field.TransactTime;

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

  /** An amendment may repeat each identity tag of its trade. */
  private static final List<Integer> EXECUTION_TAGS =
      List.of(
          ExecID.FIELD,
          LastPx.FIELD,
          TransactTime.FIELD,
          TradeReportTransType.FIELD,
          TradeReportType.FIELD,
          TradeReportRefID.FIELD);

  private final Kind kind;
  private final String requestId;
  private final SessionNames names;
  private final Map<String, VenueReport> entries = new LinkedHashMap<>();
  private long expectedCount = -1;
  private boolean hasLastEntry;
  private boolean isClosed;

  /** Whether an acknowledgement has announced no entry, without ruling out that some follow. */
  private boolean mayBeEmpty;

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

  /**
   * Ignores a message that answers another request. Returns whether it is an entry that has arrived
   * after {@link #closeIfComplete}, and so is missing from the statement.
   */
  synchronized boolean addMessage(FixFields message) {
    if (!message.hasValue(kind.requestIdTag, requestId)) {
      return false;
    }
    if (isClosed) {
      boolean isCopy =
          message.hasValue(PossDupFlag.FIELD, "Y") || message.hasValue(PossResend.FIELD, "Y");
      return !isAcknowledgement(message) && !(isCopy && hasLastEntry);
    }
    progressTimeNs = System.nanoTime();
    timeoutNumber = 0;
    try {
      readMessage(message);
    } catch (IllegalArgumentException | ArithmeticException exception) {
      setError(exception.getMessage() + " in message=" + message);
    }
    return false;
  }

  synchronized void setError(String cause) {
    if (error == null) {
      error = cause;
    }
  }

  /** Returns why the reply cannot be used, or null. */
  synchronized @Nullable String findError(Duration timeout, FixSession session) {
    if (!hasLastEntry
        && !isProvisionallyEmpty()
        && System.nanoTime() - progressTimeNs > timeout.toNanos()
        && timeoutNumber == 0) {
      timeoutNumber = session.getLastNumber();
    }
    if (!isProvisionallyEmpty() && timeoutNumber != 0 && session.hasProcessed(timeoutNumber)) {
      setError(
          "the reply has entryCount=%d after StatementTimeout=%d s without progress"
              .formatted(entries.size(), timeout.toSeconds()));
    }
    return error;
  }

  /**
   * Returns the entries once the reply is complete, and otherwise null.
   *
   * @param emptyReplyDelay how long no entry must follow an acknowledgement that may precede some
   */
  synchronized @Nullable List<VenueReport> closeIfComplete(
      Duration emptyReplyDelay, FixSession session) {
    if (isProvisionallyEmpty()
        && timeoutNumber == 0
        && System.nanoTime() - progressTimeNs > emptyReplyDelay.toNanos()) {
      timeoutNumber = session.getLastNumber();
    }
    boolean isEmpty =
        isProvisionallyEmpty() && timeoutNumber != 0 && session.hasProcessed(timeoutNumber);
    if (error != null || !(hasLastEntry || isEmpty)) {
      return null;
    }
    isClosed = true;
    List<VenueReport> result = List.copyOf(entries.values());
    entries.clear();
    return result;
  }

  synchronized boolean isClosed() {
    return isClosed;
  }

  /** Returns whether the reply has no entry and no message that ends it for certain. */
  synchronized boolean isProvisionallyEmpty() {
    return mayBeEmpty && !hasLastEntry;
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
    boolean isAcknowledgement = isAcknowledgement(message);
    long count = message.hasTag(kind.countTag) ? message.getInt(kind.countTag) : -1;
    if (isAcknowledgement) {
      int status =
          message.hasTag(TradeRequestStatus.FIELD)
              ? message.getInt(TradeRequestStatus.FIELD)
              : TradeRequestStatus.ACCEPTED;
      if (message.getInt(TradeRequestResult.FIELD) != TradeRequestResult.SUCCESSFUL
          || status == TradeRequestStatus.REJECTED) {
        throw new IllegalArgumentException("the venue rejected the request");
      }
      // An accepted request may not have been run yet, and a completed one may precede its entries.
      if (status == TradeRequestStatus.COMPLETED ? count < 0 : count == 0) {
        mayBeEmpty = entries.isEmpty() && expectedCount <= 0;
        return;
      }
    }
    mayBeEmpty = false;
    if (count >= 0) {
      if (expectedCount >= 0 && count != expectedCount) {
        throw new IllegalArgumentException("count=" + count + " follows count=" + expectedCount);
      }
      expectedCount = count;
    }
    // FIX has no acknowledgement of a mass status request, so an empty reply is one report.
    if (!isAcknowledgement && (kind == Kind.EXECUTIONS || expectedCount != 0)) {
      StringBuilder key = new StringBuilder();
      Stream.concat(
              IDENTITY_TAGS.stream(),
              kind == Kind.EXECUTIONS ? EXECUTION_TAGS.stream() : Stream.empty())
          .forEach(tag -> key.append(message.findValue(tag)).append('\u0001'));
      entries.putIfAbsent(key.toString(), entry);
    }
    hasLastEntry |= message.isFlagSet(LastRptRequested.FIELD) || expectedCount == 0;
    if (hasLastEntry && entries.size() != expectedCount) {
      throw new IllegalArgumentException(
          "entryCount=" + entries.size() + " differs from count=" + expectedCount);
    }
  }

  private static boolean isAcknowledgement(FixFields message) {
    return message.hasValue(MsgType.FIELD, MsgType.TRADE_CAPTURE_REPORT_REQUEST_ACK);
  }
}
