package io.stategrid.cli.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stategrid.Limits;
import io.stategrid.internal.schema.ComponentLayout;
import io.stategrid.internal.schema.RecordLayout;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.BufferOverflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Converts the values of a layout in the catalog, for which this process has no Java record. */
public final class ValueCodec {
  /** A prefix of every layout, so a table or a processor with it fits any catalog. */
  public record OpaqueValue() {}

  private static final byte[] ZEROS = new byte[Long.BYTES];

  private final List<ComponentLayout> components;
  private final int[] decimalPlaces;

  /** Creates the codec of a layout of the table or processor {@code ownerName}. */
  public ValueCodec(String ownerName, RecordLayout layout) {
    components = layout.components();
    // Such a price has its instrument's decimal places, whatever the layout says.
    decimalPlaces =
        components.stream()
            .mapToInt(component ->
                ownerName.startsWith("risk.")
                        && component.name().toLowerCase(Locale.ROOT).endsWith("price")
                    ? 0
                    : component.decimalPlaces())
            .toArray();
  }

  public List<String> listNames() {
    return components.stream().map(ComponentLayout::name).toList();
  }

  /** Adds one value for each component to {@code values}. A missing one is zero or empty. */
  public void decodeValue(byte[] bytes, int length, List<Object> values) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes, 0, length).order(ByteOrder.LITTLE_ENDIAN);
    for (int index = 0; index < components.size(); index++) {
      values.add(readComponent(index, buffer.hasRemaining() ? buffer : ByteBuffer.wrap(ZEROS)));
    }
  }

  /**
   * Encodes a JSON object. A component that it lacks is zero or empty.
   *
   * @throws IllegalArgumentException for an unknown name, or a value that does not fit exactly
   */
  public byte[] encodeValue(String json) {
    JsonNode object = parseObject(json);
    for (String name : object.propertyNames()) {
      if (!listNames().contains(name)) {
        throw new IllegalArgumentException("argument=" + name + " is not among " + listNames());
      }
    }
    ByteBuffer buffer = ByteBuffer.allocate(Limits.MAX_VALUE_LENGTH).order(ByteOrder.LITTLE_ENDIAN);
    for (int index = 0; index < components.size(); index++) {
      ComponentLayout component = components.get(index);
      JsonNode node = object.path(component.name());
      try {
        writeComponent(index, node, buffer);
      } catch (ArithmeticException | IllegalArgumentException _) {
        ComponentLayout expected =
            new ComponentLayout(
                component.name(), component.kind(), decimalPlaces[index], component.constants());
        throw new IllegalArgumentException(
            "value=%s does not fit the argument '%s'".formatted(node, expected));
      } catch (BufferOverflowException _) {
        throw new IllegalArgumentException(
            "the arguments exceed " + Limits.MAX_VALUE_LENGTH + " bytes");
      }
    }
    return Arrays.copyOf(buffer.array(), buffer.position());
  }

  private static JsonNode parseObject(String json) {
    try {
      JsonNode node =
          JsonMapper.builder()
              .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
              .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
              .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
              .build()
              .readTree(json);
      if (node.isObject()) {
        return node;
      }
      throw new IllegalArgumentException(
          "the arguments must be a JSON object, such as {\"amount\": 5}");
    } catch (JacksonException e) {
      throw new IllegalArgumentException(
          "the arguments are not JSON: " + e.getOriginalMessage(), e);
    }
  }

  private Object readComponent(int index, ByteBuffer buffer) {
    List<String> constants = components.get(index).constants();
    return switch (components.get(index).kind()) {
      case LONG -> scaleInteger(index, buffer.getLong());
      case INT -> scaleInteger(index, buffer.getInt());
      case SHORT -> scaleInteger(index, buffer.getShort());
      case BYTE -> scaleInteger(index, buffer.get());
      case DOUBLE -> buffer.getDouble();
      case FLOAT -> buffer.getFloat();
      case BOOLEAN -> buffer.get() != 0;
      case ENUM -> {
        int ordinal = Byte.toUnsignedInt(buffer.get());
        yield ordinal < constants.size() ? constants.get(ordinal) : Integer.toString(ordinal);
      }
      case STRING -> new String(readBytes(buffer), UTF_8);
      case BYTES -> readBytes(buffer);
    };
  }

  private Object scaleInteger(int index, long stored) {
    return decimalPlaces[index] == 0
        ? (Object) stored
        : BigDecimal.valueOf(stored, decimalPlaces[index]);
  }

  private static byte[] readBytes(ByteBuffer buffer) {
    byte[] bytes = new byte[Short.toUnsignedInt(buffer.getShort())];
    buffer.get(bytes);
    return bytes;
  }

  private void writeComponent(int index, JsonNode node, ByteBuffer buffer) {
    List<String> constants = components.get(index).constants();
    int scale = decimalPlaces[index];
    switch (components.get(index).kind()) {
      case LONG -> buffer.putLong(getNumber(node, scale).longValueExact());
      case INT -> buffer.putInt(getNumber(node, scale).intValueExact());
      case SHORT -> buffer.putShort(getNumber(node, scale).shortValueExact());
      case BYTE -> buffer.put(getNumber(node, scale).byteValueExact());
      case DOUBLE -> buffer.putDouble(convertNumber(node, BigDecimal::doubleValue));
      case FLOAT -> buffer.putFloat(convertNumber(node, BigDecimal::floatValue));
      case BOOLEAN -> {
        checkType(node.isMissingNode() || node.isBoolean());
        buffer.put((byte) (node.booleanValue(false) ? 1 : 0));
      }
      case ENUM -> {
        int ordinal = node.isMissingNode() ? 0 : constants.indexOf(getText(node));
        checkType(ordinal >= 0);
        buffer.put((byte) ordinal);
      }
      case STRING -> writeBytes(getText(node).getBytes(UTF_8), buffer);
      case BYTES -> writeBytes(Base64.getDecoder().decode(getText(node)), buffer);
    }
  }

  private static BigDecimal getNumber(JsonNode node, int scale) {
    checkType(node.isMissingNode() || node.isNumber());
    return node.isNumber() ? node.decimalValue().scaleByPowerOfTen(scale) : BigDecimal.ZERO;
  }

  /** Refuses a number unless the binary value, rounded to as many digits, equals it. */
  private static <T extends Number> T convertNumber(
      JsonNode node, Function<BigDecimal, T> converter) {
    BigDecimal number = getNumber(node, 0);
    T value = converter.apply(number);
    checkType(Double.isFinite(value.doubleValue()));
    BigDecimal rounded =
        new BigDecimal(value.doubleValue()).round(new MathContext(number.precision()));
    checkType(
        rounded.compareTo(number) == 0 || new BigDecimal(value.toString()).compareTo(number) == 0);
    return value;
  }

  /** Refuses an unpaired surrogate, which UTF-8 cannot encode. */
  private static String getText(JsonNode node) {
    checkType(node.isMissingNode() || node.isString());
    checkType(UTF_8.newEncoder().canEncode(node.stringValue("")));
    return node.stringValue("");
  }

  private static void checkType(boolean isValid) {
    if (!isValid) {
      throw new IllegalArgumentException("the value has another type");
    }
  }

  private static void writeBytes(byte[] bytes, ByteBuffer buffer) {
    buffer.putShort((short) bytes.length).put(bytes);
  }
}
