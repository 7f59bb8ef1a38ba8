package io.stategrid.cli.operator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Grid;
import io.stategrid.GridConfig;
import io.stategrid.Processor;
import io.stategrid.risk.BookExposure;
import io.stategrid.risk.Halt;
import io.stategrid.risk.IdArguments;
import io.stategrid.risk.ImportState;
import io.stategrid.risk.LimitUsage;
import io.stategrid.risk.OrderArguments;
import io.stategrid.risk.OrderChecker;
import io.stategrid.risk.RiskControls;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.RiskScope;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Stops the real command after some of its updates. A book that then grants an order must be wholly
 * as before or wholly as after the import, and a repetition must complete it. By default a seed
 * selects three prefixes of each import; {@code -Dprefix.stride=1} runs all.
 */
@Timeout(600)
class ImportPrefixTest {
  enum Kind {
    NEW_BOOKS,
    OVERWRITE,
    EXPORT_WITH_HIERARCHY
  }

  private static final List<Long> BOOKS = List.of(1L, 2L);
  private static final String HEADER = "book,instrument,quantity,mark_price,limit\n";
  private static final String OLD_ROWS = "1,7,10,1,5000\n1,8,20,1,\n2,7,30,1,6000\n";
  private static final String NEW_ROWS = "1,7,900,2,3000\n1,9,50,1,\n2,7,-700,2,2000\n";
  private static final String NAME = "tuesday";
  private static final int UNLIMITED = Integer.MAX_VALUE;

  @TempDir Path directory;

  private final AtomicInteger remainingStepCount = new AtomicInteger(UNLIMITED);

  @ParameterizedTest
  @EnumSource
  void repetitionCompletesEachPrefix(Kind kind) throws IOException, InterruptedException {
    Object[] arguments = createArguments(kind);
    List<String> oldStates;
    List<String> newStates;
    int stepCount;
    try (OperatedCluster cluster = startCluster(kind)) {
      oldStates = describeTradingBooks(cluster);
      remainingStepCount.set(UNLIMITED);
      cluster.runCommand(arguments).assertMatches(0);
      stepCount = UNLIMITED - remainingStepCount.get();
      newStates = describeTradingBooks(cluster);
      assertEquals(BOOKS.size(), newStates.size());
    }
    int stride = Integer.getInteger("prefix.stride", Math.ceilDiv(stepCount, 3));
    for (int length = new Random(kind.name().hashCode()).nextInt(stride);
        length < stepCount;
        length += stride) {
      try (OperatedCluster cluster = startCluster(kind)) {
        remainingStepCount.set(length);
        OperatedCluster.Result result = cluster.runCommand(arguments);
        remainingStepCount.set(UNLIMITED);
        String context = "length=" + length + " of stepCount=" + stepCount + "\n" + result.text();
        List<String> states = describeTradingBooks(cluster);
        for (String state : states) {
          assertTrue(
              oldStates.contains(state) || newStates.contains(state), state + "\n" + context);
        }
        if (ImportState.awaitCompletion(cluster.members.getMember(0), NAME, Duration.ZERO)) {
          assertEquals(newStates, states, context);
        } else {
          assertNotEquals(0, result.exitCode(), context);
        }
        OperatedCluster.Result repetition = cluster.runCommand(arguments);
        assertEquals(0, repetition.exitCode(), context + repetition.text());
        assertEquals(newStates, describeTradingBooks(cluster), context + repetition.text());
      }
    }
  }

  private Object[] createArguments(Kind kind) throws IOException {
    Path file = Files.writeString(directory.resolve("new.csv"), HEADER + NEW_ROWS);
    if (kind == Kind.EXPORT_WITH_HIERARCHY) {
      try (OperatedCluster source = startCluster(Kind.NEW_BOOKS)) {
        source.runCommand("import", file).assertMatches(0);
        source
            .runCommand("set-limit", "--book=1", "--gross=4000", "--position=7=950")
            .assertMatches(0);
        source.runCommand("set-limit", "--desk=5", "--add-books=1", "--net=2500").assertMatches(0);
        source.runCommand("set-limit", "--firm", "--add-books=2", "--gross=9000").assertMatches(0);
        source.runCommand("halt", "--book=2", "--reason=margin", "--reduce-only").assertMatches(0);
        file = directory.resolve("export.csv");
        source.runCommand("export", file).assertMatches(0);
      }
    }
    List<Object> options =
        kind == Kind.OVERWRITE ? List.of("--overwrite", "--as-of=" + Instant.now()) : List.of();
    return Stream.concat(Stream.of("import", file, "--name=" + NAME), options.stream()).toArray();
  }

  private OperatedCluster startCluster(Kind kind) throws IOException {
    OperatedCluster cluster =
        new OperatedCluster(
            Files.createTempDirectory(directory, "cluster"), 2, this::registerModel);
    if (kind == Kind.OVERWRITE) {
      Path file = Files.writeString(directory.resolve("old.csv"), HEADER + OLD_ROWS);
      cluster
          .runCommand("import", file, "--as-of=" + Instant.now().minusSeconds(3600))
          .assertMatches(0);
    }
    return cluster;
  }

  /** Describes each book that grants an order which closes a part of a position. */
  private static List<String> describeTradingBooks(OperatedCluster cluster) {
    Grid grid = cluster.members.getMember(0);
    RiskControls controls = new RiskControls(grid);
    List<String> states = new ArrayList<>();
    for (long book : BOOKS) {
      grid.update(RiskModel.CLOSE_ORDER, book, new IdArguments("orders the following reads"));
      OrderArguments order =
          new OrderArguments(7, book == 1 ? -1 : 1, 1_0000, UUID.randomUUID().toString());
      if (new OrderChecker(grid).reserveOrder(book, order).isAccepted()) {
        grid.update(RiskModel.CLOSE_ORDER, book, new IdArguments(order.orderId()));
        RiskScope scope = RiskScope.ofBook(book);
        RiskScope parent = controls.findParent(book);
        states.add(
            "book=%d exposure=%d %s %s halts=%s parent=%s %s firm=%s"
                .formatted(
                    book,
                    grid.get(BookExposure.TABLE, book, BookExposure.KEY)
                        .getValueOrThrow()
                        .exposure(),
                    formatLimits(controls.getUsage(scope)),
                    controls.listPositionLimits(book),
                    controls.listHalts(scope).stream().map(Halt::reason).toList(),
                    parent,
                    parent == null ? "" : formatLimits(controls.getUsage(parent)),
                    formatLimits(controls.getUsage(RiskScope.FIRM))));
      }
    }
    return states;
  }

  private static String formatLimits(LimitUsage usage) {
    return "net=" + usage.netLimit() + " gross=" + usage.grossLimit();
  }

  /** Registers processors that fail, and so change nothing, once no step remains. */
  private GridConfig.Builder registerModel(GridConfig.Builder builder) {
    GridConfig model =
        OperatedCluster.MODEL
            .registerWith(GridConfig.builder())
            .setDataDirectory(directory)
            .build();
    model.getTables().forEach(builder::addTable);
    model.getProcessors().forEach(processor -> builder.addProcessor(limitSteps(processor)));
    return builder;
  }

  @SuppressWarnings("unchecked") // A processor's arguments and result are records.
  private Processor<?, ?> limitSteps(Processor<?, ?> declared) {
    Processor<Record, Record> processor = (Processor<Record, Record>) declared;
    return Processor.of(
        processor.getName(),
        processor.getVersion(),
        processor.getArgumentSchema().getRecordType(),
        processor.getResultSchema().getRecordType(),
        (context, arguments, result) -> {
          if (remainingStepCount.getAndDecrement() <= 0) {
            throw new IllegalStateException("the import has stopped");
          }
          processor.getFunction().process(context, arguments, result);
        });
  }
}
