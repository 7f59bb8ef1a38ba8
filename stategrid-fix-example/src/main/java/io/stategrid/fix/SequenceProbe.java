package io.stategrid.fix;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import quickfix.MessageUtils;
import quickfix.field.BeginSeqNo;
import quickfix.field.ClOrdID;
import quickfix.field.CumQty;
import quickfix.field.EndSeqNo;
import quickfix.field.ExecID;
import quickfix.field.GapFillFlag;
import quickfix.field.MsgSeqNum;
import quickfix.field.MsgType;
import quickfix.field.NewSeqNo;
import quickfix.field.OrderID;
import quickfix.field.PossDupFlag;
import quickfix.field.SecurityID;
import quickfix.field.TestReqID;
import quickfix.field.TradeDate;
import quickfix.fix44.ResendRequest;
import quickfix.fix44.TestRequest;

/**
 * Checks that a Logon continues the venue's sequence. Its number cannot show that: the venue may
 * have restarted at 1, and queued enough messages to pass the old numbers. So the last processed
 * message is requested again, and another message under its number halts the books.
 *
 * <p>Nothing is sent with this object's lock, which the I/O thread takes.
 */
final class SequenceProbe {
  private record Fingerprint(int sequenceNumber, long digest) {}

  private static final System.Logger LOGGER = System.getLogger(SequenceProbe.class.getName());
  private static final Fingerprint NONE = new Fingerprint(0, 0);
  private static final int FILE_LENGTH = Integer.BYTES + Long.BYTES;
  private static final int RETRY_POLL_COUNT = 5;
  private static final List<Integer> IDENTIFYING_TAGS =
      List.of(
          MsgType.FIELD,
          OrderID.FIELD,
          ClOrdID.FIELD,
          ExecID.FIELD,
          SecurityID.FIELD,
          CumQty.FIELD,
          TradeDate.FIELD);

  private final Path file;
  private final FixSession session;
  private final SessionBooks books;

  /** The file's content. It is kept until a probe ends, also across connections. */
  private Fingerprint stored;

  private Fingerprint newest;

  /** The message that has been requested on this connection. */
  private Fingerprint requested = NONE;

  /** The number of the Logon that is being checked, or 0. */
  private int logonNumber;

  private int remainingPollCount;
  private boolean isAnswered;
  private boolean isDifferent;
  private boolean isConfirmed;

  SequenceProbe(Path file, FixSession session, SessionBooks books) throws IOException {
    this.file = file;
    this.session = session;
    this.books = books;
    ByteBuffer content =
        ByteBuffer.wrap(Files.exists(file) ? Files.readAllBytes(file) : new byte[0]);
    stored =
        content.remaining() == FILE_LENGTH
            ? new Fingerprint(content.getInt(), content.getLong())
            : NONE;
    newest = stored;
  }

  /** Notes a processed message. {@link #advanceProbe} stores it once its number is counted. */
  synchronized void recordMessage(int sequenceNumber, String text) {
    newest = new Fingerprint(sequenceNumber, computeDigest(text));
  }

  /** Stores a message that an earlier version has processed. */
  synchronized void storeMessage(int sequenceNumber, String text) {
    recordMessage(sequenceNumber, text);
    writeFile();
  }

  /** Follows a reset that is already detected. */
  synchronized void clearMessage() {
    cancelProbe();
    newest = NONE;
    writeFile();
    isConfirmed = true;
  }

  synchronized void beginProbe(int sequenceNumber) {
    if (stored.equals(NONE) || stored.sequenceNumber() >= session.getExpectedNumber()) {
      clearMessage();
      return;
    }
    cancelProbe();
    logonNumber = sequenceNumber;
  }

  synchronized void cancelProbe() {
    requested = NONE;
    logonNumber = 0;
    remainingPollCount = 0;
    isAnswered = false;
    isConfirmed = false;
  }

  synchronized boolean isPending() {
    return logonNumber != 0 || isDifferent;
  }

  /** Makes the request due again, because the gateway's own gap fill may replace it. */
  synchronized void repeatRequest() {
    remainingPollCount = 0;
  }

  synchronized void countPoll() {
    remainingPollCount = Math.max(0, remainingPollCount - 1);
  }

  /** Returns whether a message that has arrived only repeats the requested number. */
  synchronized boolean takeReply(String text) {
    if (requested.equals(NONE)) {
      return false;
    }
    String type = MessageUtils.getStringField(text, MsgType.FIELD);
    if (ReceivedNumbers.parseNumber(text, MsgSeqNum.FIELD) != requested.sequenceNumber()) {
      // This ends the wait for a venue that ignores the request.
      isAnswered |=
          MsgType.HEARTBEAT.equals(type)
              && formatRequestId().equals(MessageUtils.getStringField(text, TestReqID.FIELD));
      return false;
    }
    boolean isReply;
    if (MsgType.SEQUENCE_RESET.equals(type)) {
      isReply =
          ReceivedNumbers.isFlagSet(text, GapFillFlag.FIELD)
              || ReceivedNumbers.parseNumber(text, NewSeqNo.FIELD) <= session.getExpectedNumber();
    } else {
      isReply = ReceivedNumbers.isFlagSet(text, PossDupFlag.FIELD);
      if (isReply) {
        isDifferent |= computeDigest(text) != requested.digest();
        requested = NONE;
      }
    }
    isAnswered |= isReply;
    return isReply;
  }

  /** Sends a request that is due, acts on its reply, and stores the newest message. */
  void advanceProbe() {
    sendDueRequest();
    if (hasDifference()) {
      books.haltAllBooks(
          "the venue has reset its sequence numbers: it resends another message under a processed"
              + " MsgSeqNum");
      synchronized (this) {
        isDifferent = false;
      }
    }
    synchronized (this) {
      if (isAnswered && !isDifferent) {
        logonNumber = 0;
        isConfirmed = true;
      }
      if (isConfirmed
          && !newest.equals(stored)
          && newest.sequenceNumber() < session.getExpectedNumber()) {
        writeFile();
      }
    }
  }

  private synchronized boolean hasDifference() {
    return isDifferent;
  }

  /** It follows the gap before the Logon, because a venue may serve one request at a time. */
  private void sendDueRequest() {
    int number;
    String requestId;
    synchronized (this) {
      if (logonNumber == 0
          || isAnswered
          || remainingPollCount > 0
          || session.getExpectedNumber() <= logonNumber) {
        return;
      }
      remainingPollCount = RETRY_POLL_COUNT;
      requested = stored;
      number = stored.sequenceNumber();
      requestId = formatRequestId();
    }
    session.sendMessage(new ResendRequest(new BeginSeqNo(number), new EndSeqNo(number)));
    session.sendMessage(new TestRequest(new TestReqID(requestId)));
  }

  private String formatRequestId() {
    return "probe" + logonNumber;
  }

  /** Any earlier message of the sequence serves too, so the file is not synced. */
  private void writeFile() {
    stored = newest;
    ByteBuffer content =
        ByteBuffer.allocate(FILE_LENGTH).putInt(stored.sequenceNumber()).putLong(stored.digest());
    try {
      Files.write(file, content.array(), CREATE, WRITE);
    } catch (IOException exception) {
      LOGGER.log(Level.WARNING, "cannot write file=" + file + ": " + exception);
    }
  }

  private static long computeDigest(String text) {
    StringBuilder values = new StringBuilder();
    for (int tag : IDENTIFYING_TAGS) {
      values.append(MessageUtils.getStringField(text, tag)).append('\u0001');
    }
    return UUID.nameUUIDFromBytes(values.toString().getBytes(UTF_8)).getLeastSignificantBits();
  }
}
