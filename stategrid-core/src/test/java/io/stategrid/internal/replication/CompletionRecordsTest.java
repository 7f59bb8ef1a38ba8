package io.stategrid.internal.replication;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Limits;
import io.stategrid.internal.log.EntryKind;
import io.stategrid.internal.log.LogEntry;
import io.stategrid.internal.protocol.MessageReader;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CompletionRecordsTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final TreeMap<Long, byte[]> expectedResults = new TreeMap<>();
  private final UnsafeBuffer entry = new UnsafeBuffer(new byte[LogEntry.MAX_LENGTH]);
  private CompletionRecords records = new CompletionRecords();

  @ParameterizedTest
  @ValueSource(ints = {1, 8, 300})
  void keepsResultsOfAnyLengthThroughCompactionAndEncoding(int maxAwaitedDistance) {
    long sequence = 0;
    for (int step = 0; step < 10_000; step++) {
      if (random.nextInt(1000) == 0) {
        sequence += 5; // The caller has given up the earlier requests.
        expectedResults.clear();
      }
      int resultLength = random.nextInt(random.nextBoolean() ? 200 : Limits.MAX_RESULT_LENGTH + 1);
      int awaitedDistance = random.nextInt(500) == 0 ? 0 : maxAwaitedDistance;
      sequence++;
      addResult(sequence, (int) Math.min(sequence - 1, awaitedDistance), resultLength);
      if (random.nextInt(400) == 0) {
        long awaitedSequence = sequence + 1 - random.nextInt(4);
        records.release(awaitedSequence);
        expectedResults.headMap(awaitedSequence).clear();
      }
      if (random.nextInt(10) == 0) {
        records.trimBuffers();
      }
      if (step % 20 == 0) {
        assertResults();
      }
      if (step % 700 == 0) {
        ExpandableArrayBuffer encoded = new ExpandableArrayBuffer();
        int length = records.encode(encoded, 0);
        records = new CompletionRecords();
        records.decode(new MessageReader(0).wrap(encoded, 0, length));
        assertResults();
      }
    }
  }

  @Test
  void rareLongResultsDoNotWidenTheOtherSlots() {
    for (int sequence = 1; sequence <= 50_000; sequence++) {
      int resultLength = sequence % 1000 == 0 ? Limits.MAX_RESULT_LENGTH : 8;
      addResult(sequence, Math.min(sequence - 1, 4095), resultLength);
    }
    assertResults();
    assertTrue(records.getCapacity() < 4096 * 100, "capacity=" + records.getCapacity());
  }

  private void addResult(long sequence, int awaitedDistance, int resultLength) {
    byte[] result = new byte[resultLength];
    random.nextBytes(result);
    LogEntry.begin(entry, 1, 1, sequence, awaitedDistance, 0);
    entry.putBytes(LogEntry.HEADER_LENGTH, result);
    LogEntry.finish(entry, EntryKind.APPLIED, resultLength, LogEntry.HEADER_LENGTH + resultLength);
    records.add(2 * sequence, entry, 0);
    expectedResults.put(sequence, result);
    expectedResults.headMap(sequence - awaitedDistance).clear();
  }

  private void assertResults() {
    expectedResults.forEach((sequence, expected) -> {
      assertTrue(records.hasRecord(sequence));
      assertEquals(2 * sequence, records.getIndex(sequence));
      assertEquals(EntryKind.APPLIED, records.getKind(sequence));
      byte[] actual = new byte[records.getResultLength(sequence)];
      records.getBuffer(sequence).getBytes(records.getResultOffset(sequence), actual);
      assertArrayEquals(expected, actual, "sequence=" + sequence);
    });
  }
}
