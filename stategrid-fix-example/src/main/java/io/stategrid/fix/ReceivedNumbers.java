package io.stategrid.fix;

import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntConsumer;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.mina.core.filterchain.IoFilterAdapter;
import org.apache.mina.core.session.IoSession;
import quickfix.MessageUtils;
import quickfix.field.GapFillFlag;
import quickfix.field.MsgSeqNum;
import quickfix.field.MsgType;
import quickfix.field.NewSeqNo;
import quickfix.field.PossDupFlag;

/**
 * Notes the sequence numbers of messages as they arrive, before QuickFIX/J queues, rejects or drops
 * them. The venue has sent at least these, however many have been processed.
 */
final class ReceivedNumbers extends IoFilterAdapter {
  private final IntSupplier expectedNumber;
  private final IntConsumer logonListener;
  private final Predicate<String> interceptor;

  /** The application messages that are not processed yet, by MsgSeqNum. */
  private final NavigableMap<Integer, String> messages = new TreeMap<>();

  /** The numbers of the other messages that are not processed yet, except SequenceResets. */
  private final NavigableSet<Integer> adminNumbers = new TreeSet<>();

  private int lastNumber;
  private int firstResentNumber;
  private int logonCount;

  /**
   * @param interceptor returns true for a message that it has consumed
   */
  ReceivedNumbers(
      IntSupplier expectedNumber, IntConsumer logonListener, Predicate<String> interceptor) {
    this.expectedNumber = expectedNumber;
    this.logonListener = logonListener;
    this.interceptor = interceptor;
  }

  @Override
  public void messageReceived(NextFilter next, IoSession session, Object message) {
    if (message instanceof String text) {
      if (interceptor.test(text)) {
        return;
      }
      addMessage(text);
    }
    next.messageReceived(session, message);
  }

  synchronized void addMessage(String text) {
    String type = MessageUtils.getStringField(text, MsgType.FIELD);
    int number = parseNumber(text, MsgSeqNum.FIELD);
    if (type != null && !MessageUtils.isAdminMessage(type)) {
      messages.put(number, text);
    }
    messages.headMap(expectedNumber.getAsInt()).clear();
    adminNumbers.headSet(expectedNumber.getAsInt()).clear();
    if (MsgType.LOGON.equals(type)) {
      adminNumbers.tailSet(number).clear();
      messages.tailMap(number).clear();
      logonCount++;
      logonListener.accept(number);
    }
    if (type != null && MessageUtils.isAdminMessage(type) && !MsgType.SEQUENCE_RESET.equals(type)) {
      adminNumbers.add(number);
    }
    if (MsgType.SEQUENCE_RESET.equals(type) && !isFlagSet(text, GapFillFlag.FIELD)) {
      lastNumber = Math.max(lastNumber, parseNumber(text, NewSeqNo.FIELD) - 1);
    } else if (isFlagSet(text, PossDupFlag.FIELD)) {
      lastNumber = Math.max(lastNumber, number);
      if (number > expectedNumber.getAsInt()
          && (firstResentNumber == 0 || number < firstResentNumber)) {
        firstResentNumber = number;
      }
    } else if (number > 0) {
      lastNumber = number;
    }
  }

  /** Returns the newest number of the venue's current sequence, or 0. */
  synchronized int getLastNumber() {
    return lastNumber;
  }

  /** Returns the application messages from {@code firstNumber} to before {@code endNumber}. */
  synchronized List<String> getMessages(int firstNumber, int endNumber) {
    return List.copyOf(messages.subMap(firstNumber, Math.max(firstNumber, endNumber)).values());
  }

  /** Returns whether an unprocessed number below {@code endNumber} has never arrived. */
  synchronized boolean hasMissingNumber(int endNumber) {
    return IntStream.range(expectedNumber.getAsInt(), endNumber)
        .anyMatch(number -> !messages.containsKey(number) && !adminNumbers.contains(number));
  }

  /** Returns whether no unprocessed number below {@code endNumber} can be that of a report. */
  synchronized boolean hasOnlyAdminMessages(int endNumber) {
    return IntStream.range(expectedNumber.getAsInt(), endNumber).allMatch(adminNumbers::contains);
  }

  synchronized int getLogonCount() {
    return logonCount;
  }

  /**
   * Returns the lowest number beyond the expected one that was resent since the last call, or 0.
   */
  synchronized int takeFirstResentNumber() {
    int number = firstResentNumber;
    firstResentNumber = 0;
    return number;
  }

  synchronized void clearNumbers() {
    messages.clear();
    lastNumber = 0;
    firstResentNumber = 0;
  }

  static boolean isFlagSet(String text, int tag) {
    return "Y".equals(MessageUtils.getStringField(text, tag));
  }

  /** Returns 0 unless the field is a number. */
  static int parseNumber(String text, int tag) {
    try {
      return Integer.parseInt(MessageUtils.getStringField(text, tag));
    } catch (NumberFormatException _) {
      return 0;
    }
  }
}
