package io.stategrid.cli.operator;

import static java.util.stream.Collectors.joining;

import io.stategrid.risk.Instrument;
import io.stategrid.risk.LimitChange;
import io.stategrid.risk.LimitUsage;
import io.stategrid.risk.PartitionSweep;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.RiskScope;
import io.stategrid.risk.WorstCases;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;

/** {@code stategrid limits}. */
@Command(
    name = "limits",
    description =
        "Shows the limits, worst cases and halts of a book or a desk, or else of the firm and its"
            + " desks.")
public final class LimitsCommand extends ControlCommand {
  @ArgGroup @Nullable ScopeOptions scopeOptions;

  @Override
  int executeSession(Session session) {
    RiskScope scope =
        scopeOptions == null ? RiskScope.FIRM : scopeOptions.getScope(session.registry());
    session.printBindingHalts(scope);
    Set<Integer> missedIds =
        scope.kind() == RiskScope.Kind.BOOK ? Set.of() : findUnreadablePartitions(session, scope);
    printUsage(session, scope, missedIds);
    if (scope.equals(RiskScope.FIRM)) {
      List<RiskScope> desks = new ArrayList<>(session.controls().listDesks());
      desks.addAll(session.controls().listEmptyDesks());
      for (RiskScope desk : desks) {
        session.printHalts(desk);
        printUsage(session, desk, missedIds);
      }
    }
    session.checkMissedPartitions(missedIds);
    return 0;
  }

  /** Reads one book of each partition. */
  private static Set<Integer> findUnreadablePartitions(Session session, RiskScope parent) {
    Map<Integer, Long> booksByPartitionId = new HashMap<>();
    for (long book : session.controls().listBooks(parent)) {
      booksByPartitionId.put(session.grid().getPartitionId(book), book);
    }
    return PartitionSweep.forEachPartition(
        session.grid(),
        booksByPartitionId::containsKey,
        partitionId ->
            session
                .controls()
                .needsVerification(Objects.requireNonNull(booksByPartitionId.get(partitionId))));
  }

  private static void printUsage(Session session, RiskScope scope, Set<Integer> missedIds) {
    boolean isKnown =
        missedIds.isEmpty()
            || session.controls().listBooks(scope).stream()
                .map(session.grid()::getPartitionId)
                .noneMatch(missedIds::contains);
    LimitUsage usage =
        isKnown ? session.controls().getUsage(scope) : session.controls().getParentLimits(scope);
    WorstCases worstCases = usage.worstCases();
    session
        .output()
        .printf(
            "%s net_limit=%s gross_limit=%s worst_long=%s worst_short=%s worst_gross=%s%n",
            session.formatScope(scope),
            formatLimit(usage.netLimit()),
            formatLimit(usage.grossLimit()),
            isKnown ? formatAmount(worstCases.longAmount()) : "unknown",
            isKnown ? formatAmount(worstCases.shortAmount()) : "unknown",
            isKnown && usage.hasGrossAmount() ? formatAmount(worstCases.grossAmount()) : "unknown");
    if (scope.kind() == RiskScope.Kind.BOOK) {
      printBookLimits(session, scope.id(), usage);
    } else {
      String names = usage.books().stream().map(session.registry()::formatId).collect(joining(","));
      session.output().println("  books=" + names);
    }
  }

  private static void printBookLimits(Session session, long book, LimitUsage usage) {
    RiskScope parent = session.controls().findParent(book);
    long collar = usage.collarBasisPoints();
    session
        .output()
        .printf(
            "  max_order=%s collar=%s, %s%n",
            formatLimit(usage.maxOrderAmount()),
            collar == LimitChange.NO_LIMIT
                ? "none"
                : formatNumber(collar, SetLimitCommand.PERCENT_DECIMAL_PLACES) + "%",
            parent == null ? "outside the hierarchy" : "in " + session.formatScope(parent));
    session
        .controls()
        .listPositionLimits(book)
        .forEach((id, maxQuantity) -> {
          Instrument instrument = session.registry().getInstrument(id);
          session
              .output()
              .printf(
                  "  instrument=%s max_position=%s%n",
                  instrument.name(), instrument.decodeQuantity(maxQuantity).toPlainString());
        });
  }

  private static String formatLimit(long limit) {
    return limit == LimitChange.NO_LIMIT ? "none" : formatAmount(limit);
  }

  static String formatAmount(long amount) {
    return formatNumber(amount, RiskModel.DECIMAL_PLACES);
  }

  private static String formatNumber(long number, int decimalPlaces) {
    return BigDecimal.valueOf(number, decimalPlaces).stripTrailingZeros().toPlainString();
  }
}
