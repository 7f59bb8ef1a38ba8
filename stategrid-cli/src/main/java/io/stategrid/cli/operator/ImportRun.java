package io.stategrid.cli.operator;

import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.Outcome;
import io.stategrid.UpdateResult;
import io.stategrid.cli.csv.PositionFile;
import io.stategrid.risk.ImportState;
import io.stategrid.risk.ImportStep;
import io.stategrid.risk.RiskModel;
import java.util.concurrent.ThreadLocalRandom;

/** One run's claim of an import name. A later run of that name ends this one at its next step. */
final class ImportRun {
  /** A longer time between two loads may have been a pause, in which another run has completed. */
  private static final long CHECK_INTERVAL_NS = 200_000_000;

  private final ImportStep claim;
  private long lastStepNs;

  ImportRun(PositionFile file, String name) {
    claim =
        new ImportStep(
            ImportStep.Kind.CLAIM,
            name,
            ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE),
            file.getPositionCount(),
            file.computeDigest(),
            file.computePositionDigest(),
            file.computeLimitDigest());
  }

  /** Throws a {@link GridException} if the step fails, or another run has claimed the name. */
  ImportStep.Result takeStep(Grid grid, ImportStep.Kind kind) {
    lastStepNs = System.nanoTime();
    UpdateResult<ImportStep.Result> result =
        grid.update(RiskModel.ADVANCE_IMPORT, ImportState.ROUTING_KEY, claim.withKind(kind));
    if (result.outcome() != Outcome.APPLIED) {
      throw new GridException(
          "cannot record step=%s of the import \"%s\": outcome=%s, error=%s. Repeating the import is safe"
              .formatted(kind, claim.name(), result.outcome(), result.error()));
    }
    if (!result.getValueOrThrow().hasClaim()) {
      throw new GridException(
          "another import has started under the name \"%s\", so this one has ended. The name is %s"
              .formatted(
                  claim.name(),
                  result.getValueOrThrow().isComplete() ? "complete" : "not complete"));
    }
    return result.getValueOrThrow();
  }

  /** Checks the claim, unless the last step is recent. */
  void checkClaim(Grid grid) {
    if (System.nanoTime() - lastStepNs > CHECK_INTERVAL_NS) {
      takeStep(grid, ImportStep.Kind.CONTINUE);
    }
  }
}
