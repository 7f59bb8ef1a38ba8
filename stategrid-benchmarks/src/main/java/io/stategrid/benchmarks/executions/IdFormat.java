package io.stategrid.benchmarks.executions;

import java.util.HexFormat;
import java.util.SplittableRandom;
import java.util.UUID;

/** The kinds of execution ids that venues and the FIX gateway use. */
enum IdFormat {
  /** A long of the fill processor: one of 64 sources in the high bits, and a counter. */
  NUMERIC,
  /** A counter of 8 or more decimal digits. */
  DECIMAL,
  /** One of 12 venues, a date and a counter, such as {@code XNYS-20270108-000012345678}. */
  PREFIXED,
  /** 16 random hexadecimal digits. */
  HEX_16,
  /** 40 random hexadecimal digits. */
  HEX_40,
  /** 24 random letters and digits. */
  ALPHANUMERIC_24,
  RANDOM_UUID,
  /** All of the string formats above, at random. */
  MIXED,
  /** The UUID that the gateway derives from any ExecID, in a report with the order's totals. */
  GATEWAY;

  private static final IdFormat[] MIXED_FORMATS = {
    DECIMAL, PREFIXED, HEX_16, HEX_40, ALPHANUMERIC_24, RANDOM_UUID
  };
  private static final String[] VENUES =
      "XNYS XNAS ARCX BATS EDGX IEXG XLON XETR XPAR XCME XEUR XTKS".split(" ", -1);
  private static final String ALPHANUMERICS =
      "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ";
  private static final HexFormat HEX = HexFormat.of().withUpperCase();

  static long computeNumericId(long number, SplittableRandom random) {
    return random.nextLong(64) << 48 | number;
  }

  /** Returns the id of the execution {@code number}, which has seeded {@code random}. */
  String formatId(long number, SplittableRandom random) {
    return switch (this) {
      case NUMERIC -> Long.toString(computeNumericId(number, random));
      case DECIMAL -> Long.toString(10_000_000 + number);
      case PREFIXED -> {
        int venue = random.nextInt(VENUES.length);
        long counter = 1_000_000_000_000L + venue * 7_654_321_987L + number;
        yield VENUES[venue] + "-20270108-" + Long.toString(counter).substring(1);
      }
      case HEX_16 -> HEX.toHexDigits(random.nextLong());
      case HEX_40 ->
          HEX.toHexDigits(random.nextLong())
              + HEX.toHexDigits(random.nextLong())
              + HEX.toHexDigits(random.nextInt());
      case ALPHANUMERIC_24 -> {
        char[] characters = new char[24];
        for (int index = 0; index < characters.length; index++) {
          characters[index] = ALPHANUMERICS.charAt(random.nextInt(ALPHANUMERICS.length()));
        }
        yield new String(characters);
      }
      case RANDOM_UUID, GATEWAY -> new UUID(random.nextLong(), random.nextLong()).toString();
      case MIXED -> MIXED_FORMATS[random.nextInt(MIXED_FORMATS.length)].formatId(number, random);
    };
  }
}
