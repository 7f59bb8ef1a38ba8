package io.stategrid.cli.csv;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Collects the errors of a CSV file by line. */
final class FileErrors {
  interface Parser<T> {
    T parseFile() throws IOException;
  }

  private static final long MAX_FILE_LENGTH = 2L << 30;
  private static final int MAX_LISTED_COUNT = 50;

  private final List<String> errors = new ArrayList<>();
  private long errorCount;
  private @Nullable CsvRecord footer;

  /** Runs {@code parser}, and names {@code file} in the errors of its size, syntax or I/O. */
  static <T> T parseFile(Path file, Parser<T> parser) {
    try {
      if (!Files.isRegularFile(file)) {
        throw new IllegalArgumentException(file + " does not exist or is not a regular file");
      }
      if (Files.size(file) > MAX_FILE_LENGTH) {
        throw new IllegalArgumentException(file + " exceeds the limit of 2 GiB; split it by book");
      }
      return parser.parseFile();
    } catch (CsvParseException e) {
      String cause = e.getCause() == null ? "" : ": " + e.getCause().getMessage();
      throw new IllegalArgumentException(file + " is not valid CSV: " + e.getMessage() + cause, e);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + file, e);
    }
  }

  /** Checks the header and the text above it, passes on each row, and throws if any is invalid. */
  void readRecords(CsvLayout layout, CurrencyCheck currencies, Consumer<CsvRecord> rowReader)
      throws IOException {
    for (CsvRecord record :
        layout.format().ignoresPreamble ? List.<CsvRecord>of() : layout.preamble()) {
      runCheck(record, () -> HeaderCheck.checkPreamble(layout, record, currencies));
    }
    for (ColumnTitle title : layout.titles()) {
      runCheck(layout.header(), () -> HeaderCheck.checkTitle(layout, title, currencies));
    }
    try (Stream<CsvRecord> records = layout.openRecordsAndProse()) {
      records.forEachOrdered(record -> {
        if (CsvLayout.isProse(record)) {
          footer = record;
          runCheck(record, () -> HeaderCheck.checkFooter(record));
          return;
        }
        if (footer != null) {
          addError(
              footer,
              "it is text between rows, which may change the meaning of those below; remove it, or"
                  + " pass --footer-rows if it begins the footer");
          footer = null;
        }
        if (layout.hasExtraFields(record)) {
          addError(
              record,
              "it has more fields than the header; quote a value that contains '%c'"
                  .formatted(layout.separator()));
        } else {
          runCheck(record, () -> rowReader.accept(record));
        }
      });
    }
    throwIfInvalid(layout.file());
  }

  void runCheck(CsvRecord record, Runnable check) {
    try {
      check.run();
    } catch (IllegalArgumentException e) {
      addError(record, e.getMessage());
    }
  }

  void addError(CsvRecord record, @Nullable String message) {
    addError(record.getStartingLineNumber(), message);
  }

  void addError(long lineNumber, @Nullable String message) {
    if (++errorCount <= MAX_LISTED_COUNT) {
      errors.add("line " + lineNumber + ": " + message);
    }
  }

  void throwIfInvalid(Path file) {
    if (errorCount > 0) {
      throw new IllegalArgumentException(
          "%s is invalid, with errorCount=%d; nothing was imported%n%s%s"
              .formatted(
                  file,
                  errorCount,
                  String.join("\n", errors),
                  errorCount > errors.size() ? "\n..." : ""));
    }
  }
}
