package io.stategrid.cli.operator;

import io.stategrid.risk.Registry;
import io.stategrid.risk.RiskScope;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Selects a book, a desk or the firm. A command declares it as an exclusive argument group. */
final class ScopeOptions {
  @Option(names = "--book", paramLabel = "BOOK", required = true, description = "A name or an id.")
  @Nullable String book;

  @Option(names = "--desk", paramLabel = "DESK", required = true, description = "A name or an id.")
  @Nullable String desk;

  @Option(names = "--firm", required = true, description = "The whole firm.")
  boolean isFirm;

  RiskScope getScope(Registry registry) {
    if (book != null) {
      return RiskScope.ofBook(registry.getBookId(book));
    }
    return desk != null ? RiskScope.ofDesk(registry.getDeskId(desk)) : RiskScope.FIRM;
  }
}
