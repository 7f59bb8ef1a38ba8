package io.stategrid.cli.operator;

import static java.util.stream.Collectors.joining;

import io.stategrid.risk.Instrument;
import io.stategrid.risk.LimitChange;
import io.stategrid.risk.LimitUsage;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.RiskScope;
import java.math.BigDecimal;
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
    printUsage(session, scope);
    if (scope.equals(RiskScope.FIRM)) {
      for (RiskScope desk : session.controls().listDesks()) {
        session.printHalts(desk);
        printUsage(session, desk);
      }
    }
    return 0;
  }

  private static void printUsage(Session session, RiskScope scope) {
    LimitUsage usage = session.controls().getUsage(scope);
    session
        .output()
        .printf(
            "%s net_limit=%s gross_limit=%s worst_long=%s worst_short=%s worst_gross=%s%n",
            session.formatScope(scope),
            formatLimit(usage.netLimit()),
            formatLimit(usage.grossLimit()),
            formatAmount(usage.worstCases().longAmount()),
            formatAmount(usage.worstCases().shortAmount()),
            usage.hasGrossAmount() ? formatAmount(usage.worstCases().grossAmount()) : "unknown");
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
