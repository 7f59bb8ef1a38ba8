package io.stategrid.cli.operator;

import io.stategrid.Table;
import io.stategrid.risk.Allowance;
import io.stategrid.risk.AllowanceControls;
import io.stategrid.risk.Firm;
import io.stategrid.risk.OrderArguments;
import io.stategrid.risk.Registry;
import io.stategrid.risk.RiskScope;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code stategrid allowances}. */
@Command(
    name = "allowances",
    description =
        "Lists, revokes or releases the allowances of a book or a desk, or else of the firm. Exits"
            + " with 1 if a change selects none.")
public final class AllowancesCommand extends ControlCommand {
  static final class Change {
    @Option(
        names = "--revoke",
        paramLabel = "HOLDER",
        required = true,
        description = "Stops the use of the allowances with this id or this holder.")
    @Nullable String revoked;

    @Option(
        names = "--release",
        paramLabel = "HOLDER",
        required = true,
        description =
            "Frees those of them that are revoked. The holder's venue session must have ended, and"
                + " the books must have all its fills. A holder that is no source also needs"
                + " --working-order or --no-working-orders.")
    @Nullable String released;
  }

  static final class WorkingOrders {
    @Option(
        names = "--working-order",
        paramLabel = "INSTRUMENT,QUANTITY,PRICE,ID",
        required = true,
        description =
            "With --release and --book: an order of the holder that works at its venue, with its"
                + " remaining quantity, negative to sell. Repeat it for each.")
    List<String> orders = new ArrayList<>();

    @Option(
        names = "--no-working-orders",
        required = true,
        description = "With --release: no order of the holder works at its venue.")
    boolean isEmpty;
  }

  private record Result(long book, long id, Allowance allowance, @Nullable String refusal) {}

  private static final Pattern ORDER_PATTERN =
      Pattern.compile("(.+?),(-?\\d+(?:\\.\\d+)?),(-?\\d+(?:\\.\\d+)?),(.+)");

  @ArgGroup @Nullable ScopeOptions scopeOptions;
  @ArgGroup @Nullable Change change;
  @ArgGroup @Nullable WorkingOrders workingOrders;

  @Override
  List<Table<?>> listCopiedTables() {
    return List.of(Allowance.TABLE);
  }

  @Override
  int executeSession(Session session) {
    RiskScope scope =
        scopeOptions == null ? RiskScope.FIRM : scopeOptions.getScope(session.registry());
    List<OrderArguments> orders = parseWorkingOrders(session.registry(), scope);
    AllowanceControls controls = new AllowanceControls(session.grid());
    List<Result> results = Collections.synchronizedList(new ArrayList<>());
    Set<Integer> missedIds =
        session.scanBooks(
            scope,
            Allowance.TABLE,
            (book, row) -> {
              if (isSelected(row.getLongKey(), row.get())) {
                results.add(applyChange(controls, book, row.getLongKey(), row.get(), orders));
              }
            });
    results.sort(Comparator.comparingLong(Result::book).thenComparingLong(Result::id));
    int selectedCount = 0;
    boolean hasFailure = false;
    boolean hasNames = !missedIds.contains(session.grid().getPartitionId(Firm.KEY));
    for (Result result : results) {
      String book =
          hasNames ? session.registry().formatId(result.book()) : Long.toString(result.book());
      Allowance allowance = result.allowance();
      if (result.refusal() != null) {
        session
            .output()
            .printf("book=%s id=%d is not released: %s%n", book, result.id(), result.refusal());
        hasFailure |= allowance.state() != Allowance.State.ACTIVE;
        continue;
      }
      selectedCount++;
      session
          .output()
          .printf(
              "book=%s id=%d state=%s held=%s recorded_orders=%d holder=%s%n",
              book,
              result.id(),
              formatState(allowance),
              LimitsCommand.formatAmount(allowance.getHeldAmount()),
              allowance.recordedOrderCount(),
              allowance.holder());
    }
    session.output().printf("%d allowances are selected.%n", selectedCount);
    session.checkMissedPartitions(missedIds);
    if (hasFailure) {
      throw new IllegalArgumentException(
          "a revoked allowance was not released; see the lines above. --working-order or"
              + " --no-working-orders states the working orders.");
    }
    return selectedCount == 0 && change != null ? EXIT_NEGATIVE : 0;
  }

  private List<OrderArguments> parseWorkingOrders(Registry registry, RiskScope scope) {
    if (workingOrders == null) {
      return List.of();
    }
    if (change == null
        || change.released == null
        || (!workingOrders.isEmpty && scope.kind() != RiskScope.Kind.BOOK)) {
      throw new IllegalArgumentException(
          "--no-working-orders needs --release, and --working-order needs --release and --book");
    }
    return workingOrders.orders.stream().map(text -> parseOrder(registry, text)).toList();
  }

  private static OrderArguments parseOrder(Registry registry, String text) {
    Matcher matcher = ORDER_PATTERN.matcher(text);
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "--working-order=" + text + " must be INSTRUMENT,QUANTITY,PRICE,ID");
    }
    return new OrderArguments(
        registry.getInstrument(matcher.group(1)),
        new BigDecimal(matcher.group(2)),
        new BigDecimal(matcher.group(3)),
        matcher.group(4));
  }

  private boolean isSelected(long id, Allowance allowance) {
    return change == null
        || List.of(Long.toString(id), allowance.holder())
            .contains(Objects.requireNonNullElse(change.revoked, change.released));
  }

  private Result applyChange(
      AllowanceControls controls,
      long book,
      long id,
      Allowance allowance,
      List<OrderArguments> orders) {
    String refusal = null;
    if (change != null && change.revoked != null) {
      controls.revokeAllowance(book, id);
    } else if (change != null && allowance.state() == Allowance.State.ACTIVE) {
      // A restarted holder's new allowances have the same name.
      refusal = "it is active; use --revoke first";
    } else if (change != null) {
      try {
        if (workingOrders == null) {
          controls.releaseAllowance(book, id);
        } else {
          controls.releaseAllowance(book, id, orders);
        }
      } catch (IllegalArgumentException exception) {
        refusal = exception.getMessage();
      }
    }
    return new Result(book, id, allowance, refusal);
  }

  private String formatState(Allowance allowance) {
    if (change == null) {
      return allowance.state().name().toLowerCase(Locale.ROOT);
    }
    return change.revoked != null ? "revoked" : "released";
  }
}
