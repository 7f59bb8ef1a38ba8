package io.stategrid.fix;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quickfix.ConfigError;
import quickfix.DataDictionary;
import quickfix.Message;
import quickfix.Session;
import quickfix.SessionID;
import quickfix.field.BeginSeqNo;
import quickfix.field.EndSeqNo;
import quickfix.field.MsgSeqNum;
import quickfix.field.MsgType;
import quickfix.field.SendingTime;
import quickfix.fix44.ResendRequest;

/** What the gateway needs of a QuickFIX/J session, which is created after its application. */
final class FixSession {
  private static final int READ_BATCH_SIZE = 10_000;

  private final SequenceGuard store;
  private final DataDictionary dictionary;
  private volatile @Nullable Session session;

  FixSession(SequenceGuard store) throws ConfigError {
    this.store = store;
    dictionary = new DataDictionary("FIX44.xml");
  }

  void bindSession(SessionID sessionId) {
    session = Session.lookupSession(sessionId);
  }

  /** Stores the message, and returns whether it was also transmitted. */
  boolean sendMessage(Message message) {
    return getSession().send(message);
  }

  void sendHeartbeat() {
    getSession().generateHeartbeat();
  }

  /** Asks for every message from the expected one on, if the session is logged on. */
  void requestResend() {
    if (isLoggedOn()) {
      sendMessage(new ResendRequest(new BeginSeqNo(getExpectedNumber()), new EndSeqNo(0)));
    }
  }

  /** QuickFIX/J connects again by itself. */
  void closeConnection(String reason) {
    try {
      getSession().disconnect(reason, true);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  boolean isLoggingOut() {
    return getSession().isLogoutSent();
  }

  boolean isLoggedOn() {
    return getSession().isLoggedOn();
  }

  FixFields parseFields(String text) {
    Session boundSession = session;
    return new FixFields(
        text, boundSession == null ? dictionary : boundSession.getDataDictionary());
  }

  /** Returns the outgoing message with {@code sequenceNumber}, or null if it is not stored. */
  @Nullable FixFields findStoredMessage(int sequenceNumber) {
    List<String> messages = readMessages(sequenceNumber, sequenceNumber);
    return messages.isEmpty() ? null : parseFields(messages.getFirst());
  }

  /** Passes the stored orders from {@code firstNumber} on to {@code action}, oldest first. */
  void forEachStoredOrder(int firstNumber, Consumer<StoredOrder> action) {
    int endNumber;
    try {
      endNumber = store.getNextSenderMsgSeqNum();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    for (int number = firstNumber; number < endNumber; number += READ_BATCH_SIZE) {
      for (String text : readMessages(number, Math.min(number + READ_BATCH_SIZE, endNumber) - 1)) {
        FixFields message = parseFields(text);
        if (MsgType.ORDER_SINGLE.equals(message.findValue(MsgType.FIELD))) {
          String day = message.getValue(SendingTime.FIELD).substring(0, 8);
          action.accept(
              new StoredOrder(
                  Integer.parseInt(message.getValue(MsgSeqNum.FIELD)),
                  LocalDate.parse(day, DateTimeFormatter.BASIC_ISO_DATE),
                  FixMessages.parseNewOrder(message)));
        }
      }
    }
  }

  int getExpectedNumber() {
    return store.getExpectedNumber();
  }

  void setExpectedNumber(int sequenceNumber) {
    try {
      store.setNextTargetMsgSeqNum(sequenceNumber);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Returns when the store was created or last reset. */
  long getSequenceStartMs() {
    try {
      return store.getCreationTime().toInstant().toEpochMilli();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private List<String> readMessages(int firstNumber, int lastNumber) {
    List<String> messages = new ArrayList<>();
    try {
      store.get(firstNumber, lastNumber, messages);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return messages;
  }

  private Session getSession() {
    return Objects.requireNonNull(session);
  }
}
