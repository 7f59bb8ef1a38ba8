package io.stategrid.fix;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import quickfix.Message;
import quickfix.MessageStore;
import quickfix.Session;
import quickfix.SessionID;
import quickfix.field.ClOrdID;
import quickfix.field.MsgType;

/** What the gateway needs of a QuickFIX/J session, which is created after its application. */
final class FixSession {
  private final MessageStore store;
  private volatile @Nullable Session session;

  FixSession(MessageStore store) {
    this.store = store;
  }

  void bindSession(SessionID sessionId) {
    session = Session.lookupSession(sessionId);
  }

  /** Stores the message, and returns whether it was also transmitted. */
  boolean sendMessage(Message message) {
    return getSession().send(message);
  }

  boolean isLoggedOn() {
    return getSession().isLoggedOn();
  }

  FixFields parseFields(String text) {
    return new FixFields(text, getSession().getDataDictionary());
  }

  /** Returns the ClOrdID of the stored message, or null unless that is a NewOrderSingle. */
  @Nullable String findStoredOrderId(int sequenceNumber) {
    List<String> messages = new ArrayList<>();
    try {
      store.get(sequenceNumber, sequenceNumber, messages);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return messages.stream()
        .map(this::parseFields)
        .filter(fields -> MsgType.ORDER_SINGLE.equals(fields.findValue(MsgType.FIELD)))
        .map(fields -> fields.getValue(ClOrdID.FIELD))
        .findAny()
        .orElse(null);
  }

  int getExpectedNumber() {
    try {
      return store.getNextTargetMsgSeqNum();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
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

  private Session getSession() {
    return Objects.requireNonNull(session);
  }
}
