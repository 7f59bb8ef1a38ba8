package io.stategrid.internal.stream;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Limits;
import io.stategrid.internal.config.Capacities;
import io.stategrid.internal.log.ChangeEncoder;
import io.stategrid.internal.log.EntryKind;
import io.stategrid.internal.log.LogEntry;
import io.stategrid.internal.log.LogMemory;
import io.stategrid.internal.log.LogRange;
import io.stategrid.internal.log.LogTail;
import io.stategrid.internal.protocol.MalformedMessageException;
import io.stategrid.internal.protocol.MessageReader;
import io.stategrid.internal.protocol.MessageWriter;
import io.stategrid.internal.store.MemoryPool;
import io.stategrid.internal.store.RowData;
import io.stategrid.internal.store.RowRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Compares each decoded section with the same entries in the uncompressed format of a fetch. */
@SuppressWarnings("NullAway") // The writers send nothing, so they need no transport.
class FrameWriterTest {
  private static final int FRAME_HEADER_LENGTH = 10;
  private static final int PARTITION_COUNT = Capacities.MAX_PARTITION_COUNT;

  private record Section(int partitionId, int epoch, long closedNs, long lastIndex, String range) {}

  private final Random random = new Random(1);
  private final MemoryPool pool = new MemoryPool(Capacities.STANDARD, 0);
  private final LogMemory logMemory = new LogMemory(pool);
  private final MessageWriter writer = new MessageWriter(null);
  private final MessageWriter plainWriter = new MessageWriter(null);
  private final FrameWriter frameWriter = new FrameWriter(writer, new ChangeEncoder());
  private final ChangeEncoder plainEncoder = new ChangeEncoder();
  private final Frame frame = new Frame();
  private final UnsafeBuffer entry = new UnsafeBuffer(new byte[LogEntry.MAX_LENGTH]);
  private final RowData row = new RowData();
  private final List<Section> expectedSections = new ArrayList<>();
  private long sendTimeNs;
  private int plainLength;

  @AfterEach
  void closePool() {
    pool.close();
  }

  @Test
  void restoresEveryFrame() {
    for (int round = 0; round < 1000; round++) {
      writeRandomFrame(round % 2 == 0 ? 3 : 40);
      assertEquals(expectedSections, readSections(writer.toByteArray()), "round=" + round);
      assertEquals(sendTimeNs, frame.getSendTimeNs());
    }
  }

  @Test
  void sectionOfIdlePartitionHasSixBytes() {
    LogTail log = logMemory.createLog(3, 1_000_000_000);
    beginFrame();
    writeSection(0, 3, log, 500, false);
    int length = writer.getPosition();
    writeSection(PARTITION_COUNT - 1, 3, log, 500, false);

    assertEquals(6, writer.getPosition() - length);
    assertEquals(expectedSections, readSections(writer.toByteArray()));
  }

  @Test
  void similarRowsShrinkToAQuarter() {
    LogTail log = logMemory.createLog(1, 0);
    for (int key = 0; key < 100; key++) {
      row.setTableId(16);
      row.setKey(key);
      row.setValue(new byte[48], 48);
      row.getValue().setMemory(0, 47, (byte) 0x11);
      row.getValue().putByte(47, (byte) key);
      appendEntry(log, 1, key, RowRecord.encode(row, entry, LogEntry.HEADER_LENGTH), 7);
    }
    beginFrame();
    writeSection(0, 1, log, 0, false);

    assertTrue(writer.getPosition() < plainLength / 4, "length=" + writer.getPosition());
    assertEquals(expectedSections, readSections(writer.toByteArray()));
  }

  @Test
  void longestRandomUpdateFitsAFrame() {
    LogTail log = logMemory.createLog(1, 0);
    int length = LogEntry.HEADER_LENGTH;
    for (int count = 0; count < 3; count++) {
      int valueLength = Limits.MAX_VALUE_LENGTH - RowRecord.getPrefixLength(0);
      row.setTableId(16);
      row.setKey(count);
      row.setValue(createBytes(valueLength, 1), valueLength);
      length = RowRecord.encode(row, entry, length);
    }
    appendEntry(log, 1, 1, length, 7);
    beginFrame();
    writeSection(0, 1, log, 0, false);

    assertTrue((writer.getBuffer().getChar(FRAME_HEADER_LENGTH) & FrameFormat.IS_PLAIN) != 0);
    assertEquals(1, expectedSections.getFirst().lastIndex());
    assertEquals(expectedSections, readSections(writer.toByteArray()));
  }

  @Test
  void damagedFrameIsRefusedOrHoldsValidBatches() {
    int refusedCount = 0;
    for (int round = 0; round < 300; round++) {
      writeRandomFrame(3);
      for (int attempt = 0; attempt < 20; attempt++) {
        byte[] message = writer.toByteArray();
        message[random.nextInt(1, message.length)] = (byte) random.nextInt();
        try {
          readFrame(message);
        } catch (MalformedMessageException _) {
          refusedCount++;
          continue;
        }
        for (int index = 0; index < frame.getSectionCount(); index++) {
          LogRange range = frame.getSection(index).range;
          byte[] plain = encodeRange(range);
          assertEquals(
              range.getLastIndex(), new LogRange(true).readFrom(wrapBytes(plain)).getLastIndex());
        }
      }
    }
    assertTrue(refusedCount > 500, "refusedCount=" + refusedCount);
  }

  @Test
  void refusesFrameThatDecompressesBeyondOneMessage() {
    LogTail log = logMemory.createLog(1, 0);
    row.setTableId(16);
    row.setValue(new byte[Limits.MAX_VALUE_LENGTH], Limits.MAX_VALUE_LENGTH);
    appendEntry(log, 1, 1, RowRecord.encode(row, entry, LogEntry.HEADER_LENGTH), 7);
    beginFrame();
    writeSection(0, 1, log, 0, false);
    int start = writer.getPosition();
    writeSection(0, 1, log, 0, false);
    byte[] section = Arrays.copyOfRange(writer.toByteArray(), start, writer.getPosition());
    readFrame(writer.putBytes(section, section.length).toByteArray());
    byte[] message = writer.putBytes(section, section.length).toByteArray();

    Exception exception = assertThrows(MalformedMessageException.class, () -> readFrame(message));
    assertTrue(exception.getMessage().contains("decompress to length=65"), exception.getMessage());
  }

  private void beginFrame() {
    sendTimeNs = random.nextLong(1L << 60);
    expectedSections.clear();
    plainLength = 0;
    frameWriter.beginFrame(sendTimeNs, true);
  }

  private void writeRandomFrame(int tableCount) {
    beginFrame();
    for (int count = random.nextInt(1, 8); count > 0; count--) {
      int epoch = random.nextInt(1, 4);
      LogTail log = logMemory.createLog(epoch, random.nextLong(1L << random.nextInt(1, 40)));
      double randomShare = random.nextInt(4) == 0 ? 1 : random.nextDouble(0.4);
      for (int entryCount = random.nextInt(12); entryCount > 0; entryCount--) {
        int length = LogEntry.HEADER_LENGTH;
        for (int rowCount = random.nextInt(4); rowCount > 0; rowCount--) {
          length = RowRecord.encode(createRow(tableCount, randomShare), entry, length);
        }
        epoch += random.nextInt(8) / 7;
        appendEntry(log, epoch, random.nextInt(-1, 2), length, sendTimeNs + entryCount / 4);
      }
      int closedOffsetNs = random.nextBoolean() ? FrameFormat.NOT_CLOSED : random.nextInt(-1, 2);
      writeSection(
          random.nextInt(PARTITION_COUNT), epoch, log, closedOffsetNs, random.nextBoolean());
      log.close();
    }
  }

  private RowData createRow(int tableCount, double randomShare) {
    row.setTableId(16 + 2 * random.nextInt(tableCount));
    int keyLength = random.nextInt(20) == 0 ? Limits.MAX_KEY_LENGTH : random.nextInt(1, 18);
    if (random.nextInt(3) == 0) {
      row.setKey(createBytes(keyLength, randomShare), keyLength);
    } else {
      row.setKey(random.nextInt(-1, 2));
    }
    int valueLength = random.nextBoolean() ? 25 : random.nextInt(300);
    row.setValue(createBytes(valueLength, randomShare), valueLength);
    row.setPresent(random.nextInt(8) > 0);
    return row;
  }

  private byte[] createBytes(int length, double randomShare) {
    byte[] bytes = new byte[length];
    for (int index = 0; index < length; index++) {
      bytes[index] = (byte) (random.nextDouble() < randomShare ? random.nextInt() : index);
    }
    return bytes;
  }

  private void appendEntry(
      LogTail log, int epoch, long routingKey, int length, long releaseTimeNs) {
    LogEntry.begin(entry, epoch, 1, 1, 0, routingKey);
    LogEntry.finish(entry, EntryKind.APPLIED, 0, length);
    log.append(entry, 0, length);
    log.setReleaseTimeNs(log.getLastIndex() - 1, log.getLastIndex(), releaseTimeNs);
  }

  private void writeSection(
      int partitionId, int epoch, LogTail log, int closedOffsetNs, boolean mayConflate) {
    LogRange entries = log.read(log.getBaseIndex(), log.getLastIndex(), new LogRange());
    assertTrue(frameWriter.hasSpace(entries));
    long lastIndex =
        frameWriter.writeSection(
            partitionId, epoch, entries, mayConflate, entries.getLastIndex(), closedOffsetNs);
    plainWriter.setPosition(0);
    assertEquals(lastIndex, plainEncoder.writeSection(entries, plainWriter, mayConflate));
    plainLength += plainWriter.getPosition();
    long closedNs =
        closedOffsetNs == FrameFormat.NOT_CLOSED ? Long.MIN_VALUE : sendTimeNs + closedOffsetNs;
    expectedSections.add(
        new Section(
            partitionId,
            epoch,
            closedNs,
            lastIndex,
            HexFormat.of().formatHex(plainWriter.toByteArray())));
  }

  private List<Section> readSections(byte[] message) {
    readFrame(message);
    List<Section> sections = new ArrayList<>();
    for (int index = 0; index < frame.getSectionCount(); index++) {
      Frame.Section section = frame.getSection(index);
      String range = HexFormat.of().formatHex(encodeRange(section.range));
      sections.add(
          new Section(
              section.partitionId,
              section.epoch,
              section.closedNs,
              section.range.getLastIndex(),
              range));
    }
    return sections;
  }

  private void readFrame(byte[] message) {
    MessageReader reader = wrapBytes(message);
    reader.getByte();
    frame.readFrom(reader);
  }

  private byte[] encodeRange(LogRange range) {
    plainWriter.setPosition(0);
    return range.writeTo(plainWriter).toByteArray();
  }

  private static MessageReader wrapBytes(byte[] bytes) {
    return new MessageReader(PARTITION_COUNT).wrap(new UnsafeBuffer(bytes), 0, bytes.length);
  }
}
