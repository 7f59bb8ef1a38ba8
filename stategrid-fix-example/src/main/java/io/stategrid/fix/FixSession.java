package io.stategrid.fix;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import org.apache.mina.core.filterchain.IoFilterAdapter;
import org.apache.mina.core.filterchain.IoFilterChain;
import org.apache.mina.core.session.IoSession;
import org.jspecify.annotations.Nullable;
import quickfix.Message;
import quickfix.MessageStore;
import quickfix.MessageUtils;
import quickfix.Session;
import quickfix.SessionID;
import quickfix.field.MsgSeqNum;
import quickfix.field.PossDupFlag;

/**
 * What the gateway needs of a QuickFIX/J session, which is created after its application. As a
 * filter, it sees each message before QuickFIX/J queues, rejects or drops it.
 */
final class FixSession extends IoFilterAdapter implements LagMonitor.MessageProgress {
  /** Keeps a mass status request from overtaking an order that has passed its last check. */
  final Object requestLock = new Object();

  private final SocketBacklog backlog = new SocketBacklog();
  private final InboundThrottle throttle = new InboundThrottle();
  private final AtomicInteger callbackCount = new AtomicInteger();
  private final AtomicInteger disconnectionCount = new AtomicInteger();
  private volatile @Nullable Session session;
  private volatile @Nullable IoSession logonConnection;
  private volatile int lastNumber;
  private volatile long arrivalTimeNs = System.nanoTime();
  private volatile long callbackStartNs;
  private volatile @Nullable SavedNumberStore store;

  MessageStore wrapStore(MessageStore file, IntSupplier firstUnsavedNumber) {
    SavedNumberStore newStore = new SavedNumberStore(file, firstUnsavedNumber);
    store = newStore;
    return newStore;
  }

  void writeSavedNumber() {
    try {
      Objects.requireNonNull(store).writeSavedNumber();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  void addToChain(IoFilterChain chain) {
    backlog.addToChain(chain);
    throttle.addToChain(chain);
    chain.addLast("arrivals", this);
  }

  @Override
  public boolean pollBacklog() {
    return backlog.pollBacklog();
  }

  void bindQueue(IntSupplier queueSize) {
    throttle.bindQueue(queueSize);
  }

  void pollThrottle() {
    throttle.pollQueue();
  }

  void bindSession(SessionID sessionId) {
    session = Session.lookupSession(sessionId);
  }

  @Override
  public void messageReceived(NextFilter next, IoSession connection, Object message) {
    arrivalTimeNs = System.nanoTime();
    if (message instanceof String text) {
      backlog.recordMessage(text);
      if (MessageUtils.isLogon(text)) {
        logonConnection = connection;
      }
      recordArrival(text);
    }
    next.messageReceived(connection, message);
  }

  /** Returns whether the message was transmitted. It is never resent. */
  boolean sendMessage(Message message) {
    return getSession().send(message);
  }

  void sendHeartbeat() {
    getSession().generateHeartbeat();
  }

  /**
   * Returns the {@link System#nanoTime} of the venue's newest message, processed or not. While the
   * socket is not read, that may be the present.
   */
  long getArrivalTimeNs() {
    return throttle.isSuspended() ? System.nanoTime() : arrivalTimeNs;
  }

  /** QuickFIX/J connects again by itself. */
  void closeConnection(String reason) {
    runDisconnection(() -> {
      try {
        getSession().disconnect(reason, true);
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    });
  }

  /** {@link #isDisconnecting} is true during {@code step}, which may wait for the grid. */
  void runDisconnection(Runnable step) {
    disconnectionCount.incrementAndGet();
    try {
      step.run();
    } finally {
      disconnectionCount.decrementAndGet();
    }
  }

  boolean isDisconnecting() {
    return disconnectionCount.get() > 0;
  }

  @Override
  public boolean isLoggedOn() {
    return getSession().isLoggedOn() && !getSession().isLogoutSent();
  }

  /**
   * Returns whether a request would be sent on the connection that has logged on. QuickFIX/J counts
   * as logged on until it has processed all of a closed connection's messages, but reconnects.
   */
  boolean canSendRequest() {
    IoSession connection = logonConnection;
    return isLoggedOn() && connection != null && connection.isConnected();
  }

  boolean isWithinSchedule() {
    return getSession().isSessionTime();
  }

  FixFields parseFields(Message message) {
    return new FixFields(message.toRawString(), getSession().getDataDictionary());
  }

  /** Returns the MsgSeqNum of the venue's newest message, processed or not; or 0. */
  @Override
  public int getLastNumber() {
    return lastNumber;
  }

  /**
   * Returns whether the messages up to an earlier {@link #getLastNumber} are processed and saved.
   */
  boolean hasProcessed(int sequenceNumber) {
    return isPast(Objects.requireNonNull(store).getSavedNumber(), sequenceNumber);
  }

  /** Works as {@link #hasProcessed}, but their reports may still be in the pipeline. */
  @Override
  public boolean hasDispatched(int sequenceNumber) {
    return isPast(getExpectedNumber(), sequenceNumber);
  }

  private boolean isPast(int nextNumber, int sequenceNumber) {
    // A reset lowers the last number.
    return nextNumber > Math.min(sequenceNumber, lastNumber);
  }

  int getExpectedNumber() {
    return getSession().getExpectedTargetNum();
  }

  void setExpectedNumber(int sequenceNumber) {
    try {
      getSession().setNextTargetMsgSeqNum(sequenceNumber);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** During {@code callback}, the session may be waiting for the grid instead of the venue. */
  void runCallback(Runnable callback) {
    if (callbackCount.get() == 0) {
      callbackStartNs = System.nanoTime();
    }
    callbackCount.incrementAndGet();
    try {
      callback.run();
    } finally {
      callbackCount.decrementAndGet();
    }
  }

  boolean isInCallback() {
    return callbackCount.get() > 0;
  }

  /** Returns for how long the running callback has lasted, or 0. */
  long getCallbackDurationNs() {
    return isInCallback() ? System.nanoTime() - callbackStartNs : 0;
  }

  private synchronized void recordArrival(String text) {
    int number;
    try {
      number = Integer.parseInt(MessageUtils.getStringField(text, MsgSeqNum.FIELD));
    } catch (NumberFormatException _) {
      return; // QuickFIX/J disconnects, or the next message reveals a gap.
    }
    boolean isResent = "Y".equals(MessageUtils.getStringField(text, PossDupFlag.FIELD));
    lastNumber = isResent ? Math.max(lastNumber, number) : number;
    // QuickFIX/J would refuse each Logon of a venue that restarts at 1 without ResetSeqNumFlag.
    if (number == 1 && MessageUtils.isLogon(text) && !isLoggedOn() && !isInCallback()) {
      setExpectedNumber(1);
    }
  }

  private Session getSession() {
    return Objects.requireNonNull(session);
  }
}
