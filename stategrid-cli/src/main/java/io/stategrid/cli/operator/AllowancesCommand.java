package io.stategrid.cli.operator;

import io.stategrid.Table;
import io.stategrid.risk.Allowance;
import io.stategrid.risk.AllowanceControls;
import io.stategrid.risk.RiskScope;
import java.util.List;
import java.util.Locale;
import java.util.Map;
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
                + " the books must have all its fills and working orders.")
    @Nullable String released;
  }

  @ArgGroup @Nullable ScopeOptions scopeOptions;
  @ArgGroup @Nullable Change change;

  @Override
  List<Table<?>> listCopiedTables() {
    return List.of(Allowance.TABLE);
  }

  @Override
  int executeSession(Session session) {
    RiskScope scope =
        scopeOptions == null ? RiskScope.FIRM : scopeOptions.getScope(session.registry());
    AllowanceControls controls = new AllowanceControls(session.grid());
    int selectedCount = 0;
    for (long book : session.controls().listBooks(scope)) {
      for (Map.Entry<Long, Allowance> entry : controls.listAllowances(book).entrySet()) {
        Allowance allowance = entry.getValue();
        String state = applyChange(controls, book, entry.getKey(), allowance);
        if (state != null) {
          selectedCount++;
          session
              .output()
              .printf(
                  "book=%s id=%d state=%s held=%s recorded_orders=%d holder=%s%n",
                  session.registry().formatId(book),
                  entry.getKey(),
                  state,
                  LimitsCommand.formatAmount(allowance.getHeldAmount()),
                  allowance.recordedOrderCount(),
                  allowance.holder());
        }
      }
    }
    session.output().printf("%d allowances are selected.%n", selectedCount);
    return selectedCount == 0 && change != null ? EXIT_NEGATIVE : 0;
  }

  /** Returns the allowance's new state, or null if it is not selected. */
  private @Nullable String applyChange(
      AllowanceControls controls, long book, long id, Allowance allowance) {
    if (change == null) {
      return allowance.state().name().toLowerCase(Locale.ROOT);
    }
    List<String> names = List.of(Long.toString(id), allowance.holder());
    if (change.revoked != null && names.contains(change.revoked)) {
      controls.revokeAllowance(book, id);
      return "revoked";
    }
    // A restarted holder's new allowances have the same name.
    if (change.released != null
        && names.contains(change.released)
        && allowance.state() != Allowance.State.ACTIVE) {
      controls.releaseAllowance(book, id, List.of());
      return "released";
    }
    return null;
  }
}
