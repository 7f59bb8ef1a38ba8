package io.stategrid.cli.query;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import java.io.IOException;
import java.io.Writer;
import java.math.BigDecimal;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes a header and rows. Text that a spreadsheet would evaluate gets a leading apostrophe. */
final class CsvRowWriter implements RowWriter {
  private static final String FORMULA_CHARACTERS = "=+-@";

  private final CsvWriter csv;

  CsvRowWriter(Writer output, List<String> columnNames) {
    csv = CsvWriter.builder().lineDelimiter(LineDelimiter.LF).build(output);
    csv.writeRecord(columnNames); // It stays in the buffer.
  }

  @Override
  public void writeRow(List<? extends @Nullable Object> values) {
    String[] cells = new String[values.size()];
    for (int index = 0; index < cells.length; index++) {
      cells[index] =
          switch (values.get(index)) {
            case null -> "";
            case String text -> needsApostrophe(text) ? "'" + text : text;
            case byte[] bytes -> Base64.getEncoder().encodeToString(bytes);
            case BigDecimal number -> number.toPlainString();
            case Object other -> other.toString();
          };
    }
    csv.writeRecord(cells);
  }

  @Override
  public void finishRows() throws IOException {
    csv.flush();
  }

  /** Text that begins with an apostrophe gets another, so that removing one restores any text. */
  private static boolean needsApostrophe(String text) {
    String stripped = text.stripLeading();
    return text.startsWith("'")
        || (!stripped.isEmpty() && FORMULA_CHARACTERS.indexOf(stripped.charAt(0)) >= 0);
  }
}
