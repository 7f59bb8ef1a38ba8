package io.stategrid.cli.operator;

import io.stategrid.Table;
import io.stategrid.risk.DecisionLog;
import io.stategrid.risk.RiskScope;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.core.JacksonException;
import tools.jackson.core.io.JsonStringEncoder;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** {@code stategrid explain}. */
@Command(
    name = "explain",
    description =
        "Shows who checked an order and when, the outcome, and the limit, exposure and mark that"
            + " the check saw. Exits with 1 if it finds no record.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class ExplainCommand extends ControlCommand {
  private static final int BATCH_LENGTH = 10_000;

  @Parameters(index = "0", paramLabel = "BOOK", description = "A name or an id.")
  String bookText;

  @Parameters(
      index = "1",
      paramLabel = "ORDER",
      description = "Its id in the book, or a gateway's first ClOrdID.")
  String orderId;

  @Option(
      names = "--archive",
      paramLabel = "DIRECTORY",
      description = "Also searches what 'stategrid audit' has moved there.")
  @Nullable Path archiveDirectory;

  @Option(names = "--json", description = "Prints the records as the archive has them.")
  boolean isJson;

  @Override
  List<Table<?>> listCopiedTables() {
    return List.of();
  }

  @Override
  int executeSession(Session session) {
    long book = session.registry().getBookId(bookText);
    DecisionFormat format = new DecisionFormat(session.registry());
    DecisionLog log = new DecisionLog(session.grid());
    ArchiveSearch search = new ArchiveSearch(format.formatPrefix(book));
    List<String> gridLines = new ArrayList<>();
    DecisionLog.Batch batch;
    DecisionLog.Cursor cursor = DecisionLog.Cursor.START;
    do {
      batch = log.readBatch(book, cursor, BATCH_LENGTH);
      cursor = batch.end();
      batch
          .decisions()
          .forEach((number, decision) -> {
            search.addSearchedNumber(number);
            if (decision.kind().isOrder() && matchesOrder(decision.subject())) {
              gridLines.add(format.formatDecision(book, number, decision));
            }
          });
    } while (batch.hasMore());
    // The archive is read second, so a record that moves meanwhile is found at least once.
    Set<String> lines = new LinkedHashSet<>(searchArchive(search));
    lines.addAll(gridLines);
    lines.forEach(
        line -> session.output().println(isJson ? line : describeRecord(parseLine(line))));
    if (!isJson && lines.isEmpty()) {
      session
          .output()
          .printf(
              "%s has no record of order=%s.%n",
              session.formatScope(RiskScope.ofBook(book)), orderId);
    }
    PrintWriter notes = isJson ? spec.commandLine().getErr() : session.output();
    if (archiveDirectory == null && batch.archivedCount() > 0) {
      notes.printf(
          "%d records of this book are archived; search them with --archive.%n",
          batch.archivedCount());
    } else {
      search.describeOmissions(batch.end().number()).forEach(notes::println);
    }
    notes.flush();
    return lines.isEmpty() ? EXIT_NEGATIVE : 0;
  }

  /** A gateway writes {@code #/} before a ClOrdID that contains a slash. */
  private boolean matchesOrder(String id) {
    String separator = id.contains("#/") ? "#/" : "/";
    return id.equals(orderId) || (id.startsWith("FIX") && id.endsWith(separator + orderId));
  }

  private List<String> searchArchive(ArchiveSearch search) {
    String encodedId = new String(JsonStringEncoder.getInstance().quoteAsCharArray(orderId)) + '"';
    return archiveDirectory == null
        ? List.of()
        : search.searchDirectory(
            archiveDirectory, line -> line.contains(encodedId) && isRecordOfOrder(line));
  }

  private boolean isRecordOfOrder(String line) {
    try {
      return matchesOrder(parseLine(line).path("order").asString(""));
    } catch (JacksonException _) {
      return false; // The line is incomplete, so the grid still has its record.
    }
  }

  private static JsonNode parseLine(String line) {
    return JsonMapper.shared()
        .reader()
        .with(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
        .readTree(line);
  }

  private static String describeRecord(JsonNode record) {
    boolean isAccepted = record.path("status").asString().equals("APPLIED");
    String outcome =
        switch (record.path("kind").asString()) {
          case "local_order" -> "accepted from an allowance";
          case "replacement" -> isAccepted ? "replacement reserved" : "replacement refused";
          default -> isAccepted ? "reserved" : "refused";
        };
    StringBuilder text =
        new StringBuilder(record.path("time").asString()).append(' ').append(outcome);
    if (!isAccepted) {
      text.append(" as ")
          .append(record.path("status").asString())
          .append(" by ")
          .append(record.path("scope").asString());
    }
    if (record.has("detail")) {
      text.append(": ").append(record.path("detail").asString());
    }
    return Stream.of(
            text.toString(),
            formatFields(record, "order", "instrument", "quantity", "price", "caller"),
            formatFields(record, "mark", "exposure", "worst_net", "net_limit"))
        .map(line -> line.replaceAll("\\p{Cc}", "?"))
        .collect(Collectors.joining(System.lineSeparator() + "  "));
  }

  private static String formatFields(JsonNode record, String... names) {
    return Stream.of(names)
        .map(name -> {
          JsonNode value = record.path(name);
          return name
              + "="
              + (value.isNumber() ? value.decimalValue().toPlainString() : value.asString());
        })
        .collect(Collectors.joining(" "));
  }
}
