package io.stategrid.cli.query;

import java.io.IOException;
import java.io.Writer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes rows as they come. A value is a number, a boolean, a string, a byte array or null. */
public interface RowWriter {
  /** The output formats. */
  enum Format {
    JSON,
    CSV;

    /** Returns a writer that writes nothing before its first row, or {@link #finishRows}. */
    public RowWriter createWriter(Writer output, List<String> columnNames) {
      return this == JSON
          ? new JsonRowWriter(output, columnNames)
          : new CsvRowWriter(output, columnNames);
    }
  }

  /** Returns one row as a JSON object. */
  static String formatJsonObject(
      List<String> columnNames, List<? extends @Nullable Object> values) {
    return JsonRowWriter.appendObject(new StringBuilder(), columnNames, values).toString();
  }

  void writeRow(List<? extends @Nullable Object> values) throws IOException;

  /** Completes and flushes the output. Without this call, it may stay incomplete. */
  void finishRows() throws IOException;
}
