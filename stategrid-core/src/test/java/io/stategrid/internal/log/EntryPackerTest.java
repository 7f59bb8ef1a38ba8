package io.stategrid.internal.log;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.internal.protocol.MalformedMessageException;
import java.util.SplittableRandom;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EntryPackerTest {
  private final EntryPacker sender = new EntryPacker();
  private final EntryPacker receiver = new EntryPacker();

  @ParameterizedTest
  @ValueSource(ints = {0, 50, 100})
  void unpackingRestoresBytesOfAnyLength(int zeroPercent) {
    SplittableRandom random = new SplittableRandom(zeroPercent);
    for (int count = 0; count < 600; count++) {
      byte[] expected = new byte[count < 300 ? count + 1 : random.nextInt(1, 65_536)];
      int nonZeroCount = 0;
      for (int index = 0; index < expected.length; index++) {
        if (random.nextInt(100) >= zeroPercent) {
          expected[index] = (byte) random.nextInt(1, 256);
          nonZeroCount++;
        }
      }
      int length = sender.packEntries(new UnsafeBuffer(expected), 0, expected.length);
      assertEquals(4 + Math.ceilDiv(expected.length, 8) + nonZeroCount, length);
      assertTrue(EntryPacker.isPacked(sender.getPacked(), 0, length));
      byte[] actual = new byte[receiver.unpackEntries(sender.getPacked(), 0, length)];
      receiver.getPlain().getBytes(0, actual);
      assertArrayEquals(expected, actual);
    }
  }

  @Test
  void plainEntryIsNotTakenForPackedOnes() {
    UnsafeBuffer entry = new UnsafeBuffer(new byte[256]);
    LogEntry.finish(entry, EntryKind.APPLIED, 0, 256);
    assertFalse(EntryPacker.isPacked(entry, 0, 256));
  }

  @Test
  void rejectsEveryLengthThatDiffersFromTheMasks() {
    byte[] plain = new byte[100];
    new SplittableRandom(1).nextBytes(plain);
    int packedLength = sender.packEntries(new UnsafeBuffer(plain), 0, plain.length);
    UnsafeBuffer message = new UnsafeBuffer(new byte[1000]);
    message.putBytes(0, sender.getPacked(), 0, packedLength);
    for (int length = 4; length < message.capacity(); length++) {
      int claimedLength = length;
      if (length != packedLength) {
        assertThrows(
            MalformedMessageException.class,
            () -> receiver.unpackEntries(message, 0, claimedLength));
      }
    }
  }
}
