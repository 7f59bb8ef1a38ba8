package io.stategrid.internal.schema;

import static io.stategrid.ErrorAssertions.assertInvalidArgument;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.management.ThreadMXBean;
import io.stategrid.BytesField;
import io.stategrid.GridException;
import io.stategrid.Limits;
import io.stategrid.LongField;
import io.stategrid.Schema;
import io.stategrid.Table;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.stream.IntStream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.Size;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class ValueBufferTest {
  enum Side {
    BUY,
    SELL
  }

  record Numbers(long a, int b, short c, byte d, double e, float f, boolean g, Side side) {}

  record OldOrder(long quantity, String account) {}

  record Order(long quantity, String account, long price, String venue) {}

  @SuppressWarnings("ArrayRecordComponent") // The array is the subject of the test.
  record Blob(byte[] content, int tag) {}

  private static final Table<Order> ORDERS = Table.of("orders", Order.class);
  private static final Schema<Order> SCHEMA = ORDERS.getSchema();
  private static final Schema<OldOrder> OLD_SCHEMA = Schema.of(OldOrder.class);
  private static final Schema<Numbers> NUMBERS = Schema.of(Numbers.class);
  private static final LongField<Order> PRICE = SCHEMA.getLongField("price");
  private static final BytesField<Order> ACCOUNT = SCHEMA.getBytesField("account");
  private static final BytesField<Order> VENUE = SCHEMA.getBytesField("venue");

  @Provide
  Arbitrary<Order> generateOrders() {
    Arbitrary<String> texts =
        Arbitraries.of("", "a", "é", "€", "😀", "x".repeat(70))
            .list()
            .ofMaxSize(5)
            .map(parts -> String.join("", parts));
    return Combinators.combine(Arbitraries.longs(), texts, Arbitraries.longs(), texts)
        .as(Order::new);
  }

  @Provide
  Arbitrary<Numbers> generateNumbers() {
    return Combinators.combine(
            Arbitraries.longs(),
            Arbitraries.integers(),
            Arbitraries.shorts(),
            Arbitraries.bytes(),
            Arbitraries.doubles(),
            Arbitraries.floats(),
            Arbitraries.of(false, true),
            Arbitraries.of(Side.class))
        .as(Numbers::new);
  }

  @Test
  void encodesComponentsInDeclarationOrder() {
    assertEquals(
        "0100000000000000" + "02000000" + "0300" + "ff" + "000000000000f03f" + "0000803f" + "0101",
        HexFormat.of()
            .formatHex(
                encodeRecord(
                    NUMBERS, new Numbers(1, 2, (short) 3, (byte) -1, 1, 1, true, Side.SELL))));
    assertEquals(
        "0100000000000000" + "0200c3a9" + "0200000000000000" + "0000",
        HexFormat.of().formatHex(encodeRecord(SCHEMA, new Order(1, "é", 2, ""))));
  }

  @Property(seed = "1")
  void roundTripsNumbers(@ForAll("generateNumbers") Numbers numbers) {
    ValueBuffer<Numbers> value = wrapBytes(NUMBERS, encodeRecord(NUMBERS, numbers));
    assertEquals(numbers, value.get());
    assertEquals(numbers.c(), value.getInt(NUMBERS.getIntField("c")));
    assertEquals(numbers.f(), value.getDouble(NUMBERS.getDoubleField("f")));
    assertEquals(numbers.g(), value.getBoolean(NUMBERS.getBooleanField("g")));
    assertEquals(numbers.side(), value.getEnum(NUMBERS.getEnumField("side", Side.class)));
  }

  @Property(seed = "1")
  void roundTripsByteArrays(@ForAll byte[] content, @ForAll int tag) {
    Schema<Blob> schema = Schema.of(Blob.class);
    Blob decoded = wrapBytes(schema, encodeRecord(schema, new Blob(content, tag))).get();
    assertArrayEquals(content, decoded.content());
    assertEquals(tag, decoded.tag());
  }

  @Property(seed = "1")
  void encodingIsIndependentOfEarlierContent(
      @ForAll("generateOrders") Order first, @ForAll("generateOrders") Order second) {
    ValueBuffer<Order> value = wrapBytes(SCHEMA, encodeRecord(SCHEMA, first));
    value.set(second);
    assertArrayEquals(encodeRecord(SCHEMA, second), copyEncoding(value));
    assertEquals(second.venue(), value.copyString(VENUE, new StringBuilder("old")).toString());
  }

  @Property(seed = "1")
  void oldSchemaPreservesAppendedComponents(
      @ForAll("generateOrders") Order order, @ForAll("generateOrders") Order change) {
    ValueBuffer<OldOrder> oldValue = wrapBytes(OLD_SCHEMA, encodeRecord(SCHEMA, order));
    oldValue.set(new OldOrder(change.quantity(), change.account()));
    assertEquals(
        new Order(change.quantity(), change.account(), order.price(), order.venue()),
        wrapBytes(SCHEMA, copyEncoding(oldValue)).get());
  }

  @Test
  void newSchemaReadsMissingComponentsAsZero() {
    ValueBuffer<Order> value = wrapBytes(SCHEMA, encodeRecord(OLD_SCHEMA, new OldOrder(1, "a")));
    assertEquals(new Order(1, "a", 0, ""), value.get());
    value.setString(VENUE, "v");
    assertEquals(new Order(1, "a", 0, "v"), value.get());
  }

  @Property(seed = "1")
  void setterChangesOneComponentOfArbitraryBytes(
      @ForAll @Size(max = 40) byte[] bytes, @ForAll long price) {
    ValueBuffer<Order> value = wrapBytes(SCHEMA, bytes);
    Order before = value.get();
    value.setLong(PRICE, price);
    assertEquals(
        new Order(before.quantity(), before.account(), price, before.venue()), value.get());
    value = wrapBytes(SCHEMA, bytes);
    value.setString(ACCOUNT, "account");
    assertEquals(
        new Order(before.quantity(), "account", before.price(), before.venue()), value.get());
  }

  @Test
  void setterCreatesAbsentRowWithZeroValues() {
    RowBuffer<Order> row = new RowBuffer<>(ORDERS);
    assertFalse(row.exists() || row.isModified());
    row.set(new Order(1, "a", 2, "v"));
    row.getData().setPresent(false);
    row.resetModified();
    assertEquals(new Order(0, "", 0, ""), row.get());
    row.setLong(PRICE, 3);
    assertTrue(row.exists() && row.isModified());
    assertEquals(new Order(0, "", 3, ""), row.get());
    row.resetModified();
    row.delete();
    assertTrue(!row.exists() && row.isModified());
  }

  @Test
  void enforcesValueLengthLimitOnFinalContent() {
    String longest = "x".repeat(Limits.MAX_VALUE_LENGTH - 20);
    ValueBuffer<Order> value = new ValueBuffer<>(SCHEMA);
    value.set(new Order(1, "", 2, longest));
    value.set(new Order(1, longest, 2, ""));
    assertInvalidArgument("value length=16385 of Order", () -> value.setString(VENUE, "v"));
    assertEquals(new Order(1, longest, 2, ""), value.get());
  }

  @Test
  void rejectsInvalidComponents() {
    ValueBuffer<Numbers> numbers = new ValueBuffer<>(NUMBERS);
    assertInvalidArgument("d=128", () -> numbers.setInt(NUMBERS.getIntField("d"), 128));
    assertEquals(
        "Order.venue must not be null",
        assertThrows(
                NullPointerException.class, () -> encodeRecord(SCHEMA, new Order(1, "", 2, null)))
            .getMessage());
    byte[] bytes = new byte[29];
    bytes[28] = 2;
    String message = assertThrows(GridException.class, wrapBytes(NUMBERS, bytes)::get).getMessage();
    assertTrue(message.contains("side has ordinal=2"), message);
  }

  @Test
  void encodesKeysOfOneTo255Bytes() {
    RowBuffer<Order> row = new RowBuffer<>(ORDERS);
    String longest = "€".repeat(85);
    assertArrayEquals(
        longest.getBytes(StandardCharsets.UTF_8),
        Arrays.copyOf(row.setKey(longest).getData().getKeyBytes(), 255));
    assertInvalidArgument("key length=256 bytes", () -> row.setKey(longest + "a"));
    assertInvalidArgument("key length=0", () -> row.setKey(""));
    assertInvalidArgument("unpaired surrogate at index=1", () -> row.setKey("a\ud83d"));
  }

  @Test
  void accessorsDoNotAllocate() {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    RowBuffer<Order> row = new RowBuffer<>(ORDERS);
    StringBuilder text = new StringBuilder();
    Runnable access =
        () -> {
          row.setKey("key").setString(ACCOUNT, "é€");
          row.setLong(PRICE, row.getLong(PRICE) + row.copyString(ACCOUNT, text).length());
          row.delete();
        };
    access.run();
    int iterationCount = 100_000;
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    for (int iteration = 0; iteration < iterationCount; iteration++) {
      access.run();
    }
    assertEquals(0, (threads.getCurrentThreadAllocatedBytes() - startBytes) / iterationCount);
  }

  private static <T> byte[] encodeRecord(Schema<T> schema, T record) {
    ValueBuffer<T> value = new ValueBuffer<>(schema);
    value.set(record);
    return copyEncoding(value);
  }

  private static byte[] copyEncoding(ValueBuffer<?> value) {
    return Arrays.copyOf(value.getData().getValueBytes(), value.getData().getValueLength());
  }

  /**
   * Returns a value with {@code bytes}, followed in its buffer by nonzero bytes of older content.
   */
  private static <T> ValueBuffer<T> wrapBytes(Schema<T> schema, byte[] bytes) {
    ValueBuffer<T> value = new ValueBuffer<>(schema);
    Arrays.fill(value.getData().getValueBytes(), (byte) -1);
    value.getData().setValue(new UnsafeBuffer(bytes), 0, bytes.length);
    return value;
  }

  @Test
  void setterThatThrowsChangesNothing() {
    RowBuffer<Order> row = new RowBuffer<>(ORDERS);
    byte[] oversized = new byte[Limits.MAX_VALUE_LENGTH];
    Order refused = new Order(2, "b", 2, "x".repeat(Limits.MAX_VALUE_LENGTH));
    assertInvalidArgument("limit", () -> row.setBytes(VENUE, oversized, 0, oversized.length));
    assertInvalidArgument("limit", () -> row.set(refused));
    assertFalse(row.exists());
    assertFalse(row.isModified());

    Order stored = new Order(1, "a", 1, "XNAS");
    row.set(stored);
    row.resetModified();
    assertInvalidArgument("limit", () -> row.setString(VENUE, refused.venue()));
    assertInvalidArgument("limit", () -> row.set(refused));
    assertEquals(stored, row.get());
    assertFalse(row.isModified());
  }

  @Test
  void refusedReadHasNoVersion() {
    RowBuffer<Order> row = new RowBuffer<>(ORDERS);
    row.getData().invalidate();
    assertThrows(IllegalStateException.class, row::getVersion);
  }

  @Test
  void copyStringIsReadThatOtherThreadsMayOverlap() {
    RowBuffer<Order> row = new RowBuffer<>(ORDERS);
    row.set(new Order(1, "account-é", 1, "XNAS"));
    long stamp = row.getStamp();
    IntStream.range(0, 100_000)
        .parallel()
        .forEach(index ->
            assertEquals(
                index % 2 == 0 ? "account-é" : "XNAS",
                row.copyString(index % 2 == 0 ? ACCOUNT : VENUE, new StringBuilder()).toString()));
    assertEquals(stamp, row.getStamp());
  }
}
