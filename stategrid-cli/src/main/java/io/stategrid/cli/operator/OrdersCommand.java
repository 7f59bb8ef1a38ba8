package io.stategrid.cli.operator;

import io.stategrid.Table;
import io.stategrid.risk.Instrument;
import io.stategrid.risk.OpenOrder;
import io.stategrid.risk.RiskScope;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;

/** {@code stategrid orders}. */
@Command(
    name = "orders",
    description = "Lists the reserved orders of a book or a desk, or else of every book.")
public final class OrdersCommand extends ControlCommand {
  private record ListedOrder(long book, String orderId, OpenOrder order) {}

  @ArgGroup @Nullable ScopeOptions scopeOptions;

  @Override
  List<Table<?>> listCopiedTables() {
    return List.of(OpenOrder.TABLE);
  }

  @Override
  int executeSession(Session session) {
    RiskScope scope =
        scopeOptions == null ? RiskScope.FIRM : scopeOptions.getScope(session.registry());
    List<ListedOrder> orders = Collections.synchronizedList(new ArrayList<>());
    Set<Integer> missedIds =
        session.scanBooks(
            scope,
            OpenOrder.TABLE,
            (book, row) -> orders.add(new ListedOrder(book, row.getStringKey(), row.get())));
    orders.sort(Comparator.comparingLong(ListedOrder::book).thenComparing(ListedOrder::orderId));
    for (ListedOrder listed : orders) {
      OpenOrder order = listed.order();
      Instrument instrument = session.registry().getInstrument(order.instrument());
      session
          .output()
          .printf(
              "book=%s instrument=%s quantity=%s reserved_price=%s order=%s%n",
              session.registry().formatId(listed.book()),
              instrument.name(),
              instrument.decodeQuantity(order.quantity()).toPlainString(),
              instrument.decodePrice(order.price()).toPlainString(),
              listed.orderId().replaceAll("\\p{Cc}", "?"));
    }
    session.output().printf("%d orders are reserved.%n", orders.size());
    session.checkMissedPartitions(missedIds);
    return 0;
  }
}
