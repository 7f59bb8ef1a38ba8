package io.stategrid.fix;

import java.io.Closeable;
import java.io.IOException;
import java.util.Collection;
import java.util.Date;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentSkipListSet;
import quickfix.MessageStore;

/**
 * A message store that tells when QuickFIX/J is about to count a message as received although the
 * application has not processed it, as it does when it rejects one. The venue never resends such a
 * message, so the listener runs before the count is stored, and runs again after a crash.
 */
final class SequenceGuard implements MessageStore, Closeable {
  interface Listener {
    /** Returns whether the unprocessed message may count as received. */
    boolean approveSkip(int sequenceNumber);

    /** Follows the storing of an outgoing message. After an exception, it is not transmitted. */
    void handleStoredMessage(int sequenceNumber, String message) throws IOException;

    /**
     * Follows a change of the expected number, unless it falls. It falls while QuickFIX/J holds its
     * send lock for a Logout, where waiting for a sending thread would deadlock.
     */
    void handleProgress();

    void handleReset();
  }

  private final MessageStore store;
  private final Listener listener;

  /** Other threads read it without QuickFIX/J's lock. */
  private volatile int expectedNumber;

  private volatile boolean isRestartPending;

  /** Guarded by the session's send lock. */
  private String lastMessage = "";

  /** Several, because a Logon or a ResendRequest is processed ahead of a gap. */
  private final NavigableSet<Integer> processedNumbers = new ConcurrentSkipListSet<>();

  SequenceGuard(MessageStore store, Listener listener) throws IOException {
    this.store = store;
    this.listener = listener;
    expectedNumber = store.getNextTargetMsgSeqNum();
  }

  int getExpectedNumber() {
    return isRestartPending ? 1 : expectedNumber;
  }

  /**
   * While it is pending, number 1 is expected. That is stored only by {@link
   * #setNextTargetMsgSeqNum}, so that a crash cannot hide the restart.
   */
  void setRestartPending(boolean isPending) {
    isRestartPending = isPending;
  }

  void markProcessed(int sequenceNumber) {
    processedNumbers.add(sequenceNumber);
  }

  @Override
  public void incrNextTargetMsgSeqNum() throws IOException {
    int sequenceNumber = store.getNextTargetMsgSeqNum();
    if (!processedNumbers.contains(sequenceNumber) && !listener.approveSkip(sequenceNumber)) {
      return;
    }
    store.incrNextTargetMsgSeqNum();
    expectedNumber = sequenceNumber + 1;
    processedNumbers.headSet(sequenceNumber, true).clear();
    listener.handleProgress();
  }

  @Override
  public void setNextTargetMsgSeqNum(int sequenceNumber) throws IOException {
    boolean isLower = sequenceNumber < store.getNextTargetMsgSeqNum();
    if (isLower) {
      processedNumbers.clear();
    }
    store.setNextTargetMsgSeqNum(sequenceNumber);
    expectedNumber = sequenceNumber;
    isRestartPending = false;
    if (!isLower) {
      listener.handleProgress();
    }
  }

  @Override
  public void reset() throws IOException {
    processedNumbers.clear();
    store.reset();
    listener.handleReset();
    expectedNumber = 1;
    isRestartPending = false;
  }

  @Override
  public boolean set(int sequenceNumber, String message) throws IOException {
    lastMessage = message;
    return store.set(sequenceNumber, message);
  }

  @Override
  public void get(int firstNumber, int lastNumber, Collection<String> messages) throws IOException {
    store.get(firstNumber, lastNumber, messages);
  }

  @Override
  public int getNextSenderMsgSeqNum() throws IOException {
    return store.getNextSenderMsgSeqNum();
  }

  @Override
  public int getNextTargetMsgSeqNum() throws IOException {
    return getExpectedNumber();
  }

  @Override
  public void setNextSenderMsgSeqNum(int sequenceNumber) throws IOException {
    store.setNextSenderMsgSeqNum(sequenceNumber);
  }

  @Override
  public void incrNextSenderMsgSeqNum() throws IOException {
    int sequenceNumber = store.getNextSenderMsgSeqNum();
    store.incrNextSenderMsgSeqNum();
    listener.handleStoredMessage(sequenceNumber, lastMessage);
  }

  @Override
  public Date getCreationTime() throws IOException {
    return store.getCreationTime();
  }

  @Override
  public void refresh() throws IOException {
    store.refresh();
    expectedNumber = store.getNextTargetMsgSeqNum();
  }

  @Override
  public void close() throws IOException {
    if (store instanceof Closeable closeable) {
      closeable.close();
    }
  }
}
