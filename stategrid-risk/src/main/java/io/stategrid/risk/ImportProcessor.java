package io.stategrid.risk;

import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Value;

/** Orders the runs of one import name, and remembers which files have completed it. */
final class ImportProcessor {
  private ImportProcessor() {}

  static void advanceImport(
      ProcessorContext context, Value<ImportStep> arguments, Value<ImportStep.Result> result) {
    ImportStep step = arguments.get();
    Row<ImportState> row = context.getRow(ImportState.TABLE, step.name());
    ImportState state = row.get();
    if (step.limitDigest() == 0 && step.positionDigest() == state.positionDigest()) {
      step = step.withLimitDigest(state.limitDigest()); // A file without limits changes none.
    }
    if (step.kind() == ImportStep.Kind.CLAIM) {
      result.set(claimName(context, step, row));
      return;
    }
    boolean hasClaim = state.runId() == step.runId();
    Row<ImportState> lastCompletion = getLastCompletion(context, step.name());
    if (hasClaim
        && step.kind() != ImportStep.Kind.CONTINUE
        && lastCompletion.exists()
        && !hasSamePositions(lastCompletion.get(), step)) {
      lastCompletion.delete();
    }
    if (hasClaim && step.kind() == ImportStep.Kind.COMPLETE) {
      Row<ImportState> completion = getCompletion(context, step.name(), step.positionDigest());
      ImportState times = completion.exists() ? completion.get() : state;
      long cutoffMs =
          completion.exists() && !hasNewCutoff(context, times, step)
              ? times.cutoffMs()
              : step.cutoffMs();
      row.set(
          createState(
              context,
              true,
              step.withTimes(cutoffMs, times.startTimeMs()),
              step.fileDigest(),
              state.loadStartTimeMs()));
      completion.set(row.get());
    } else if (hasClaim && step.kind() == ImportStep.Kind.CONFIRM_FILE && state.fileDigest() == 0) {
      row.set(
          createState(
              context, state.complete(), step, step.fileDigest(), context.getPartitionTimeMs()));
    }
    result.set(
        new ImportStep.Result(
            hasClaim, false, false, row.get().complete(), false, 0, false, false, false, 0, 0));
  }

  private static ImportStep.Result claimName(
      ProcessorContext context, ImportStep step, Row<ImportState> row) {
    ImportState state = row.get();
    boolean hadEarlierRun = row.exists();
    if (state.complete() && state.positionDigest() == 0) {
      // Earlier versions kept only the last completion, and no digest of its positions alone.
      getUnknownCompletion(context, step.name()).set(state);
    }
    Row<ImportState> unknown = getUnknownCompletion(context, step.name());
    Row<ImportState> completion = getCompletion(context, step.name(), step.positionDigest());
    boolean isKnownFile =
        completion.exists() || getCompletion(context, step.name(), step.fileDigest()).exists();
    // Only a cutoff tells a file apart from one that is known by its number of positions.
    boolean hasNewCutoff =
        isKnownFile
            ? hasNewCutoff(context, completion.get(), step)
            : step.positionCount() > 0
                && step.cutoffMs() != 0
                && step.cutoffMs() < step.startTimeMs();
    boolean hasCompletedBefore =
        isKnownFile || (unknown.exists() && unknown.get().positionCount() == step.positionCount());
    Row<ImportState> lastCompletion = getLastCompletion(context, step.name());
    if (state.complete()) {
      lastCompletion.set(state);
    }
    boolean hasNewLimits =
        !hasNewCutoff
            && hasSamePositions(lastCompletion.get(), step)
            && !isSameFile(lastCompletion.get(), step);
    boolean hasOtherBooks =
        hasNewLimits && lastCompletion.get().positionDigest() != step.positionDigest();
    boolean isComplete = state.complete() && isSameFile(state, step);
    boolean isResumed = !state.complete() && state.fileDigest() == step.fileDigest();
    long startTimeMs = isResumed ? state.loadStartTimeMs() : 0;
    // The same positions cannot include an execution after their first run "as of now".
    boolean hasCurrentCutoff =
        !state.complete()
            && state.positionDigest() == step.positionDigest()
            && state.cutoffMs() == state.startTimeMs()
            && state.startTimeMs() != 0;
    boolean repeatsCurrentCutoff = hasCurrentCutoff && step.cutoffMs() == step.startTimeMs();
    ImportStep firstRun =
        (isResumed || repeatsCurrentCutoff) && state.startTimeMs() != 0
            ? step.withTimes(state.cutoffMs(), state.startTimeMs())
            : step;
    row.set(
        createState(
            context,
            isComplete,
            hasCurrentCutoff ? step.withTimes(state.cutoffMs(), state.startTimeMs()) : firstRun,
            isComplete || isResumed ? step.fileDigest() : 0,
            startTimeMs));
    long elapsedMs = startTimeMs == 0 ? 0 : context.getPartitionTimeMs() - startTimeMs;
    return new ImportStep.Result(
        true,
        hasCompletedBefore,
        hasNewLimits,
        isComplete,
        isResumed,
        Math.clamp(elapsedMs / 1000, 0, Integer.MAX_VALUE),
        hadEarlierRun,
        hasOtherBooks,
        hasNewCutoff,
        firstRun.cutoffMs(),
        firstRun.startTimeMs());
  }

  /**
   * A file cannot include an execution after its first import, so a later cutoff is no correction.
   * After an accepted loss, a book may have lost the same cutoff.
   */
  private static boolean hasNewCutoff(
      ProcessorContext context, ImportState completion, ImportStep step) {
    return step.cutoffMs() != 0
        && (step.cutoffMs() != completion.cutoffMs()
            || context.getLossEpoch() != completion.lossEpoch())
        && step.cutoffMs() <= completion.startTimeMs();
  }

  /** Two files without positions have the same ones, although their digests cover their books. */
  private static boolean hasSamePositions(ImportState state, ImportStep step) {
    return state.positionDigest() == step.positionDigest()
        || (state.positionDigest() != 0 && state.positionCount() == 0 && step.positionCount() == 0);
  }

  private static boolean isSameFile(ImportState state, ImportStep step) {
    return state.fileDigest() == step.fileDigest()
        || (state.positionDigest() == step.positionDigest()
            && (step.limitDigest() == 0 || state.limitDigest() == step.limitDigest()));
  }

  private static ImportState createState(
      ProcessorContext context,
      boolean isComplete,
      ImportStep step,
      long fileDigest,
      long loadStartTimeMs) {
    return new ImportState(
        isComplete,
        step.positionCount(),
        fileDigest,
        step.positionDigest(),
        step.limitDigest(),
        step.runId(),
        loadStartTimeMs,
        step.cutoffMs(),
        step.startTimeMs(),
        context.getLossEpoch());
  }

  /** Returns the row of a completion whose file is known only by its number of positions. */
  private static Row<ImportState> getUnknownCompletion(ProcessorContext context, String name) {
    return getCompletion(context, name, 0);
  }

  /** Returns the row of the last completion, which ends when other positions begin to load. */
  private static Row<ImportState> getLastCompletion(ProcessorContext context, String name) {
    return getCompletion(context, name, 2); // Digests are odd.
  }

  private static Row<ImportState> getCompletion(
      ProcessorContext context, String name, long digest) {
    return context.getRow(ImportState.TABLE, computeCompletionKey(name, digest));
  }

  static long computeCompletionKey(String name, long digest) {
    long key = digest;
    for (int index = 0; index < name.length(); index++) {
      key = RiskModel.computeChecksum(name.charAt(index), 0, key);
    }
    return key;
  }
}
