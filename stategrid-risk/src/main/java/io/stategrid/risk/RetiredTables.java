package io.stategrid.risk;

import io.stategrid.Table;
import java.util.List;

/** The tables that only earlier releases wrote. Their rows stay readable. */
final class RetiredTables {
  enum Connection {
    NEW,
    LOGGED_ON,
    LOGGED_OUT
  }

  record Session(Connection connection, long sequenceStartMs, boolean halted, int bookCount) {}

  record SessionBook(long book) {}

  record LegBalance(int earlyLegCount, int tradeDay, String waitingOrderIds) {}

  record FirstReport(
      long sessionId,
      int tradeDay,
      boolean dropCopy,
      boolean reserved,
      long sequence,
      long quantity,
      long venueOrderId) {}

  /** The row key is the name of a gateway's session. */
  static final Table<Session> SESSIONS = Table.ofReplicasOnly("risk.sessions", Session.class);

  static final long SESSIONS_ROUTING_KEY = 0;

  static final List<Table<?>> TABLES =
      List.of(
          SESSIONS,
          Table.ofReplicasOnly("risk.session_books", SessionBook.class),
          Table.ofReplicasOnly("risk.foreign_legs", LegBalance.class, OrderState.CLOSED_RETENTION),
          Table.ofReplicasOnly(
              "risk.report_copies", FirstReport.class, OrderState.CLOSED_RETENTION));

  private RetiredTables() {}
}
