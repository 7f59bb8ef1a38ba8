package io.stategrid.internal.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.internal.platform.Capacities;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** The rows of a table with a retention, through {@link ReplicaRows}. */
class PackedRowsTest {
  private static final int TABLE_ID = 17;
  private static final String[] ALPHABETS = {
    "0123456789", "0123456789abcdef", "0123456789ABCDEF-", "01.:/_ ", "aZ9-.", "a~\0", "\0\u00ff-0"
  };

  /** {@code text} is empty for the long key {@code number}. */
  private record Key(long routingKey, String text, long number) {
    static Key ofText(long routingKey, String text) {
      return new Key(routingKey, text, 0);
    }

    RowData selectIn(RowData row) {
      row.setTableId(TABLE_ID);
      if (text.isEmpty()) {
        row.setKey(number);
      } else {
        row.setKey(text.getBytes(ISO_8859_1), text.length());
      }
      return row;
    }
  }

  private record Content(long version, String value) {}

  private final Map<Key, Content> model = new HashMap<>();
  private final RowData row = new RowData();
  private final UnsafeBuffer chunk = new UnsafeBuffer(new byte[RowCursor.MIN_CAPACITY]);
  private MemoryPool pool = new MemoryPool(Capacities.SMALL, 0);
  private ReplicaRows rows = createRows();
  private long lastVersion;

  static IntStream getSeeds() {
    return ReplicaRowsTest.getSeeds();
  }

  @AfterEach
  void closePool() {
    pool.close();
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void matchesModelThroughWritesDeletesAndExpiry(int seed) {
    if (seed % 4 == 0) {
      useStandardCapacities();
    }
    SplittableRandom random = new SplittableRandom(seed);
    List<Key> keys = new ArrayList<>(List.of(createKey(random)));
    for (int phase = 0; phase < 6; phase++) {
      int newKeyPercent = random.nextBoolean() ? 95 : random.nextInt(100);
      int deletePercent = random.nextInt(100);
      pool.getWriteBatch().begin();
      for (int step = 0; step < 2500; step++) {
        if (random.nextInt(100) < newKeyPercent) {
          keys.add(createKey(random));
          writeRow(keys.getLast(), createValue(random));
        } else {
          Key key = keys.get(random.nextInt(keys.size()));
          writeRow(key, random.nextInt(100) < deletePercent ? null : createValue(random));
        }
        if (random.nextInt(20) == 0) {
          Key key = keys.get(random.nextInt(keys.size()));
          assertEquals(model.get(key), readRow(rows, key), key::toString);
        }
      }
      pool.getWriteBatch().end();

      long maxVersion = random.nextLong(lastVersion);
      int removedCount = 0;
      for (int call = random.nextInt(300); call > 0; call--) {
        removedCount += rows.removeExpired(TABLE_ID, maxVersion, 20);
      }
      int previousSize = model.size();
      model
          .entrySet()
          .removeIf(e -> e.getValue().version() <= maxVersion && readRow(rows, e.getKey()) == null);
      assertEquals(previousSize - model.size(), removedCount);
      keys.forEach(key -> assertEquals(model.get(key), readRow(rows, key), key::toString));
      assertScanMatchesModel();
    }

    rows.close();
    assertEquals(0, pool.getFootprintByteCount());
    assertEquals(0, pool.getRowBytes());
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void replayOverFuzzySnapshotRestoresEveryRow(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Key> keys = new ArrayList<>();
    for (int count = 0; count < 4000; count++) {
      keys.add(createKey(random));
      writeRow(keys.getLast(), createValue(random));
    }

    ReplicaRows loadedRows = new ReplicaRows(pool);
    List<Runnable> log = new ArrayList<>();
    long expiredVersion = 0;
    for (RowCursor cursor = rows.openCursor(_ -> true); !cursor.isDone(); ) {
      loadChunk(cursor, loadedRows);
      // More rows than one chunk holds are added each time, and the scan still ends.
      for (int step = 0; step < 600; step++) {
        Key key = step % 4 == 0 ? keys.get(random.nextInt(keys.size())) : createKey(random);
        UnsafeBuffer record = writeRow(key, step % 8 == 0 ? null : createValue(random));
        long version = lastVersion;
        log.add(() -> loadedRows.apply(key.routingKey(), record, 0, version));
      }
      expiredVersion = Math.min(2000, expiredVersion + random.nextInt(600));
      rows.removeExpired(TABLE_ID, expiredVersion, 1000);
    }
    log.forEach(Runnable::run);

    keys.stream()
        .filter(key -> !model.containsKey(key))
        .forEach(key -> assertNull(readRow(loadedRows, key)));
    for (Map.Entry<Key, Content> entry : model.entrySet()) {
      if (entry.getValue().version() > expiredVersion) {
        assertEquals(entry.getValue(), readRow(loadedRows, entry.getKey()));
      }
    }
  }

  @Test
  void distinguishesKeysWithSameHashInIndex() {
    Map<Long, Key> keysByHash = new HashMap<>();
    int collisionCount = 0;
    for (int number = 0; collisionCount < 6; number++) {
      // The keys differ in their text, or only in their routing key.
      Key key = collisionCount < 3 ? Key.ofText(1, "E" + number) : Key.ofText(number, "E");
      long hash = KeyHash.getHash(key.routingKey(), key.selectIn(row), pool.getHashSeed());
      Key other = keysByHash.put(hash >>> PackedIndex.LOCATION_BITS, key);
      if (other != null) {
        collisionCount++;
        writeRow(other, new byte[] {1});
        assertNull(readRow(rows, key));
        writeRow(key, new byte[] {2});
        assertEquals(model.get(other), readRow(rows, other));
        writeRow(other, null);
        assertEquals(model.get(key), readRow(rows, key));
        keysByHash.clear();
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "%08d, 26",
    "XNYS-20270108-%012d, 26",
    "FIX.4.4:GATEWAY->VENUE/20270108/%d, 28",
    ", 40"
  })
  void storesIdsInBoundedMemoryAlsoAfterLoadingSnapshot(
      @Nullable String format, int maxBytesPerId) {
    useStandardCapacities();
    SplittableRandom random = new SplittableRandom(1);
    int idCount = 100_000;
    for (int number = 0; number < idCount; number++) {
      String id = format == null ? createUuid(random) : format.formatted(number);
      applyRow(Key.ofText(random.nextInt(50), id), createTrade(random));
      lastVersion += 9;
    }
    long byteCount = pool.getAllocatedByteCount();
    assertTrue(byteCount < (long) maxBytesPerId * idCount, "byteCount=" + byteCount);
    assertEquals(byteCount, pool.getRowBytes(), byteCount / 10.0);

    ReplicaRows loadedRows = new ReplicaRows(pool);
    for (RowCursor cursor = rows.openCursor(_ -> true); !cursor.isDone(); ) {
      loadChunk(cursor, loadedRows);
    }
    assertEquals(rows.getByteCount(), loadedRows.getByteCount());
    assertEquals(2 * byteCount, pool.getAllocatedByteCount(), byteCount / 100.0);
    // The loaded rows expire in the order of their writes too.
    assertEquals(
        idCount / 2, loadedRows.removeExpired(TABLE_ID, lastVersion / 2, Integer.MAX_VALUE), 2000);
  }

  @Test
  void memoryStaysFlatUnderConstantInsertAndExpiry() {
    SplittableRandom random = new SplittableRandom(1);
    int retainedCount = 10_000;
    long steadyFootprint = 0;
    for (int number = 0; number < 20 * retainedCount; number++) {
      applyRow(Key.ofText(1, createUuid(random)), createTrade(random));
      if (number % 43 == 0) {
        // The expired version rises 16 times per retention.
        rows.removeExpired(TABLE_ID, number / 625 * 625L - retainedCount, 256);
      }
      if (number < 3 * retainedCount) {
        steadyFootprint = Math.max(steadyFootprint, pool.getFootprintByteCount());
      }
    }
    assertTrue(rows.getRowCount() < 1.1 * retainedCount, "rowCount=" + rows.getRowCount());
    assertTrue(pool.getFootprintByteCount() < 1.2 * steadyFootprint);
    assertTrue(rows.findTableIds().anyMatch(tableId -> tableId == TABLE_ID));

    rows.removeExpired(TABLE_ID, Long.MAX_VALUE, Integer.MAX_VALUE);
    assertFalse(rows.findTableIds().anyMatch(tableId -> tableId == TABLE_ID));
    assertTrue(pool.getAllocatedByteCount() < steadyFootprint / 10);
  }

  @Test
  void memoryStaysBoundedWhenRowsAreWrittenAgainOrDeletedLongBeforeExpiry() {
    SplittableRandom random = new SplittableRandom(1);
    for (int number = 0; number < 200_000; number++) {
      applyRow(new Key(1, "", number % 100), createTrade(random));
      Key key = new Key(2, "", number);
      applyRow(key, createTrade(random));
      if (number % 200 != 0) {
        applyRow(key, null);
      }
    }
    assertEquals(1101, rows.getRowCount());
    assertTrue(pool.getFootprintByteCount() < 250_000, "footprint=" + pool.getFootprintByteCount());
  }

  private void useStandardCapacities() {
    pool.close();
    pool = new MemoryPool(Capacities.STANDARD, 0);
    rows = createRows();
  }

  private ReplicaRows createRows() {
    ReplicaRows newRows = new ReplicaRows(pool);
    RowData expiryState = new RowData();
    expiryState.setTableId(ReplicaRows.SYSTEM_TABLE_ID);
    expiryState.setKey(TABLE_ID);
    newRows.apply(0, encodeRecord(expiryState, new byte[0]), 0, 0);
    return newRows;
  }

  private static Key createKey(SplittableRandom random) {
    long routingKey = random.nextInt(4) == 0 ? random.nextLong() : random.nextInt(3);
    String uuid = createUuid(random);
    return switch (random.nextInt(7)) {
      case 0 -> new Key(routingKey, "", random.nextLong() >> random.nextInt(64));
      case 1 -> Key.ofText(routingKey, uuid);
      case 2 -> Key.ofText(routingKey, uuid.toUpperCase(Locale.ROOT).substring(random.nextInt(30)));
      case 3 -> Key.ofText(routingKey, createText(random, 3) + uuid);
      case 4 ->
          Key.ofText(routingKey, "VENUE-" + random.nextInt(40) + "-" + random.nextInt(1 << 20));
      default -> Key.ofText(routingKey, createText(random, random.nextInt(30) == 0 ? 255 : 40));
    };
  }

  private static String createText(SplittableRandom random, int maxLength) {
    String alphabet = ALPHABETS[random.nextInt(ALPHABETS.length)];
    int[] characters =
        random
            .ints(1 + random.nextInt(maxLength), 0, alphabet.length())
            .map(alphabet::charAt)
            .toArray();
    return new String(characters, 0, characters.length);
  }

  private static String createUuid(SplittableRandom random) {
    return new UUID(random.nextLong(), random.nextLong()).toString();
  }

  /** Returns a record of small integers, or zeros with any density of random bytes. */
  private static byte[] createValue(SplittableRandom random) {
    if (random.nextBoolean()) {
      return createTrade(random);
    }
    byte[] value = new byte[random.nextInt(random.nextInt(8) == 0 ? 300 : 40)];
    int maxGap = 1 << random.nextInt(7);
    for (int index = random.nextInt(maxGap);
        index < value.length;
        index += 1 + random.nextInt(maxGap)) {
      value[index] = (byte) random.nextInt();
    }
    return value;
  }

  private static byte[] createTrade(SplittableRandom random) {
    return ByteBuffer.allocate(19)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putLong(random.nextInt(50_000))
        .putLong(random.nextInt(-2000, 2000))
        .put((byte) 1)
        .array();
  }

  /** Writes the row, or deletes it if {@code value} is null, and returns the record. */
  private UnsafeBuffer writeRow(Key key, byte @Nullable [] value) {
    UnsafeBuffer record = applyRow(key, value);
    model.compute(
        key,
        (_, _) -> value == null ? null : new Content(lastVersion, HexFormat.of().formatHex(value)));
    return record;
  }

  private UnsafeBuffer applyRow(Key key, byte @Nullable [] value) {
    UnsafeBuffer record = encodeRecord(key.selectIn(new RowData()), value);
    rows.apply(key.routingKey(), record, 0, ++lastVersion);
    return record;
  }

  private static UnsafeBuffer encodeRecord(RowData absentRow, byte @Nullable [] value) {
    if (value != null) {
      absentRow.setValue(value, value.length);
    }
    UnsafeBuffer record = new UnsafeBuffer(new byte[RowRecord.getEncodedLength(absentRow)]);
    RowRecord.encode(absentRow, record, 0);
    return record;
  }

  private @Nullable Content readRow(ReplicaRows source, Key key) {
    return source.read(key.routingKey(), key.selectIn(row)) ? getContent(row.getVersion()) : null;
  }

  private Content getContent(long version) {
    return new Content(
        version, HexFormat.of().formatHex(row.getValueBytes(), 0, row.getValueLength()));
  }

  private void loadChunk(RowCursor cursor, ReplicaRows target) {
    int end = cursor.writeRows(chunk, 0, chunk.capacity());
    for (int item = 0; item < end; ) {
      int record = item + RowCursor.ITEM_HEADER_LENGTH;
      item = target.apply(chunk.getLong(item), chunk, record, chunk.getLong(item + Long.BYTES));
    }
  }

  private void assertScanMatchesModel() {
    Map<Key, Content> scanned = new HashMap<>();
    long byteCount = 0;
    for (RowCursor cursor = rows.openCursor(_ -> true); !cursor.isDone(); ) {
      int end = cursor.writeRows(chunk, 0, chunk.capacity());
      byteCount += end;
      for (int item = 0, next; item < end; item = next) {
        next = RowRecord.decode(chunk, item + RowCursor.ITEM_HEADER_LENGTH, row);
        String text = new String(row.getKeyBytes(), 0, row.getKeyLength(), ISO_8859_1);
        Key key = new Key(chunk.getLong(item), text, row.getLongKey());
        if (row.getTableId() == TABLE_ID) {
          assertNull(scanned.put(key, getContent(chunk.getLong(item + Long.BYTES))));
        }
      }
    }
    assertEquals(model, scanned);
    assertEquals(model.size() + 1, rows.getRowCount());
    assertEquals(byteCount, rows.getByteCount());
  }
}
