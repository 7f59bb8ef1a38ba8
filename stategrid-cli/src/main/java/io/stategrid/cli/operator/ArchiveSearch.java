package io.stategrid.cli.operator;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.zip.GZIPInputStream;

/** Searches one book's lines in a {@link DecisionArchive}, and tracks which records it has seen. */
final class ArchiveSearch {
  private static final String GZIP_SUFFIX = ".gz";
  private static final String GAP_KIND = ",\"kind\":\"gap\"";
  private static final int MAX_LISTED_RANGE_COUNT = 10;

  private final String linePrefix;
  private final List<Path> skippedFiles = new ArrayList<>();

  /** The exclusive end of each run of searched record numbers, by its first number. */
  private final NavigableMap<Long, Long> searchedRanges = new TreeMap<>();

  /** {@code linePrefix} starts each line of the book, up to its number. */
  ArchiveSearch(String linePrefix) {
    this.linePrefix = linePrefix;
  }

  /** Returns the book's lines that pass {@code filter}, oldest first. */
  List<String> searchDirectory(Path directory, Predicate<String> filter) {
    List<String> lines = new ArrayList<>();
    Path currentPath = directory;
    try {
      for (Path file : DecisionArchive.listFiles(directory)) {
        currentPath = file;
        String name = file.getFileName().toString();
        if (name.endsWith(DecisionArchive.FILE_SUFFIX)) {
          searchStream(Files.newInputStream(file), filter, lines);
        } else if (!name.endsWith(DecisionArchive.FILE_SUFFIX + GZIP_SUFFIX)) {
          skippedFiles.add(file);
        } else if (Files.notExists(file.resolveSibling(name.replace(GZIP_SUFFIX, "")))) {
          // Beside its original, it may still be incomplete.
          try (InputStream compressed = Files.newInputStream(file)) {
            searchStream(new GZIPInputStream(compressed), filter, lines);
          }
        }
      }
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot read the archive's " + currentPath, exception);
    }
    return lines;
  }

  void addSearchedNumber(long number) {
    Map.Entry<Long, Long> previous = searchedRanges.floorEntry(number);
    if (previous == null || previous.getValue() < number) {
      searchedRanges.put(number, number + 1);
    } else if (previous.getValue() == number) {
      searchedRanges.put(previous.getKey(), number + 1);
    }
  }

  /** Returns a line for each skipped file, and one for the missing numbers below {@code count}. */
  List<String> describeOmissions(long count) {
    List<String> lines = new ArrayList<>();
    skippedFiles.forEach(file -> lines.add("Skipped " + file + ": decompress it, or use gzip."));
    List<String> missingRanges = new ArrayList<>();
    long nextNumber = 0;
    searchedRanges.putIfAbsent(count, count);
    for (Map.Entry<Long, Long> range : searchedRanges.headMap(count, true).entrySet()) {
      if (nextNumber < range.getKey()) {
        missingRanges.add(nextNumber + "-" + (range.getKey() - 1));
      }
      nextNumber = Math.max(nextNumber, range.getValue());
    }
    if (!missingRanges.isEmpty()) {
      lines.add(
          "The book's records with numbers=%s%s were not searched: they are dropped, or in other files."
              .formatted(
                  missingRanges.stream().limit(MAX_LISTED_RANGE_COUNT).toList(),
                  missingRanges.size() > MAX_LISTED_RANGE_COUNT ? " and more" : ""));
    }
    return lines;
  }

  private void searchStream(InputStream input, Predicate<String> filter, List<String> lines)
      throws IOException {
    // A running archiver may have written a part of the last line, and of its last character.
    try (BufferedReader reader = new BufferedReader(new InputStreamReader(input, UTF_8))) {
      for (String line; (line = reader.readLine()) != null; ) {
        int endIndex = line.startsWith(linePrefix) ? line.indexOf(',', linePrefix.length()) : -1;
        if (endIndex >= 0 && line.endsWith("}") && !line.startsWith(GAP_KIND, endIndex)) {
          addSearchedNumber(Long.parseLong(line, linePrefix.length(), endIndex, 10));
          if (filter.test(line)) {
            lines.add(line);
          }
        }
      }
    }
  }
}
