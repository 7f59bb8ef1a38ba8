package io.stategrid.cli.operator;

import io.stategrid.cli.csv.Book;
import io.stategrid.cli.csv.ExportFiles;
import io.stategrid.cli.csv.PositionFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;

/**
 * When an export was read, and when its marks and FX rates were set, so that their import does not
 * renew them. It is beside the position file, because two exports of the same values must be equal.
 *
 * @param positionChecksum that of the position file
 * @param startTimeMs the export includes every execution before this time
 * @param endTimeMs it includes none after this time, also by a venue's clock
 * @param timesMsByBook the wall time of each book's oldest valid mark
 */
record MarkTimeFile(
    long positionChecksum,
    long startTimeMs,
    long endTimeMs,
    Map<String, Long> timesMsByBook,
    Map<String, Long> timesMsByCurrency) {
  static final MarkTimeFile NONE = new MarkTimeFile(0, 0, 0, Map.of(), Map.of());

  static Path getPath(Path positionFile) {
    return positionFile.resolveSibling(positionFile.getFileName() + ".marks.json");
  }

  /** Returns {@link #NONE} unless the position file has its own beside it. */
  static MarkTimeFile readFile(Path positionFile) throws IOException {
    MarkTimeFile file = ControlFile.readJson(getPath(positionFile), MarkTimeFile.class);
    return file != null && file.positionChecksum == ExportFiles.computeChecksum(positionFile)
        ? file
        : NONE;
  }

  /** Gives the books and the rates of {@code file} their times. */
  void applyTimes(PositionFile file) {
    for (Book book : file.books()) {
      book.setExportedMarkTimeMs(
          timesMsByBook.getOrDefault(
              file.names().formatBook(book.getId()), book.getExportedMarkTimeMs()));
    }
    file.names().getExportedRateTimesMs().replaceAll(timesMsByCurrency::getOrDefault);
  }

  static byte[] encodeFile(
      long positionChecksum, PositionFile content, long startTimeMs, long endTimeMs) {
    Map<String, Long> timesMsByBook = new TreeMap<>();
    content.books().stream()
        .filter(book -> book.getExportedMarkTimeMs() != 0)
        .forEach(book ->
            timesMsByBook.put(
                content.names().formatBook(book.getId()), book.getExportedMarkTimeMs()));
    Map<String, Long> timesMsByCurrency = new TreeMap<>();
    content
        .names()
        .getRatesByCurrency()
        .forEach((currency, rate) -> timesMsByCurrency.put(currency, rate.timeMs()));
    return ControlFile.encodeJson(
        new MarkTimeFile(
            positionChecksum, startTimeMs, endTimeMs, timesMsByBook, timesMsByCurrency));
  }
}
