package io.stategrid.internal.stream;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.internal.log.ChangeBatch;
import io.stategrid.internal.protocol.MalformedMessageException;
import io.stategrid.internal.protocol.MessageReader;
import io.stategrid.internal.protocol.MessageType;
import io.stategrid.internal.protocol.MessageWriter;
import java.util.Arrays;
import java.util.Random;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

@SuppressWarnings("NullAway") // The writer sends nothing, so it needs no transport.
class FramePackerTest {
  private final Random random = new Random(1);
  private final MessageWriter writer = new MessageWriter(null);
  private final FramePacker sender = new FramePacker();
  private final FramePacker receiver = new FramePacker();

  @Test
  void restoresEveryFrame() {
    for (int round = 0; round < 2000; round++) {
      byte[] frame = writeFrame(random.nextDouble(0.4));
      sender.pack(writer);
      byte[] message = writer.toByteArray();
      assertTrue(message.length <= frame.length);
      assertArrayEquals(Arrays.copyOfRange(frame, 1, frame.length), readBody(message));
    }
  }

  @Test
  void leavesRandomBytesAlone() {
    writer.begin(MessageType.FRAME).putLong(-1).putBoolean(true);
    writeSection(20, 1);
    byte[] frame = writer.toByteArray();
    sender.pack(writer);
    assertArrayEquals(frame, writer.toByteArray());
  }

  @Test
  void refusesDamagedFramesWithoutOtherErrors() {
    int refusedCount = 0;
    for (int round = 0; round < 2000; round++) {
      writeFrame(0.1);
      sender.pack(writer);
      byte[] message = Arrays.copyOf(writer.toByteArray(), random.nextInt(2, writer.getPosition()));
      message[random.nextInt(1, message.length)] = (byte) random.nextInt();
      assertEquals(MessageType.PACKED_FRAME, message[0]);
      try {
        readBody(message);
      } catch (MalformedMessageException _) {
        refusedCount++;
      }
    }
    assertTrue(refusedCount > 1000, "refusedCount=" + refusedCount);
  }

  private byte[] readBody(byte[] message) {
    MessageReader reader = new MessageReader(1).wrap(new UnsafeBuffer(message), 0, message.length);
    if (reader.getByte() == MessageType.PACKED_FRAME) {
      receiver.unpack(reader);
    }
    byte[] body = new byte[reader.getRemainingLength()];
    reader.getBuffer().getBytes(reader.skip(body.length), body);
    return body;
  }

  private byte[] writeFrame(double randomShare) {
    writer.begin(MessageType.FRAME).putLong(random.nextLong()).putBoolean(true);
    for (int count = random.nextInt(1, 5); count > 0; count--) {
      writeSection(random.nextInt(40), randomShare);
    }
    return writer.toByteArray();
  }

  private void writeSection(int rowCount, double randomShare) {
    writer.putShort(0).putInt(1).putInt(random.nextInt()).putInt(1).putLong(7).putShort(0);
    int start = writer.getPosition();
    if (rowCount > 0) {
      writeBytes(ChangeBatch.HEADER_LENGTH, randomShare);
      for (int row = 0; row < rowCount; row++) {
        int valueLength = 24 + random.nextInt(8) * random.nextInt(40);
        writer.putShort(row).putInt(16).putByte((byte) 0).putLong(row).putShort(valueLength);
        writeBytes(valueLength, randomShare);
      }
      writer.getBuffer().putChar(start, (char) (writer.getPosition() - start));
    }
    writer.getBuffer().putChar(start - Character.BYTES, (char) (writer.getPosition() - start));
  }

  private void writeBytes(int length, double randomShare) {
    for (int index = 0; index < length; index++) {
      writer.putByte((byte) (random.nextDouble() < randomShare ? random.nextInt() : 0));
    }
  }
}
