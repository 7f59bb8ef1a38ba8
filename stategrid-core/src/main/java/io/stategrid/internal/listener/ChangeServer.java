package io.stategrid.internal.listener;

import io.stategrid.internal.log.ChangeEncoder;
import io.stategrid.internal.log.LogRange;
import io.stategrid.internal.log.LogTail;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.MessageReader;
import io.stategrid.internal.protocol.MessageType;
import io.stategrid.internal.protocol.MessageWriter;
import io.stategrid.internal.transfer.LogSource;

/**
 * Sends published entries again, without conflation, to a member whose subscriptions lack them. It
 * never starts a snapshot: a subscription takes that from its local copy.
 *
 * <pre>
 * CHANGES_REQUEST: partitionId u16, epoch i32, lastEpoch i32, lastIndex i64, untilIndex i64,
 *                  isRouted u8
 * CHANGES:         partitionId u16, epoch i32, isRetained u8, then if it is set: isLast u8 (of this
 *                  response), section; otherwise: lastIndex i64 (of the request)
 * </pre>
 */
public final class ChangeServer {
  private static final int MAX_RESPONSE_BYTES = 200_000;

  private final MemberContext context;
  private final LogRange range = new LogRange();
  private final ChangeEncoder encoder = new ChangeEncoder();

  public ChangeServer(MemberContext context) {
    this.context = context;
  }

  /** Handles CHANGES_REQUEST, after its partition id. */
  public void onRequest(long memberId, int partitionId, LogSource source, MessageReader request) {
    int epoch = request.getInt();
    int lastEpoch = request.getInt();
    long index = request.getLong();
    long limit = Math.min(request.getLong(), source.getFetchLimit(epoch, true));
    boolean isRouted = request.getBoolean();
    if (limit < 0) {
      return;
    }
    LogTail log = source.getLog();
    if (!log.containsPosition(lastEpoch, index)) {
      sendMessage(beginResponse(partitionId, epoch, false).putLong(index), memberId, isRouted);
      return;
    }
    for (int byteCount = 0; index < limit && byteCount < MAX_RESPONSE_BYTES; ) {
      MessageWriter writer = beginResponse(partitionId, epoch, true);
      int isLastOffset = writer.getPosition();
      index = encoder.writeSection(log.read(index, limit, range), writer.putBoolean(false), false);
      byteCount += writer.getPosition();
      if (index == limit || byteCount >= MAX_RESPONSE_BYTES) {
        writer.getBuffer().putByte(isLastOffset, (byte) 1);
      }
      sendMessage(writer, memberId, isRouted);
    }
  }

  /**
   * Sends from socket to socket, or on the route of the frames, which avoids a link that is cut.
   */
  static void sendMessage(MessageWriter message, long memberId, boolean isRouted) {
    if (isRouted) {
      message.send(memberId);
    } else {
      message.sendDirect(memberId);
    }
  }

  private MessageWriter beginResponse(int partitionId, int epoch, boolean isRetained) {
    return context
        .getWriter()
        .begin(MessageType.CHANGES, partitionId)
        .putInt(epoch)
        .putBoolean(isRetained);
  }
}
