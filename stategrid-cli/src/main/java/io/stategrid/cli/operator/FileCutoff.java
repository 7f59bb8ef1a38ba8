package io.stategrid.cli.operator;

import io.stategrid.Grid;
import io.stategrid.cli.csv.Book;
import io.stategrid.cli.csv.PositionFile;
import io.stategrid.cli.csv.TimeParser;
import io.stategrid.internal.config.SettingParser;
import io.stategrid.risk.AssumedCutoff;
import io.stategrid.risk.BookLoad;
import io.stategrid.risk.ImportStep;
import io.stategrid.risk.LoadResult;
import io.stategrid.risk.Registry;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The cutoff of an import's file, stated or assumed, and the checks that precede its first load.
 */
final class FileCutoff {
  /** Linux takes a modification time from a clock that lags by up to one tick. */
  private static final Duration FILE_TIME_PRECISION = Duration.ofMillis(10);

  /** The greatest age of a file that is as of {@code now} while a loss is unconfirmed. */
  private static final Duration MAX_CURRENT_FILE_AGE = Duration.ofMinutes(1);

  private final boolean isStated;
  private final boolean isExplicit;
  private final boolean assumesFillsLogged;
  private final long runStartTimeMs;
  private Instant startTime;
  private Instant asOf;
  private Instant fileTime = Instant.MAX;
  private long exportStartTimeMs = Long.MAX_VALUE;
  private long exportEndTimeMs;
  private long rewriteTimeMs;
  private Duration executionRetention = Duration.ZERO;

  FileCutoff(@Nullable String asOfText, boolean assumesFillsLogged) {
    this.assumesFillsLogged = assumesFillsLogged;
    isStated = asOfText != null;
    isExplicit = asOfText != null && !asOfText.equalsIgnoreCase("now");
    asOf = TimeParser.parsePastTime("--as-of", Objects.requireNonNullElse(asOfText, "now"));
    startTime = isExplicit ? Instant.now() : asOf;
    runStartTimeMs = startTime.toEpochMilli();
  }

  void setFileTime(Instant lastModifiedTime) {
    fileTime = lastModifiedTime.plus(FILE_TIME_PRECISION);
  }

  /** Records that the file is an export, which has read each book at some time in this interval. */
  void setExportTimes(long startTimeMs, long endTimeMs) {
    exportStartTimeMs = startTimeMs;
    exportEndTimeMs = endTimeMs;
  }

  /** Returns {@code --as-of}, and the time until which the file may include later executions. */
  AssumedCutoff getStatedCutoff() {
    return new AssumedCutoff(getTimeMs(), Math.max(exportEndTimeMs, rewriteTimeMs));
  }

  void setExecutionRetention(Duration retention) {
    executionRetention = retention;
  }

  /** Returns whether {@code --as-of} is a time, and not absent or {@code now}. */
  boolean isExplicit() {
    return isExplicit;
  }

  /** Returns 0 without {@code --as-of}. */
  long getTimeMs() {
    return isStated ? asOf.toEpochMilli() : 0;
  }

  long getStartTimeMs() {
    return startTime.toEpochMilli();
  }

  long getFileTimeMs() {
    return fileTime.toEpochMilli();
  }

  /** Returns the file's last modification, or the start of its export. */
  long getContentTimeMs() {
    return Math.min(getFileTimeMs(), exportStartTimeMs);
  }

  /**
   * Returns whether the first unfinished run had the same {@code --as-of}, and then takes its time.
   */
  boolean adoptFirstCutoff(ImportStep.Result claim) {
    boolean isSame =
        isStated && claim.cutoffMs() == (isExplicit ? asOf.toEpochMilli() : claim.startTimeMs());
    if (isSame) {
      asOf = Instant.ofEpochMilli(claim.cutoffMs());
      if (!isExplicit && fileTime.isAfter(asOf.plus(FILE_TIME_PRECISION))) {
        // It is a copy of the first run's file, or a newer one with the same positions.
        rewriteTimeMs = Math.max(rewriteTimeMs, Math.min(getFileTimeMs(), getStartTimeMs()));
      }
      startTime = isExplicit ? startTime : asOf;
      checkAge("Import a newer file with --overwrite");
    }
    return isSame;
  }

  /** Returns whether {@code --as-of} is {@code now}, and has the time of an earlier run. */
  boolean hasTimeOfEarlierRun() {
    return isStated && !isExplicit && asOf.toEpochMilli() < runStartTimeMs;
  }

  /** Makes each execution between the earlier run and this one halt its book. */
  void extendUncertaintyToThisRun() {
    rewriteTimeMs = runStartTimeMs;
  }

  /** A file cannot include an execution after its last modification or its first import. */
  AssumedCutoff assumeCutoff(long firstStartTimeMs) {
    // By a venue's clock, an export can end after its import has started.
    long recordedEndTimeMs = exportEndTimeMs > exportStartTimeMs ? exportEndTimeMs : 0;
    long earliestTimeMs = Math.max(1, firstStartTimeMs - executionRetention.toMillis());
    return new AssumedCutoff(
        Math.clamp(getContentTimeMs(), earliestTimeMs, firstStartTimeMs),
        Math.max(firstStartTimeMs, recordedEndTimeMs));
  }

  /** A quantity is the file's plus the logged executions since the cutoff, so none may expire. */
  void checkAge(String consequence) {
    if (isStated && asOf.plus(executionRetention).isBefore(Instant.now())) {
      throw new IllegalArgumentException(
          "--as-of=%s must be within the retention=%s for which the cluster keeps executions. %s"
              .formatted(asOf, SettingParser.formatDuration(executionRetention), consequence));
    }
  }

  /**
   * Returns why this cutoff could make a position wrong, or null. It changes no position.
   *
   * @param positionBooks those whose quantities the import sets
   * @param comparer compares the file with the cluster again
   */
  @Nullable String findRefusal(
      Grid grid,
      PositionFile file,
      FileComparison comparison,
      List<Book> positionBooks,
      boolean isPartial,
      Supplier<FileComparison> comparer) {
    List<Long> lostBooks = findLostBooks(grid, file, comparison, positionBooks, isPartial);
    if (!lostBooks.isEmpty()) {
      return "The books %s await the confirmation of a loss, which may have removed this file's first import and the executions since. Pass that import's time, or the file's cutoff, as --as-of."
          .formatted(formatBooks(file, lostBooks));
    }
    if (!isStated) {
      return null;
    }
    Map<Long, LoadResult> laterCutoffs =
        ImportRun.checkBooks(
            grid,
            isPartial ? positionBooks : List.of(),
            BookLoad.checkPartialCutoff(asOf.toEpochMilli()));
    if (!laterCutoffs.isEmpty()) {
      int leadSeconds =
          laterCutoffs.values().stream().mapToInt(LoadResult::differingCount).max().orElseThrow();
      return "The cutoff of a partial file must not precede the book's, but --as-of=%s precedes that of the books %s by up to %s. Import a newer file, or all positions of those books."
          .formatted(
              asOf,
              formatBooks(file, laterCutoffs.keySet()),
              SettingParser.formatDuration(Duration.ofSeconds(leadSeconds)));
    }
    // It runs in every case, because the first check of a book records a time after the upgrade.
    Set<Long> affectedBooks =
        UnloggedFills.findAffectedBooks(grid, positionBooks, asOf.toEpochMilli(), comparer);
    if (affectedBooks.isEmpty() || assumesFillsLogged || !isExplicit) {
      return null;
    }
    return "These books differ from the file, and an earlier release has booked fills in them without a time: %s. The import would drop those after --as-of=%s. If there are none, pass --assume-fills-logged. Otherwise import a file that includes them, with its own --as-of."
        .formatted(FileComparison.formatNames(new Registry(grid), affectedBooks), asOf);
  }

  /** Returns the books in which a repetition of a lost import would get its own time as cutoff. */
  private List<Long> findLostBooks(
      Grid grid,
      PositionFile file,
      FileComparison comparison,
      List<Book> positionBooks,
      boolean isPartial) {
    if (isStated) {
      boolean isKnown = isExplicit || fileTime.isAfter(startTime.minus(MAX_CURRENT_FILE_AGE));
      return List.copyOf(
          ImportRun.checkBooks(grid, isKnown ? List.of() : positionBooks, BookLoad.checkLoss())
              .keySet());
    }
    Set<Long> wholeBooks =
        isPartial
            ? Set.of()
            : positionBooks.stream()
                .filter(book -> !comparison.isOwnExport(book))
                .map(Book::getId)
                .collect(Collectors.toSet());
    List<Book> candidates =
        file.books().stream()
            .filter(book ->
                wholeBooks.contains(book.getId()) || comparison.hasNewQuantity(book.getId()))
            .toList();
    return ImportRun.checkBooks(grid, candidates, BookLoad.checkLoss()).entrySet().stream()
        .filter(entry ->
            entry.getValue().createdCount() > 0 || comparison.hasNewQuantity(entry.getKey()))
        .map(Map.Entry::getKey)
        .toList();
  }

  private static String formatBooks(PositionFile file, Collection<Long> books) {
    return FileComparison.formatIds(books.stream().map(file.names()::formatBook).toList());
  }
}
