package io.stategrid.acceptance;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.acceptance.checker.Findings;
import io.stategrid.acceptance.checker.Guarantee;
import io.stategrid.acceptance.checker.PromiseChecker;
import io.stategrid.acceptance.checker.ReadBounds;
import io.stategrid.acceptance.harness.OperatorMistake;
import io.stategrid.acceptance.harness.OperatorRun;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class OperatorMistakesTest {
  @Test
  void keepsOneHistoryWithCopiedAndMovedDirectory(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path outputDirectory) throws Exception {
    OperatorRun run =
        OperatorRun.createRun(
            1, 3, 0, List.of(OperatorMistake.START_COPY, OperatorMistake.MOVE_HOST));

    Findings findings =
        PromiseChecker.checkHistory(run.recordHistory(outputDirectory), ReadBounds.DEFAULT);

    assertEquals(Set.of(), findings.getViolatedGuarantees(), findings::toString);
    assertTrue(findings.getCheckedGuarantees().contains(Guarantee.DURABILITY));
  }
}
