package io.stategrid.internal.schema;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/** Derives table and processor ids from names. The ids are part of the wire and file formats. */
public final class Identifiers {
  /** Lower ids are reserved for the grid's own tables and operations. */
  public static final int FIRST_USER_ID = 16;

  private static final Pattern NAME_PATTERN = Pattern.compile("[A-Za-z0-9_.-]{1,100}");

  private Identifiers() {}

  public static int computeTableId(String name, boolean isCopied) {
    return (computeId(checkName("table name", name)) & ~1) | (isCopied ? 0 : 1);
  }

  public static int computeProcessorId(String name, int version) {
    if (version < 1) {
      throw new IllegalArgumentException(
          "version=" + version + " of processor " + name + " must be at least 1");
    }
    return computeId(checkName("processor name", name) + "@" + version);
  }

  /** Returns {@code name} if it is safe in file names, logs and metric labels. */
  public static String checkName(String parameter, String name) {
    if (!NAME_PATTERN.matcher(name).matches()) {
      throw new IllegalArgumentException(
          parameter + "=" + name + " must have 1 to 100 ASCII letters, digits, '_', '.' or '-'");
    }
    return name;
  }

  /** Returns {@code retention} if a table may have it. */
  public static Duration checkRetention(String tableName, Duration retention) {
    if (!retention.isPositive() || retention.toDays() > 3650) {
      throw new IllegalArgumentException(
          "retention=%s of table %s must be positive, at most 3650 days"
              .formatted(retention, tableName));
    }
    return retention;
  }

  private static int computeId(String text) {
    CRC32C checksum = new CRC32C();
    checksum.update(text.getBytes(StandardCharsets.UTF_8));
    int id = (int) checksum.getValue() & Integer.MAX_VALUE;
    return id < FIRST_USER_ID ? id + FIRST_USER_ID : id;
  }
}
