package io.stategrid.internal.node;

import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.transport.MessageHandler;
import io.stategrid.internal.wire.MalformedMessageException;
import io.stategrid.internal.wire.MessageReader;
import io.stategrid.internal.wire.MessageType;
import java.util.Arrays;
import org.agrona.DirectBuffer;

/**
 * Passes each message to the handler of its type. With a switch, the JIT compiler would inline all
 * handlers into each of their callers, and compile all of them again when a new type arrives.
 */
final class MessageTable implements MessageHandler {
  /** Handles a message that is positioned after its type. */
  interface Handler {
    void handleMessage(long sourceId, MessageReader reader);
  }

  private final MemberContext context;
  private final MessageReader reader;
  private final Handler[] handlers = new Handler[1 << Byte.SIZE];

  /** {@code controlPlane} gets the types below the data plane's, with their first byte. */
  MessageTable(MemberContext context, MessageHandler controlPlane) {
    this.context = context;
    reader = new MessageReader(context.getConfig().getPartitionCount());
    Arrays.fill(
        handlers,
        (Handler)
            (sourceId, message) ->
                controlPlane.onMessage(
                    sourceId, message.getBuffer(), 0, message.getBuffer().capacity()));
    Arrays.fill(
        handlers,
        MessageType.FIRST_DATA_PLANE_TYPE,
        Byte.MAX_VALUE + 1,
        (Handler) MessageTable::refuseMessage);
  }

  MessageTable add(byte type, Handler handler) {
    handlers[type] = handler;
    return this;
  }

  @Override
  public void onMessage(long sourceId, DirectBuffer buffer, int offset, int length) {
    try {
      handlers[Byte.toUnsignedInt(reader.wrap(buffer, offset, length).getByte())].handleMessage(
          sourceId, reader);
    } catch (MalformedMessageException exception) {
      context.reportMalformedMessage(sourceId, exception);
    }
  }

  private static void refuseMessage(long sourceId, MessageReader message) {
    throw new MalformedMessageException(
        "message type=" + message.getBuffer().getByte(0) + " is unknown");
  }
}
