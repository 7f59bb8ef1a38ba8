package io.stategrid.fix;

import quickfix.field.BeginSeqNo;
import quickfix.field.EndSeqNo;
import quickfix.fix44.ResendRequest;

/**
 * Ends a sequence gap that makes no progress. QuickFIX/J requests a gap once, and then queues every
 * later message for as long as the connection lasts. Time is counted in polls, so that a pause of
 * this process is not held against the venue.
 */
final class GapMonitor {
  private static final int RESEND_POLL_COUNT = 3;
  private static final int SKIP_POLL_COUNT = 8;

  private final FixSession session;
  private final SessionBooks books;
  private int previousExpectedNumber;
  private int stalledPollCount;

  GapMonitor(FixSession session, SessionBooks books) {
    this.session = session;
    this.books = books;
  }

  /** Runs once a second. */
  void pollGap() {
    int expectedNumber = session.getExpectedNumber();
    int lastNumber = session.getLastNumber();
    if (expectedNumber != previousExpectedNumber || lastNumber < expectedNumber) {
      previousExpectedNumber = expectedNumber;
      stalledPollCount = 0;
      return;
    }
    if (!session.isLoggedOn() || session.isInCallback()) {
      return;
    }
    String cause = "the venue delivers no readable message with MsgSeqNum=" + expectedNumber;
    if (++stalledPollCount == RESEND_POLL_COUNT) {
      session.sendMessage(new ResendRequest(new BeginSeqNo(expectedNumber), new EndSeqNo(0)));
    } else if (stalledPollCount >= SKIP_POLL_COUNT) {
      // The statement after the next logon replaces the skipped messages.
      books.suspendAllBooks(cause);
      session.setExpectedNumber(lastNumber + 1);
      session.closeConnection(cause);
    }
  }
}
