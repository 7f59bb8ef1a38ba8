package io.stategrid.internal.schema;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotSame;
import static org.junit.jupiter.api.Assertions.assertSame;

import io.stategrid.Table;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class RecordBufferTest {
  record Amount(long value) {}

  private final Table<Amount> table = Table.of("amounts", Amount.class);

  @Test
  void reusesBufferOnlyAfterItsRelease() {
    RecordBuffer<Amount> outer = RecordBuffer.acquire(table);
    RecordBuffer<Amount> nested = RecordBuffer.acquire(table);
    assertNotSame(outer, nested);

    nested.release();

    assertSame(nested, RecordBuffer.acquire(table));
    assertNotSame(nested, RecordBuffer.acquire(table));
  }

  @Test
  void neverPassesBufferToAnotherThread() {
    for (int count = 0; count < 2 * RecordBuffer.CACHE_LENGTH; count++) {
      RecordBuffer<Amount> buffer = RecordBuffer.acquire(table);
      buffer.release();
      assertNotSame(
          buffer,
          CompletableFuture.supplyAsync(
                  () -> RecordBuffer.acquire(table), Thread::startVirtualThread)
              .join());
    }
  }

  @Test
  void encodesNoTrailingBytesOfEarlierValue() {
    RecordBuffer<Amount> buffer = RecordBuffer.acquire(table.getSchema());
    buffer.getData().setValue(new byte[20], 20);

    buffer.encodeRecord(new Amount(3));

    assertEquals(Long.BYTES, buffer.getData().getValueLength());
    assertEquals(new Amount(3), buffer.decodeRecord());
  }
}
