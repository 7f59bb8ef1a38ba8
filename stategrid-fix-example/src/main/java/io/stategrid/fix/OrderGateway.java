package io.stategrid.fix;

import io.stategrid.Grid;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.RiskStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import quickfix.ConfigError;
import quickfix.FileLogFactory;
import quickfix.FileStoreFactory;
import quickfix.Session;
import quickfix.SessionID;
import quickfix.SessionSettings;
import quickfix.SocketInitiator;
import quickfix.fix44.MessageFactory;

/** One FIX 4.4 session whose orders are reserved, and whose fills are booked, in the grid. */
public final class OrderGateway implements AutoCloseable {
  /** These override the session's settings, because the other value loses or blocks reports. */
  private static final Map<String, Boolean> REQUIRED_SETTINGS =
      Map.of(
          // A report that the grid has not acknowledged must not count as received.
          Session.SETTING_REJECT_MESSAGE_ON_UNHANDLED_EXCEPTION, false,
          // A fill has happened, however long it was queued and whatever other tags it has.
          Session.SETTING_CHECK_LATENCY, false,
          Session.SETTING_VALIDATE_INCOMING_MESSAGE, false,
          Session.SETTING_REQUIRES_ORIG_SENDING_TIME, false,
          // A message that cannot be parsed halts the books, instead of blocking later ones.
          Session.SETTING_REJECT_GARBLED_MESSAGE, true,
          Session.SETTING_VALIDATE_SEQUENCE_NUMBERS, true,
          Session.SETTING_USE_DATA_DICTIONARY, true,
          Session.SETTING_PERSIST_MESSAGES, true);

  private final RiskClient risk;
  private final OrderTracker orders;
  private final SocketInitiator initiator;

  /**
   * Connects in the background. After each logon it asks the venue about the orders that are still
   * reserved, which releases those that an earlier process reserved but never sent.
   *
   * @param grid a member that has registered {@code model}
   * @param settings exactly one initiator session, with FileStorePath and FileLogPath
   */
  public OrderGateway(Grid grid, RiskModel model, SessionSettings settings) throws ConfigError {
    SessionID sessionId = getOnlySessionId(settings);
    REQUIRED_SETTINGS.forEach((name, value) -> settings.setBool(sessionId, name, value));
    risk = new RiskClient(grid, model, sessionId.toString());
    SessionHandler handler =
        new SessionHandler(grid, risk, new FileStoreFactory(settings).create(sessionId));
    orders = handler.getOrders();
    initiator =
        new SocketInitiator(
            handler,
            _ -> handler.getStore(),
            settings,
            new FileLogFactory(settings),
            new MessageFactory());
    initiator.setIoFilterChainBuilder(SerialWriteFilter::addToChain);
    initiator.start();
  }

  /**
   * Reserves {@code order}, and sends it only if the result is {@code APPLIED}. While the session
   * is logged out, the order is stored and stays reserved. The venue receives it after the logon,
   * unless its book then refuses orders or the sequence numbers were reset, which releases it.
   *
   * @throws io.stategrid.GridException if the grid did not answer in time. The order was not sent,
   *     and is released once the grid answers.
   */
  public RiskStatus submitOrder(Order order) {
    return orders.submitOrder(order);
  }

  /** Logs out. Open orders stay at the venue and stay reserved. */
  @Override
  public void close() {
    risk.stopRetries();
    initiator.stop();
    orders.close();
  }

  private static SessionID getOnlySessionId(SessionSettings settings) throws ConfigError {
    List<SessionID> sessionIds = new ArrayList<>();
    settings.sectionIterator().forEachRemaining(sessionIds::add);
    if (sessionIds.size() != 1) {
      throw new ConfigError("sessionCount=" + sessionIds.size() + " must be 1");
    }
    return sessionIds.getFirst();
  }
}
