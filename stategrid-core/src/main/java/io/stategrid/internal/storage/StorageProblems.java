package io.stategrid.internal.storage;

import io.stategrid.GridConfig;
import io.stategrid.MemberProblem;
import io.stategrid.MemberProblem.Kind;
import io.stategrid.MemberProblem.Severity;
import java.io.IOException;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** Describes the conditions of a data directory for an operator, at most one of each kind. */
final class StorageProblems {
  /** The JDK reports ENOSPC and EDQUOT only as text, which the locale may translate. */
  private static final Pattern FULL_DISK_MESSAGE =
      Pattern.compile("No space left|[Qq]uota exceeded");

  private final GridConfig config;
  private final Map<Kind, MemberProblem> problems = new EnumMap<>(Kind.class);

  StorageProblems(GridConfig config) {
    this.config = config;
  }

  void addFailures(List<RetryingTask> tasks, boolean hasFreeSpace) {
    for (RetryingTask task : tasks) {
      IOException failure = task.getFailure();
      if (failure instanceof FileLostException) {
        addFailure(
            Kind.DATA_DIRECTORY_LOST,
            "has lost files: %s. The member saves no update. Restart it once its replicas have moved; if they cannot, start members with new directories first"
                .formatted(failure.getMessage()));
      } else if (failure != null
          && (!hasFreeSpace || FULL_DISK_MESSAGE.matcher(failure.toString()).find())) {
        addFailure(
            Kind.DISK_FULL,
            "is on a full disk: %s fails with \"%s\". The member resumes once there is space"
                .formatted(task.getDescription(), failure.getMessage()));
      } else if (failure != null) {
        addFailure(
            Kind.DISK_FAILING,
            "cannot be written: %s fails with %s".formatted(task.getDescription(), failure));
      }
    }
  }

  /** Adds a disk that is too slow, unless an error explains it. */
  void addTimeout() {
    if (problems.isEmpty()) {
      addFailure(
          Kind.DISK_FAILING,
          "is on a disk that has not completed a write or sync for over %d s"
              .formatted(TimeUnit.NANOSECONDS.toSeconds(ProgressTimer.TIMEOUT_NS)));
    }
  }

  void addSetAsideFiles() {
    addProblem(
        Kind.DAMAGED_FILES,
        Severity.WARNING,
        "has files named *%s* that a start could not read. Check the disk, and delete them once every partition is available"
            .formatted(SetAsideFiles.NAME_INFIX));
  }

  void addStampFailure(IOException failure) {
    if (problems.isEmpty()) {
      addProblem(
          Kind.RESTORE_UNDETECTABLE,
          Severity.WARNING,
          "has no current stamp, so a restored copy could pass for it: " + failure.getMessage());
    }
  }

  void addLowSpace(long capacity, long requiredCapacity) {
    addProblem(
        Kind.DISK_FULL,
        Severity.WARNING,
        "has %d MiB for its log, which should have %d MiB. Updates stop if the disk fills"
            .formatted(capacity >> 20, requiredCapacity >> 20));
  }

  void forEachProblem(Consumer<MemberProblem> consumer) {
    problems.values().forEach(consumer);
  }

  /** No update depends on the disk of a member that may not own partitions. */
  private void addFailure(Kind kind, String predicate) {
    addProblem(
        kind, config.isOwnPartitions() ? Severity.UPDATES_FAIL : Severity.WARNING, predicate);
  }

  private void addProblem(Kind kind, Severity severity, String predicate) {
    String message = "dataDirectory=" + config.getDataDirectory() + " " + predicate;
    problems.putIfAbsent(kind, new MemberProblem(kind, severity, message));
  }
}
