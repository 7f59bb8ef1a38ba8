package io.stategrid.internal.platform;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.concurrent.CompletableFuture;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class BroadcastRingTest implements RingReader.RecordHandler {
  private static final int CAPACITY = 1024;

  private final UnsafeBuffer ring =
      new UnsafeBuffer(new byte[BroadcastRing.getBufferLength(CAPACITY)]);
  private final RingWriter writer = BroadcastRing.createWriter(ring);
  private final RingReader reader = BroadcastRing.createReader(ring);
  private final UnsafeBuffer payload = new UnsafeBuffer(new byte[256]);
  private Runnable duringRead = () -> {};
  private long lastSequence;

  @Test
  void deliversRecordsOfEveryLengthAcrossTheEnd() {
    for (long sequence = 1; sequence <= 5000; sequence++) {
      writeRecord(sequence);
      assertEquals(1, reader.poll(this, CAPACITY));
      assertEquals(sequence, lastSequence);
    }
    assertEquals(0, reader.getLapCount());
  }

  @Test
  void pollStopsAtByteLimitAndNewReaderStartsAtEnd() {
    writeRecord(1);
    writeRecord(2);
    assertEquals(0, BroadcastRing.createReader(ring).poll(this, CAPACITY));
    assertEquals(1, reader.poll(this, 1));
    assertEquals(1, reader.poll(this, 1));
  }

  @Test
  void readerThatIsLappedInTheMiddleOfRecordDropsItAndContinues() {
    writeRecord(1);
    duringRead =
        () -> {
          for (long sequence = 2; sequence < 100; sequence++) {
            writeRecord(sequence);
          }
        };
    assertEquals(0, reader.poll(this, CAPACITY));
    assertEquals(1, reader.getLapCount());
    duringRead = () -> {};
    writeRecord(100);
    assertEquals(1, reader.poll(this, CAPACITY));
    assertEquals(100, lastSequence);
  }

  @Test
  void concurrentReaderSeesOnlyWholeRecordsInOrder() {
    long recordCount = 2_000_000;
    CompletableFuture<Void> writing =
        CompletableFuture.runAsync(() -> {
          for (long sequence = 1; sequence < recordCount; sequence++) {
            writeRecord(sequence);
          }
        });
    while (!writing.isDone()) {
      reader.poll(this, CAPACITY);
    }
    writing.join();
    reader.poll(this, CAPACITY);
    writeRecord(recordCount);
    reader.poll(this, CAPACITY);
    assertEquals(recordCount, lastSequence);
  }

  @Test
  void rejectsRingOfAnotherVersion() {
    ring.putInt(0, 9);
    Exception error =
        assertThrows(IllegalArgumentException.class, () -> BroadcastRing.createReader(ring));
    assertEquals("ring version=9 must be 3", error.getMessage());
  }

  @Override
  public boolean acceptsRecord(int type, long target) {
    duringRead.run();
    return true;
  }

  @Override
  public void onRecord(int type, long source, long target, DirectBuffer buffer, int length) {
    assertTrue(source > lastSequence);
    assertEquals(-source, target);
    assertEquals(source % 251, length);
    for (int index = 0; index < length; index++) {
      assertEquals((byte) source, buffer.getByte(index));
    }
    lastSequence = source;
  }

  private void writeRecord(long sequence) {
    int length = (int) (sequence % 251);
    payload.setMemory(0, length, (byte) sequence);
    writer.write(1, sequence, -sequence, payload, 0, length);
  }
}
