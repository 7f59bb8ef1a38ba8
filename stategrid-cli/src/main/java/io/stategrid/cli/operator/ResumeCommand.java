package io.stategrid.cli.operator;

import io.stategrid.risk.Halt;
import io.stategrid.risk.RiskScope;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code stategrid resume}. */
@Command(
    name = "resume",
    description =
        "Clears one halt of a book, a desk or the firm, and lists those that still bind it. Exits"
            + " with 1 if there are any.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class ResumeCommand extends ControlCommand {
  @ArgGroup(multiplicity = "1")
  ScopeOptions scopeOptions;

  @Option(
      names = "--reason",
      paramLabel = "TEXT",
      description = "The halt's reason (default: that of the only halt).")
  @Nullable String reason;

  @Override
  int executeSession(Session session) {
    RiskScope scope = scopeOptions.getScope(session.registry());
    String name = session.formatScope(scope);
    String selectedReason = reason;
    if (selectedReason == null) {
      List<Halt> halts = session.listHalts(scope);
      if (halts.size() > 1) {
        session.printHalts(scope);
        throw new IllegalArgumentException(
            "%s has %d halts; select one with --reason".formatted(name, halts.size()));
      }
      selectedReason = halts.isEmpty() ? null : halts.getFirst().reason();
    }
    if (selectedReason == null) {
      if (scope.equals(RiskScope.FIRM) && session.controls().completeFirmResumption()) {
        session.output().println("Cleared the firm's halt in the books that had been missed.");
      }
      session.output().printf("%s has no halt.%n", name);
    } else if (session.controls().resumeScope(scope, selectedReason)) {
      session.output().printf("Cleared the halt of %s: %s%n", name, selectedReason);
    } else {
      session.output().printf("%s has no halt with reason=%s%n", name, selectedReason);
    }
    return session.printBindingHalts(scope) == 0 ? 0 : EXIT_NEGATIVE;
  }
}
