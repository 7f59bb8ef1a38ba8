package io.stategrid.fix;

import java.lang.System.Logger.Level;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Ends a sequence gap that makes no progress. QuickFIX/J requests a gap once, and then queues every
 * later message for as long as the connection lasts. Time is counted in polls, so that a pause of
 * this process is not held against the venue.
 */
final class GapMonitor {
  private static final int RESEND_POLL_COUNT = 5;
  private static final int HALT_POLL_COUNT = 3 * RESEND_POLL_COUNT;

  private static final System.Logger LOGGER = System.getLogger(GapMonitor.class.getName());

  private final FixSession session;
  private final ReceivedNumbers received;
  private final SessionBooks books;
  private final OrderTracker orders;
  private final AtomicInteger callbackCount = new AtomicInteger();
  private int previousExpectedNumber;
  private int previousLogonCount;
  private int stalledPollCount;

  GapMonitor(
      FixSession session, ReceivedNumbers received, SessionBooks books, OrderTracker orders) {
    this.session = session;
    this.received = received;
    this.books = books;
    this.orders = orders;
  }

  /** Until {@link #endCallback}, the session may be waiting for the grid instead of the venue. */
  void beginCallback() {
    callbackCount.incrementAndGet();
  }

  void endCallback() {
    callbackCount.decrementAndGet();
  }

  boolean isInCallback() {
    return callbackCount.get() > 0;
  }

  void pollGap() {
    int expectedNumber = session.getExpectedNumber();
    int logonCount = received.getLogonCount();
    boolean wasConnected = session.isLoggedOn() || logonCount != previousLogonCount;
    previousLogonCount = logonCount;
    if (expectedNumber != previousExpectedNumber || received.getLastNumber() < expectedNumber) {
      previousExpectedNumber = expectedNumber;
      stalledPollCount = 0;
      return;
    }
    if (!wasConnected || isInCallback() || ++stalledPollCount % RESEND_POLL_COUNT != 0) {
      return;
    }
    int resentNumber = received.takeFirstResentNumber();
    if (stalledPollCount % HALT_POLL_COUNT != 0) {
      LOGGER.log(Level.WARNING, "requesting MsgSeqNum=" + expectedNumber + " again");
      session.requestResend();
      return;
    }
    books.haltAllBooks("the venue delivers no readable message with MsgSeqNum=" + expectedNumber);
    if (session.getExpectedNumber() != expectedNumber) {
      return;
    }
    if (resentNumber <= expectedNumber) {
      session.closeConnection("the gap at MsgSeqNum=" + expectedNumber + " makes no progress");
      return;
    }
    // The venue has resent later messages, so waiting only keeps their fills from being booked.
    session.setExpectedNumber(resentNumber);
    session.requestResend();
    orders.requestAllStatuses(Integer.MAX_VALUE);
  }
}
