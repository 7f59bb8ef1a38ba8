package io.stategrid.internal.partition;

import io.stategrid.internal.protocol.Counter;
import io.stategrid.internal.protocol.MalformedMessageException;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.MessageReader;
import io.stategrid.internal.protocol.MessageType;
import io.stategrid.internal.protocol.MessageWriter;
import io.stategrid.internal.store.RowData;
import io.stategrid.internal.store.RowRecord;
import java.util.ArrayDeque;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Answers forwarded reads with the newest rows, under a lease. The answer carries the release time
 * of those rows, not the current time: the reader delivers it once that has passed, so reading a
 * row that has not changed lately neither waits nor makes the reader's next read miss its copy.
 *
 * <pre>
 * READ:        partitionId u16, MaxQueueWait, readId i64, routingKey i64, a RowRecord without a
 *              value for each row
 * READ_RESULT: readId i64, epoch i32, sendTimeNs i64, releaseTimeNs i64, then version i64 and a
 *              RowRecord for each row; no rows if they do not fit one message
 * </pre>
 */
final class ReadServer {
  private static final int MAX_WAITING_READS = 16_384;
  private static final int MAX_WAITING_BYTES = 16 << 20;
  private static final int SEND_TIME_OFFSET = 13;
  private static final int RELEASE_TIME_OFFSET = 21;
  private static final int ROWS_OFFSET = 29;

  /** An answer that includes entry {@code index}, which is not published yet. */
  @SuppressWarnings("ArrayRecordComponent") // Waiting reads are never compared.
  private record WaitingRead(long memberId, Primary primary, long index, byte[] message) {}

  private final MemberContext context;
  private final ArrayDeque<WaitingRead> waitingReads = new ArrayDeque<>();
  private final RowData row = new RowData();
  private int waitingBytes;

  ReadServer(MemberContext context) {
    this.context = context;
  }

  /** Handles READ, from its {@code readId} on. */
  void onRead(long memberId, Primary primary, MessageReader reader) {
    long readId = reader.getLong();
    long routingKey = reader.getLong();
    int length = reader.getRemainingLength();
    int offset = reader.skip(length);
    if (length == 0 || !RowRecord.isValid(reader.getBuffer(), offset, offset + length)) {
      throw new MalformedMessageException("the keys of readId=" + readId + " are invalid");
    }
    long nowNs = context.readClockNs();
    if (!primary.hasLeaseAt(nowNs) || !primary.recordTime(nowNs)) {
      return;
    }
    MessageWriter writer = context.getWriter().begin(MessageType.READ_RESULT);
    writer.putLong(readId).putInt(primary.getEpoch()).setPosition(ROWS_OFFSET);
    long index = 0;
    for (int position = offset; position < offset + length; ) {
      position = RowRecord.decode(reader.getBuffer(), position, row);
      primary.readRow(routingKey, row);
      if (Long.BYTES + RowRecord.getEncodedLength(row) > writer.getRemainingLength()) {
        writer.setPosition(ROWS_OFFSET);
        break;
      }
      writer.putLong(row.getVersion());
      writer.setPosition(RowRecord.encode(row, writer.getBuffer(), writer.getPosition()));
      // Any entry may be the one that deleted an absent row.
      index =
          Math.max(index, row.isPresent() ? row.getVersion() : primary.getReplica().getLastIndex());
    }
    if (index <= primary.getPublishedIndex()) {
      sendAnswer(writer, memberId, primary, index);
    } else if (waitingReads.size() < MAX_WAITING_READS && waitingBytes < MAX_WAITING_BYTES) {
      addWaitingRead(new WaitingRead(memberId, primary, index, writer.toByteArray()));
    }
  }

  /** Sends the answers whose rows have been published since. */
  void doWork() {
    for (int count = waitingReads.size(); count > 0; count--) {
      WaitingRead read = waitingReads.remove();
      waitingBytes -= read.message().length;
      if (read.index() <= read.primary().getPublishedIndex()) {
        MessageWriter writer =
            context.getWriter().restore(new UnsafeBuffer(read.message()), 0, read.message().length);
        sendAnswer(writer, read.memberId(), read.primary(), read.index());
      } else if (read.primary().hasLeaseAt(context.getNowNs())) {
        addWaitingRead(read);
      }
    }
  }

  private void addWaitingRead(WaitingRead read) {
    waitingReads.add(read);
    waitingBytes += read.message().length;
  }

  private void sendAnswer(MessageWriter writer, long memberId, Primary primary, long index) {
    context.increment(Counter.READS_ANSWERED_FOR_OTHERS);
    writer.getBuffer().putLong(SEND_TIME_OFFSET, context.getNowNs());
    writer.getBuffer().putLong(RELEASE_TIME_OFFSET, primary.getReleaseTimeNs(index));
    writer.send(memberId);
  }
}
