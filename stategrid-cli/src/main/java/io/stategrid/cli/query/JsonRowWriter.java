package io.stategrid.cli.query;

import java.io.IOException;
import java.io.Writer;
import java.math.BigDecimal;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.io.JsonStringEncoder;

/** Writes a JSON array with one object on each line. */
final class JsonRowWriter implements RowWriter {
  private final Writer output;
  private final List<String> columnNames;
  private final StringBuilder line = new StringBuilder();
  private boolean hasRows;

  JsonRowWriter(Writer output, List<String> columnNames) {
    this.output = output;
    this.columnNames = columnNames;
  }

  @Override
  public void writeRow(List<? extends @Nullable Object> values) throws IOException {
    line.setLength(0);
    output.append(appendObject(line.append(hasRows ? ",\n" : "[\n"), columnNames, values));
    hasRows = true;
  }

  static StringBuilder appendObject(
      StringBuilder line, List<String> columnNames, List<? extends @Nullable Object> values) {
    line.append('{');
    for (int index = 0; index < values.size(); index++) {
      line.append(index == 0 ? "" : ",");
      appendString(line, columnNames.get(index));
      line.append(':');
      switch (values.get(index)) {
        case null -> line.append("null");
        case String text -> appendString(line, text);
        case byte[] bytes -> appendString(line, Base64.getEncoder().encodeToString(bytes));
        case BigDecimal number -> line.append(number.toPlainString());
        case Number number when !Double.isFinite(number.doubleValue()) ->
            appendString(line, number.toString());
        case Object other -> line.append(other);
      }
    }
    return line.append('}');
  }

  @Override
  public void finishRows() throws IOException {
    output.append(hasRows ? "\n]\n" : "[]\n").flush();
  }

  private static void appendString(StringBuilder line, String text) {
    JsonStringEncoder.getInstance().quoteAsString(text, line.append('"'));
    line.append('"');
  }
}
