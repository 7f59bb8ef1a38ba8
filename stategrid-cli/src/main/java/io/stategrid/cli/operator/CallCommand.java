package io.stategrid.cli.operator;

import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.Outcome;
import io.stategrid.Processor;
import io.stategrid.cli.query.RowWriter;
import io.stategrid.cli.query.ValueCodec;
import io.stategrid.cli.query.ValueCodec.OpaqueValue;
import io.stategrid.internal.caller.PendingUpdate;
import io.stategrid.internal.catalog.Catalog;
import io.stategrid.internal.catalog.ProcessorDeclaration;
import io.stategrid.internal.node.EmbeddedGrid;
import io.stategrid.internal.schema.ValueBuffer;
import io.stategrid.risk.NameEntry;
import io.stategrid.risk.Registry;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code stategrid call}. */
@Command(
    name = "call",
    description =
        "Runs any processor once, and prints its result as JSON. Exits with 1 if the processor"
            + " rejects the update.")
public final class CallCommand extends ClusterCommand {
  @Parameters(
      index = "0",
      paramLabel = "PROCESSOR",
      description = "A name from 'stategrid catalog list' for its newest version, or NAME@VERSION.")
  String processorText = "";

  @Parameters(index = "1", paramLabel = "ROUTING_KEY", description = "A number, or a book's name.")
  String routingKeyText = "";

  @Parameters(
      index = "2",
      arity = "0..1",
      paramLabel = "JSON",
      description = "An object with the arguments. An omitted one is zero or empty.")
  String argumentsJson = "{}";

  private static final class EncodedCall extends PendingUpdate {
    volatile boolean isDone;

    EncodedCall(Processor<?, ?> processor, long routingKey, byte[] arguments) {
      setEncodedRequest(processor, routingKey, arguments, arguments.length);
    }

    @Override
    protected void deliver() {
      isDone = true;
    }
  }

  @Override
  int execute(PrintWriter output) throws IOException, InterruptedException {
    try (ClusterConnection connection = openConnection()) {
      Catalog catalog = connection.requestCatalog(null);
      ProcessorDeclaration declaration = findProcessor(catalog);
      byte[] arguments =
          new ValueCodec(declaration.name(), declaration.arguments()).encodeValue(argumentsJson);
      EmbeddedGrid grid = connection.startEmptyMember();
      connection.awaitAdmission(grid);
      Processor<OpaqueValue, OpaqueValue> processor =
          Processor.of(
              declaration.name(),
              declaration.version(),
              OpaqueValue.class,
              OpaqueValue.class,
              (_, _, _) -> {});
      EncodedCall call =
          new EncodedCall(processor, parseRoutingKey(grid, catalog, routingKeyText), arguments);
      while (!grid.getNode().getUpdateAgent().trySubmit(call)) {
        grid.awaitProgress();
      }
      while (!call.isDone) {
        grid.awaitProgress();
      }
      if (!call.hasResult()) {
        throw new GridException("outcome=%s: %s".formatted(call.getOutcome(), call.getError()));
      }
      ValueBuffer<OpaqueValue> result = new ValueBuffer<>(processor.getResultSchema());
      call.copyResultTo(result);
      printResult(new ValueCodec(declaration.name(), declaration.result()), result, output);
      // After this wait, every process reads the update.
      Thread.sleep(connection.getMaxReadSkew());
      return call.getOutcome() == Outcome.APPLIED ? 0 : EXIT_NEGATIVE;
    }
  }

  /** Returns a number, or the id of a book's name if the cluster has the risk model. */
  static long parseRoutingKey(Grid grid, Catalog catalog, String text) {
    if (catalog.hasTable(NameEntry.TABLE.getId())) {
      return new Registry(grid).getBookId(text);
    }
    try {
      return Long.parseLong(text);
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException("ROUTING_KEY=" + text + " must be a 64-bit integer", e);
    }
  }

  private ProcessorDeclaration findProcessor(Catalog catalog) {
    List<ProcessorDeclaration> callable =
        catalog.getProcessors().stream().filter(each -> !each.isRetired()).toList();
    return callable.stream()
        .filter(each ->
            processorText.equals(each.name())
                || processorText.equals(each.name() + "@" + each.version()))
        .max(Comparator.comparingInt(ProcessorDeclaration::version))
        .orElseThrow(() ->
            new IllegalArgumentException(
                "processor=%s is not among %s"
                    .formatted(
                        processorText,
                        callable.stream()
                            .map(each -> each.name() + "@" + each.version())
                            .toList())));
  }

  private static void printResult(ValueCodec codec, ValueBuffer<?> result, PrintWriter output) {
    List<Object> values = new ArrayList<>();
    codec.decodeValue(result.getData().getValueBytes(), result.getData().getValueLength(), values);
    output.println(RowWriter.formatJsonObject(codec.listNames(), values));
  }
}
