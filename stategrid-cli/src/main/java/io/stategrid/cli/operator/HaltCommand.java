package io.stategrid.cli.operator;

import io.stategrid.risk.RiskScope;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code stategrid halt}. */
@Command(
    name = "halt",
    description =
        "Refuses the new orders of a book, a desk or the firm. It cancels no order, and blocks no"
            + " fill. Exits with 1 for a desk without books.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class HaltCommand extends ControlCommand {
  @ArgGroup(multiplicity = "1")
  ScopeOptions scopeOptions;

  @Option(
      names = "--reason",
      required = true,
      paramLabel = "TEXT",
      description = "Names the halt. Each reason is resumed separately.")
  String reason;

  @Option(names = "--reduce-only", description = "Still admits orders that close a position.")
  boolean isReduceOnly;

  @Override
  int executeSession(Session session) {
    RiskScope scope = scopeOptions.getScope(session.registry());
    session.controls().haltScope(scope, reason, isReduceOnly);
    session.printHalts(scope);
    if (scope.kind() == RiskScope.Kind.DESK && session.controls().listBooks(scope).isEmpty()) {
      session
          .output()
          .printf(
              "%s has no books, so this halt stops no order until one is added.%n",
              session.formatScope(scope));
      return EXIT_NEGATIVE;
    }
    return 0;
  }
}
