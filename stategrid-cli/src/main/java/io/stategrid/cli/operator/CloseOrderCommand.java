package io.stategrid.cli.operator;

import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.ReadStatus;
import io.stategrid.Table;
import io.stategrid.UpdateResult;
import io.stategrid.risk.IdArguments;
import io.stategrid.risk.OpenOrder;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.RiskResult;
import io.stategrid.risk.RiskStatus;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code stategrid close-order}. */
@Command(
    name = "close-order",
    description =
        "Releases the reservations of orders that can no longer be filled. It cancels nothing at a"
            + " venue. Exits with 1 unless it has released each.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class CloseOrderCommand extends ControlCommand {
  private static final String CLOSED = "is closed";

  @Option(names = "--book", paramLabel = "BOOK", required = true, description = "A name or an id.")
  String bookText;

  @Parameters(
      paramLabel = "ORDER_ID",
      arity = "1..*",
      description = "As 'stategrid orders' lists it.")
  List<String> orderIds;

  @Override
  List<Table<?>> listCopiedTables() {
    return List.of();
  }

  @Override
  int executeSession(Session session) {
    long book = session.registry().getBookId(bookText);
    int exitCode = 0;
    for (String orderId : orderIds) {
      String outcome = closeOrder(session.grid(), book, orderId);
      session.output().printf("order=%s %s%n", orderId, outcome);
      exitCode = outcome.equals(CLOSED) ? exitCode : EXIT_NEGATIVE;
    }
    return exitCode;
  }

  private static String closeOrder(Grid grid, long book, String orderId) {
    // The close of a misspelt id would refuse a later order that has it.
    if (grid.get(OpenOrder.TABLE, book, orderId).status() == ReadStatus.ABSENT) {
      return "is not reserved in this book";
    }
    UpdateResult<RiskResult> result =
        grid.update(RiskModel.CLOSE_ORDER, book, new IdArguments(orderId));
    if (result.value() == null) {
      throw new GridException(
          "the close of order=%s has outcome=%s, error=%s"
              .formatted(orderId, result.outcome(), result.error()));
    }
    if (result.value().status() == RiskStatus.ORDER_WORKING) {
      return "is working at its venue; cancel it there, or see 'stategrid reconcile'";
    }
    return grid.get(OpenOrder.TABLE, book, orderId).status() == ReadStatus.ABSENT
        ? CLOSED
        : "still reserves fills that are not booked; see 'stategrid reconcile'";
  }
}
