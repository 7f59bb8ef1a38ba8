package io.stategrid.fix;

import io.stategrid.Grid;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.RiskStatus;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import quickfix.ConfigError;
import quickfix.FileLogFactory;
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
          Session.SETTING_VALIDATE_FIELDS_OUT_OF_ORDER, false,
          Session.SETTING_REQUIRES_ORIG_SENDING_TIME, false,
          // A message that cannot be parsed halts the books, instead of blocking later ones.
          Session.SETTING_REJECT_GARBLED_MESSAGE, true,
          Session.SETTING_VALIDATE_SEQUENCE_NUMBERS, true,
          Session.SETTING_USE_DATA_DICTIONARY, true,
          Session.SETTING_PERSIST_MESSAGES, true);

  private static final System.Logger LOGGER = System.getLogger(OrderGateway.class.getName());

  /** How long an order waits for the reports that arrived before it. */
  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(5);

  private final RiskClient risk;
  private final SessionID sessionId;
  private final SessionHandler handler;
  private final ScheduledExecutorService pollExecutor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("fix-poll").daemon().factory());
  private final SocketInitiator initiator;
  private boolean isClosed;

  /**
   * Connects in the background. After each logon it asks the venue about the orders that are still
   * reserved, which releases those that an earlier process reserved but never sent. It closes
   * itself once {@code grid} has terminated, because it can then book nothing.
   *
   * @param grid a member that has registered {@code model}
   * @param settings exactly one initiator session, with FileStorePath and FileLogPath
   */
  public OrderGateway(Grid grid, RiskModel model, SessionSettings settings) throws ConfigError {
    sessionId = getOnlySessionId(settings);
    applyRequiredSettings(settings, sessionId);
    risk = new RiskClient(grid, model, sessionId.toString());
    try {
      handler = new SessionHandler(grid, risk, settings, sessionId);
    } catch (IOException exception) {
      throw new ConfigError(exception);
    }
    initiator =
        new SocketInitiator(
            handler,
            _ -> handler.getStore(),
            settings,
            new FileLogFactory(settings),
            new MessageFactory());
    initiator.setIoFilterChainBuilder(chain -> {
      SerialWriteFilter.addToChain(chain);
      chain.addLast("received-numbers", handler.getReceivedNumbers());
    });
    initiator.start();
    var _ = pollExecutor.scheduleWithFixedDelay(this::pollSession, 1, 1, TimeUnit.SECONDS);
  }

  /**
   * Reserves {@code order}, and sends it only if the result is {@code APPLIED}. While the session
   * is logged out, the order is stored and stays reserved. The venue receives it after the logon,
   * unless its book then refuses orders or is past its limit, or the sequence numbers were reset,
   * which releases it.
   *
   * <p>The order first waits until the reports that have arrived are booked, and those in doubt are
   * confirmed by the venue. After 5 s, the result is {@code UNRECONCILED}.
   *
   * @throws java.io.UncheckedIOException if the message store cannot be written. The order was not
   *     sent, and is released.
   * @throws io.stategrid.GridException if the grid did not answer in time. The order was not sent,
   *     and is released once the grid answers.
   */
  public RiskStatus submitOrder(Order order) {
    return handler.getOrders().submitOrder(order, REPORT_TIMEOUT);
  }

  /** Logs out. Open orders stay at the venue and stay reserved. */
  @Override
  public synchronized void close() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    risk.stopRetries();
    pollExecutor.shutdown();
    initiator.stop();
    handler.onLogout(sessionId);
    handler.getOrders().close();
  }

  static void applyRequiredSettings(SessionSettings settings, SessionID sessionId) {
    REQUIRED_SETTINGS.forEach((name, value) -> settings.setBool(sessionId, name, value));
  }

  private void pollSession() {
    try {
      if (risk.isGridTerminated()) {
        LOGGER.log(
            Level.ERROR, "logging out of session=" + sessionId + ": the grid has terminated");
        close();
      } else {
        handler.pollSession();
      }
    } catch (RuntimeException exception) {
      LOGGER.log(Level.WARNING, "cannot poll session=" + sessionId, exception);
    }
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
