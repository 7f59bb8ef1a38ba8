package io.stategrid.fix;

import io.stategrid.risk.VenueSession.Connection;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Halts books when the venue's sequence numbers restart or skip, so that messages may be lost. */
final class SequenceHandler {
  /** The text of QuickFIX/J's Logout, which is its only notice that the venue's numbers fell. */
  private static final Pattern TOO_LOW_TEXT =
      Pattern.compile("MsgSeqNum too low, expecting [0-9]+ but received ([0-9]+)");

  /** A Logon, a ResendRequest and a heartbeat may precede the venue's receipt of number 1. */
  private static final int MAX_OPENING_MESSAGE_COUNT = 3;

  private final FixSession session;
  private final SessionBooks books;
  private final OrderTracker orders;
  private final LogonMarker logonMarker;
  private final ClosedOrderLog closedOrders;
  private final SequenceProbe probe;

  /** The numbers up to this one have been used by the venue, and may have been requested again. */
  private volatile int lastUsedNumber;

  /** Whether the venue had this sequence's first message before the current logon. */
  private boolean isSequenceContinued;

  SequenceHandler(
      FixSession session,
      SessionBooks books,
      OrderTracker orders,
      LogonMarker logonMarker,
      ClosedOrderLog closedOrders,
      SequenceProbe probe) {
    this.session = session;
    this.books = books;
    this.orders = orders;
    this.logonMarker = logonMarker;
    this.closedOrders = closedOrders;
    this.probe = probe;
  }

  void handleLogon(int sequenceNumber) {
    recordEarlierLogon();
    long sequenceStartMs = session.getSequenceStartMs();
    boolean isReset = sequenceNumber == 1 || sequenceStartMs != books.getState().sequenceStartMs();
    isSequenceContinued =
        !isReset
            && books.getState().connection() != Connection.NEW
            && session.getExpectedNumber() > MAX_OPENING_MESSAGE_COUNT + 1;
    if (isReset) {
      endSequence();
    }
    books.setConnection(Connection.LOGGED_ON, sequenceStartMs);
    if (sequenceNumber == 1) {
      session.setExpectedNumber(1);
    }
    logonMarker.clearMarker();
    lastUsedNumber = sequenceNumber;
    probe.beginProbe(sequenceNumber);
  }

  void handleLogout(int sequenceNumber) {
    if (session.isLoggedOn() && sequenceNumber == session.getExpectedNumber()) {
      books.setConnection(Connection.LOGGED_OUT, books.getState().sequenceStartMs());
    }
  }

  /** After the venue's numbers have fallen, the next logon continues from the new ones. */
  void handleOwnLogout(String text) {
    Matcher tooLow = TOO_LOW_TEXT.matcher(text);
    if (!tooLow.matches()) {
      return;
    }
    recordEarlierLogon();
    int sequenceNumber = Math.max(1, Integer.parseInt(tooLow.group(1)));
    if (sequenceNumber == 1) {
      endSequence();
    } else {
      books.haltAllBooks("the venue's sequence numbers fell: " + tooLow.group());
      probe.clearMessage();
    }
    books.setConnection(Connection.LOGGED_ON, session.getSequenceStartMs());
    logonMarker.clearMarker();
    session.setExpectedNumber(sequenceNumber);
  }

  /** A venue that has reset both sides' numbers requests the gateway's first message again. */
  void handleResendRequest(int firstNumber) {
    if (firstNumber == 1 && isSequenceContinued) {
      books.haltAllBooks("the venue has reset its sequence numbers: it requests MsgSeqNum=1 again");
      isSequenceContinued = false;
      probe.clearMessage();
    }
    probe.repeatRequest();
  }

  void handleOwnResendRequest(int lastReceivedNumber) {
    lastUsedNumber = Math.max(lastUsedNumber, lastReceivedNumber);
  }

  /**
   * Handles a SequenceReset that is no gap fill. It skips nothing if it only uses up its number.
   */
  void handleReset(int sequenceNumber, int newNumber, boolean isResent) {
    int expectedNumber = session.getExpectedNumber();
    boolean hasOwnNumber =
        sequenceNumber == expectedNumber && expectedNumber > lastUsedNumber && !isResent;
    if (newNumber != expectedNumber && !(hasOwnNumber && newNumber == expectedNumber + 1)) {
      books.haltAllBooks(
          "a SequenceReset moved MsgSeqNum=" + expectedNumber + " to NewSeqNo=" + newNumber);
      orders.requestAllStatuses(Integer.MAX_VALUE);
    }
  }

  private void recordEarlierLogon() {
    Long sequenceStartMs = logonMarker.findUnrecordedStartMs();
    if (sequenceStartMs != null) {
      if (sequenceStartMs != books.getState().sequenceStartMs()) {
        endSequence();
      }
      books.setConnection(Connection.LOGGED_ON, sequenceStartMs);
    }
  }

  /** What the venue has not delivered of the previous sequence can no longer be requested. */
  private void endSequence() {
    closedOrders.addReset();
    probe.clearMessage();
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
}
