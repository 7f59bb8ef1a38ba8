package io.stategrid.fix;

import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.risk.Registry;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.RiskStatus;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import quickfix.ConfigError;
import quickfix.FileLogFactory;
import quickfix.FileStoreFactory;
import quickfix.SessionID;
import quickfix.SessionSettings;
import quickfix.SocketInitiator;
import quickfix.fix44.MessageFactory;

/** One FIX 4.4 session whose orders are reserved, and whose fills are booked, in the grid. */
public final class OrderGateway implements AutoCloseable {
  private static final System.Logger LOGGER = System.getLogger(OrderGateway.class.getName());
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration STATEMENT_POLL_INTERVAL = Duration.ofMillis(10);

  private static final Duration HEARTBEAT_POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration THROTTLE_POLL_INTERVAL = Duration.ofMillis(10);
  private static final Duration STORE_INTERVAL = Duration.ofMillis(20);

  private final SessionID sessionId;
  private final RiskClient risk;
  private final SessionBooks books;
  private final ReportPipeline pipeline;
  private final OrderSender sender;
  private final SocketInitiator initiator;

  /** Has a thread for each task, because each may wait for the grid. */
  private final ScheduledExecutorService pollExecutor =
      Executors.newScheduledThreadPool(
          7, Thread.ofPlatform().name("fix-poll-", 0).daemon().factory());

  private boolean isClosed;

  /**
   * Suspends the session's books, and connects in the background. Each book resumes once it matches
   * the venue's statement. The gateway closes itself once {@code grid} has terminated, because it
   * can then book nothing.
   *
   * @param grid a member that has registered {@code model}
   * @param settings exactly one initiator session, with Books, FileStorePath and FileLogPath
   */
  public OrderGateway(Grid grid, RiskModel model, SessionSettings settings) throws ConfigError {
    GatewaySettings gatewaySettings = GatewaySettings.parseSettings(settings, new Registry(grid));
    gatewaySettings.applyRequiredSettings(settings);
    sessionId = gatewaySettings.sessionId();
    risk = new RiskClient(grid, model, sessionId.toString(), gatewaySettings.maxAllowance());
    pipeline = new ReportPipeline(risk);
    FixSession session = new FixSession();
    OrderIndex orders = new OrderIndex(sessionId.toString());
    books = new SessionBooks(risk, session, gatewaySettings.books());
    LagMonitor lags =
        new LagMonitor(
            risk.getReconciler()::submitLag, session, books.getBooks(), System::nanoTime);
    ReportHandler reports = new ReportHandler(risk, books, orders, pipeline, lags);
    StatementApplier applier = new StatementApplier(risk, books, orders, pipeline);
    StatementRequester statements =
        new StatementRequester(risk, session, books, applier, gatewaySettings.statementTimeout());
    SessionHandler handler = new SessionHandler(session, books, reports, statements);
    HeartbeatMonitor heartbeats =
        new HeartbeatMonitor(session, gatewaySettings.getHeartbeatInterval(settings));
    sender = new OrderSender(risk, session, books, orders, reports, lags);
    initiator =
        new SocketInitiator(
            handler,
            id ->
                session.wrapStore(
                    new FileStoreFactory(settings).create(id), pipeline::getFirstUnsavedNumber),
            settings,
            new FileLogFactory(settings),
            new MessageFactory(),
            Integer.MAX_VALUE); // InboundThrottle bounds the queue.
    session.bindQueue(initiator::getQueueSize);
    initiator.setIoFilterChainBuilder(chain -> {
      SerialWriteFilter.addToChain(chain);
      TlsRecordFilter.addToChain(chain);
      session.addToChain(chain);
    });
    risk.retryAction(books::writeSuspensions);
    risk.retryAction(() -> applier.loadOrders(books.getBooks()));
    // A statement file may precede this gateway's first request, and must follow the revocation.
    risk.retryAction(() ->
        StatementApplier.forEachBook(books.getBooks(), risk.getAllowances()::prepareStatement));
    initiator.start();
    pipeline.startThread();
    GapMonitor gapMonitor = new GapMonitor(session, books);
    scheduleTask(statements::pollStatement, STATEMENT_POLL_INTERVAL);
    scheduleTask(session::writeSavedNumber, STORE_INTERVAL);
    scheduleTask(session::pollThrottle, THROTTLE_POLL_INTERVAL);
    scheduleTask(heartbeats::pollHeartbeat, HEARTBEAT_POLL_INTERVAL);
    scheduleTask(handler::pollLeases, POLL_INTERVAL);
    scheduleTask(lags::pollLag, LagMonitor.POLL_INTERVAL);
    scheduleTask(
        () -> {
          gapMonitor.pollGap();
          sender.clearEndedWaits();
        },
        POLL_INTERVAL);
    var _ = grid.getTermination().thenRunAsync(this::close, Thread.ofPlatform().daemon()::start);
  }

  /**
   * Checks {@code order} against the limits and halts of its book, its desk and the firm, and sends
   * it only if the result is {@code APPLIED}. It is sent once: if the venue does not receive it,
   * the next statement releases it.
   *
   * <p>The order first waits until the session is logged on, the reports that have arrived are
   * booked, and its book is reconciled. After 5 s, the result is {@code UNRECONCILED}. A book that
   * is not in the setting Books gives {@code UNKNOWN_BOOK}.
   *
   * @throws java.io.UncheckedIOException if the message store cannot be written. The order was not
   *     sent, and is released.
   * @throws io.stategrid.GridException if the grid did not answer in time. The order was not sent,
   *     and is released once the grid answers.
   */
  public RiskStatus submitOrder(Order order) {
    return sender.submitOrder(order);
  }

  /**
   * Checks {@code order} as {@link #submitOrder} does, and sends it as the replacement of the
   * working order whose ClOrdID is {@code originalId}. Its quantity includes that order's fills.
   *
   * @return {@code UNKNOWN_ORDER} unless that order has the same book, instrument and side, and
   *     {@code REPLACEMENT_PENDING} until the venue has answered its last replacement
   */
  public RiskStatus replaceOrder(String originalId, Order order) {
    return sender.replaceOrder(originalId, order);
  }

  /**
   * Asks the venue to cancel the working order whose ClOrdID is {@code originalId}, also in a
   * halted or suspended book. The order stays reserved until the venue reports its end.
   *
   * @return {@code APPLIED} if the request was sent, {@code UNKNOWN_ORDER}, {@code DUPLICATE} for
   *     the id of a working order, or {@code UNRECONCILED} if the session is not logged on
   */
  public RiskStatus cancelOrder(String originalId, String requestId) {
    return sender.cancelOrder(originalId, requestId);
  }

  /**
   * Logs out, and suspends the session's books. Open orders stay at the venue and stay reserved.
   */
  @Override
  public synchronized void close() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    sender.close();
    risk.stopRetries();
    pollExecutor.shutdown();
    initiator.stop();
    pipeline.close();
    pollExecutor.close();
    books.suspendAllBooks("the gateway is closed");
    try {
      StatementApplier.forEachBook(books.getBooks(), risk.getAllowances()::closeAllowance);
    } catch (GridException exception) {
      LOGGER.log(Level.WARNING, "the next start frees the allowances: " + exception.getMessage());
    }
  }

  private void scheduleTask(Runnable task, Duration interval) {
    Runnable loggingTask =
        () -> {
          try {
            task.run();
          } catch (RuntimeException exception) {
            LOGGER.log(Level.WARNING, "cannot poll session=" + sessionId, exception);
          }
        };
    long intervalMs = interval.toMillis();
    var _ =
        pollExecutor.scheduleWithFixedDelay(
            loggingTask, intervalMs, intervalMs, TimeUnit.MILLISECONDS);
  }
}
