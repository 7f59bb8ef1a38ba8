package io.stategrid.internal.config;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Each method throws an {@link IllegalArgumentException} that names the setting and its text. */
public final class SettingParser {
  private static final Pattern DURATION_PATTERN =
      Pattern.compile("(\\d{1,19}(?:\\.\\d{1,9})?)\\s*(ns|us|µs|ms|s|m|min|h|d)");
  private static final Pattern ADDRESS_PATTERN =
      Pattern.compile("(\\[[0-9A-Fa-f:.]+]|[^:\\s]+):(\\d{1,5})");
  private static final Pattern HOST_NAME_PATTERN = Pattern.compile("(?![\\d.]+$)[\\w.-]+");
  private static final Pattern LIST_SEPARATOR = Pattern.compile("[,;\\s]+");
  private static final Pattern BYTE_COUNT_PATTERN =
      Pattern.compile("(\\d{1,15}(?:\\.\\d{1,9})?)\\s*(?:([kmgt])(?:i?b)?|b)");
  private static final int MAX_PORT = 65535;

  private SettingParser() {}

  public static int parseInt(String name, String text) {
    try {
      return Integer.parseInt(text.strip());
    } catch (NumberFormatException e) {
      throw createError(name, text, "be a 32-bit integer");
    }
  }

  public static boolean parseBoolean(String name, String text) {
    return switch (text.strip().toLowerCase(Locale.ROOT)) {
      case "true", "yes", "on" -> true;
      case "false", "no", "off" -> false;
      default -> throw createError(name, text, "be true or false");
    };
  }

  /** Parses a constant's name in any letter case, with {@code -} or {@code _} between words. */
  public static <E extends Enum<E>> E parseEnum(String name, String text, Class<E> enumType) {
    for (E constant : enumType.getEnumConstants()) {
      if (constant.name().equalsIgnoreCase(text.strip().replace('-', '_'))) {
        return constant;
      }
    }
    String names = Arrays.toString(enumType.getEnumConstants()).toLowerCase(Locale.ROOT);
    throw createError(name, text, "be one of " + names);
  }

  /** Parses a decimal number with a unit, such as {@code 1.5ms}. Zero needs no unit. */
  public static Duration parseDuration(String name, String text) {
    String normalizedText = text.strip().toLowerCase(Locale.ROOT);
    if (normalizedText.equals("0")) {
      return Duration.ZERO;
    }
    Matcher matcher = DURATION_PATTERN.matcher(normalizedText);
    if (!matcher.matches()) {
      throw createError(name, text, "be a duration with a unit (ns, us, ms, s, m, h or d)");
    }
    TimeUnit unit =
        switch (matcher.group(2)) {
          case "ns" -> TimeUnit.NANOSECONDS;
          case "us", "µs" -> TimeUnit.MICROSECONDS;
          case "ms" -> TimeUnit.MILLISECONDS;
          case "s" -> TimeUnit.SECONDS;
          case "h" -> TimeUnit.HOURS;
          case "d" -> TimeUnit.DAYS;
          default -> TimeUnit.MINUTES;
        };
    BigDecimal nanos = new BigDecimal(matcher.group(1)).multiply(new BigDecimal(unit.toNanos(1)));
    try {
      return Duration.ofNanos(nanos.setScale(0, RoundingMode.HALF_UP).longValueExact());
    } catch (ArithmeticException e) {
      throw createError(name, text, "be shorter than 2^63 ns");
    }
  }

  /** Formats {@code duration} in the largest unit up to seconds that represents it exactly. */
  public static String formatDuration(Duration duration) {
    if (duration.toNanosPart() == 0) {
      return duration.toSeconds() + "s";
    }
    long nanos = TimeUnit.NANOSECONDS.convert(duration);
    if (nanos % 1_000_000 == 0) {
      return nanos / 1_000_000 + "ms";
    }
    return nanos % 1000 == 0 ? nanos / 1000 + "us" : nanos + "ns";
  }

  /** Parses a decimal number with a unit, such as {@code 1.5GiB}. All units are powers of 1024. */
  public static long parseByteCount(String name, String text) {
    Matcher matcher = BYTE_COUNT_PATTERN.matcher(text.strip().toLowerCase(Locale.ROOT));
    if (!matcher.matches()) {
      throw createError(name, text, "be a size with a unit (B, KiB, MiB, GiB or TiB)");
    }
    int exponent = matcher.group(2) == null ? 0 : 1 + "kmgt".indexOf(matcher.group(2));
    return (long) Math.scalb(Double.parseDouble(matcher.group(1)), 10 * exponent);
  }

  /** Formats a size for a message, with at most one decimal place. */
  public static String formatByteCount(long byteCount) {
    int exponent = Math.clamp((Long.SIZE - 1 - Long.numberOfLeadingZeros(byteCount)) / 10, 0, 3);
    String number =
        String.format(Locale.ROOT, "%.1f", Math.scalb((double) byteCount, -10 * exponent));
    return number.replace(".0", "") + List.of("B", "KiB", "MiB", "GiB").get(exponent);
  }

  /** Parses {@code host:port} or {@code [IPv6]:port}, and resolves the host. */
  public static InetSocketAddress parseAddress(String name, String text) {
    InetSocketAddress parsed = parseSeed(name, text);
    var address =
        parsed.isUnresolved()
            ? new InetSocketAddress(parsed.getHostString(), parsed.getPort())
            : parsed;
    if (address.isUnresolved()) {
      throw createError(name, text, "have a host name that can be resolved");
    }
    return address;
  }

  /** Parses as {@link #parseAddress} does, but leaves a host name unresolved. */
  public static InetSocketAddress parseSeed(String name, String text) {
    Matcher matcher = ADDRESS_PATTERN.matcher(text.strip());
    if (!matcher.matches() || Integer.parseInt(matcher.group(2)) > MAX_PORT) {
      throw createError(name, text, "have the form host:port, with a port of at most " + MAX_PORT);
    }
    String host = matcher.group(1);
    int port = Integer.parseInt(matcher.group(2));
    if (HOST_NAME_PATTERN.matcher(host).matches()) {
      return InetSocketAddress.createUnresolved(host, port);
    }
    try {
      return new InetSocketAddress(InetAddress.ofLiteral(host), port);
    } catch (IllegalArgumentException e) {
      throw createError(name, text, "have a valid IP address or host name");
    }
  }

  /** Returns whether {@code address} was made from a name, which may later resolve differently. */
  public static boolean hasHostName(InetSocketAddress address) {
    return address.isUnresolved()
        || !address.getHostString().equals(address.getAddress().getHostAddress());
  }

  /** Formats an address, by its IP if it is resolved, as {@link #parseAddress} accepts it. */
  public static String formatAddress(InetSocketAddress address) {
    String host =
        address.isUnresolved() ? address.getHostString() : address.getAddress().getHostAddress();
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + address.getPort();
  }

  /** Parses seeds that are separated by commas, semicolons or spaces. */
  public static List<InetSocketAddress> parseSeeds(String name, String text) {
    return parseList(text).stream().map(item -> parseSeed(name, item)).toList();
  }

  /** Splits {@code text} at commas, semicolons and white space. */
  public static List<String> parseList(String text) {
    return LIST_SEPARATOR.splitAsStream(text).filter(item -> !item.isEmpty()).toList();
  }

  /** Returns an error with the message {@code <name>=<value> must <requirement>}. */
  public static IllegalArgumentException createError(
      String name, Object value, String requirement) {
    Object text =
        switch (value) {
          case Duration duration -> formatDuration(duration);
          case InetSocketAddress address -> address.getHostString() + ":" + address.getPort();
          default -> value;
        };
    return new IllegalArgumentException(name + "=" + text + " must " + requirement);
  }
}
