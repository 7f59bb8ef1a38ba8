package io.stategrid.fix;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Grid;
import io.stategrid.Processor;
import io.stategrid.UpdateResult;
import io.stategrid.fix.VenueModel.ModelOrder;
import io.stategrid.risk.AllowanceControls;
import io.stategrid.risk.LimitChange;
import io.stategrid.risk.Registry;
import io.stategrid.risk.RiskControls;
import io.stategrid.risk.RiskScope;
import io.stategrid.risk.RiskStatus;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Reports in flight, and orders from the allowance. */
class GatewayPipelineTest extends VenueModelFixture {
  /** The asynchronous updates of the selected processor, which have not reached the grid. */
  private final Queue<Runnable> heldUpdates = new ConcurrentLinkedQueue<>();

  private final AtomicInteger renewalCount = new AtomicInteger();
  private volatile CompletableFuture<Void> renewalGate = CompletableFuture.completedFuture(null);
  private volatile String heldProcessor = "";
  private final Map<Object, Runnable> renewalsByBook = new ConcurrentHashMap<>();

  @Test
  void storesNoSequenceNumberOfUnsavedReport() throws Exception {
    startGateway(createHoldingMember());
    ModelOrder order = placeOrder("a", 100);
    int firstNumber = session.getNextNumber();
    heldProcessor = REPORT_PROCESSOR;
    IntStream.range(0, 50).forEach(_ -> model.fillOrder(order, 1, ""));
    session.sendMessage("1", "112=after");
    waitUntil(() -> heldUpdates.size() == 50);

    IntStream.range(0, 20).forEach(_ -> heldUpdates.remove().run());
    waitUntil(() -> readStoredNumber() >= firstNumber + 20);
    assertEquals(firstNumber + 20, readStoredNumber());
    assertTrue(
        session.receivedMessages.stream().noneMatch(message -> "after".equals(message.get(112))));

    releaseUpdates();
    assertUninterrupted(50, 50);
  }

  @Test
  void renewsLeasesAfterSequenceResetWhileAReportIsAlwaysInFlight() throws Exception {
    startGateway(createHoldingMember());
    ModelOrder order = placeOrder("a", 100);
    synchronized (session) {
      session.sendMessage("4", "36=5000000");
      session.resetOwnSequence(5_000_000);
    }
    awaitReconciliation();

    // The last poll before the reset lasts until a report is in flight.
    renewalGate = new CompletableFuture<>();
    waitUntil(() -> renewalGate.getNumberOfDependents() > 0);
    session.isResettingAtLogon = true;
    breakConnection();
    awaitDisconnection();
    restoreConnection();
    awaitReconciliation();
    heldProcessor = REPORT_PROCESSOR;
    model.sendReport(order, "D", "");
    waitUntil(() -> heldUpdates.size() == 1);
    int firstCount = renewalCount.get();
    renewalGate.complete(null);
    long deadlineNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(60);
    while (renewalCount.get() < firstCount + 6) {
      assertTrue(System.nanoTime() - deadlineNs < 0, "no lease was renewed for 60 s");
      model.sendReport(order, "D", "");
      waitUntil(() -> heldUpdates.size() == 2);
      heldUpdates.remove().run();
    }
    releaseUpdates();
  }

  /** The second backlog exceeds the queue of received messages. */
  @ParameterizedTest
  @ValueSource(ints = {0, 11_000})
  void keepsSessionAndCancelsWhileReportWaitsForGrid(int backlogCount) throws Exception {
    startGateway(createHoldingMember(), "HeartBtInt=2");
    ModelOrder order = placeOrder("a", 100);
    waitUntil(() -> renewalsByBook.size() == 2);
    heldProcessor = REPORT_PROCESSOR;
    model.fillOrder(order, 1, "");
    IntStream.range(0, backlogCount).forEach(_ -> session.sendMessage("0", ""));
    // These heartbeats outlast the timeout of 4.8 s, and the gateway's must continue.
    long firstCount = countMessages("0");
    try {
      for (int index = 0; index < 40 || countMessages("0") < firstCount + 6; index++) {
        assertTrue(session.isLoggedOn());
        session.sendMessage("0", "");
        // The gateway renews no lease meanwhile, whose end is not the subject of this test.
        renewLeases();
        Thread.sleep(200);
      }
      assertEquals(RiskStatus.APPLIED, gateway.cancelOrder("a", "b"));
      waitUntil(() -> countMessages("F") == 1);
    } finally {
      releaseUpdates();
    }
    assertUninterrupted(1, 99);
  }

  @Test
  void refusesCancellationAfterDisconnectionWhileReportWaitsForGrid() throws Exception {
    disconnectWhileReportWaits();
    try {
      assertEquals(RiskStatus.UNRECONCILED, gateway.cancelOrder("a", "b"));
    } finally {
      releaseUpdates();
    }
    assertTrading(1, 99);
    assertEquals(RiskStatus.APPLIED, gateway.cancelOrder("a", "c"));
    session.awaitProcessing();
    assertEquals(1, countMessages("F"));
  }

  @Test
  @ExpectedToFail("QuickFIX/J logs on again only once its thread has saved the earlier reports.")
  void logsOnAgainWhileReportWaitsForGrid() throws Exception {
    disconnectWhileReportWaits();
    try {
      Thread.sleep(3000); // Several times ReconnectInterval
      assertEquals(RiskStatus.APPLIED, gateway.cancelOrder("a", "b"));
    } finally {
      releaseUpdates();
    }
  }

  /** Returns once the gateway has opened another connection. */
  private void disconnectWhileReportWaits() throws Exception {
    startGateway(createHoldingMember());
    ModelOrder order = placeOrder("a", 100);
    heldProcessor = REPORT_PROCESSOR;
    model.fillOrder(order, 1, "");
    session.sendMessage("0", ""); // A heartbeat waits for the earlier reports.
    waitUntil(() -> heldUpdates.size() == 1);
    int connectionCount = session.connectionCount;
    session.closeConnection();
    waitUntil(() -> session.connectionCount > connectionCount);
  }

  @Test
  void inputLineOfCancellationOvertakesWaitingOrder() throws Exception {
    CompletableFuture<Void> gridReturn = new CompletableFuture<>();
    UpdateInterceptor interceptor =
        (name, update) -> {
          if (name.equals(heldProcessor)) {
            gridReturn.join();
          }
          return update.call();
        };
    startGateway(interceptor.createMember(grid));
    placeOrder("a", 100);
    heldProcessor = "risk.reserve_checked_order";
    List<String> replies = new CopyOnWriteArrayList<>();
    try (RequestQueue requests = new RequestQueue(gateway, new Registry(grid), replies::add)) {
      Stream.of("b " + book + " 7 1 1", "c cancels a", "d cancels b").forEach(requests::submitLine);
      try {
        waitUntil(() -> countMessages("F") == 1);
      } finally {
        gridReturn.complete(null);
      }
    }
    assertEquals(List.of("b APPLIED", "c APPLIED", "d APPLIED"), replies);
  }

  @Test
  void storesNoSequenceNumberOfUnsavedDropCopy() throws Exception {
    startGateway(createHoldingMember());
    ModelOrder order = placeOrder("a", 100);
    heldProcessor = REPORT_PROCESSOR;
    model.sendReport(order, "D", "");
    int copyNumber = session.getNextNumber();
    session.sendMessage("8", model.createReport(order, "F", "32=40|31=1|797=Y"));
    waitUntil(() -> heldUpdates.size() == 2);
    heldUpdates.remove().run();
    waitUntil(() -> readStoredNumber() >= copyNumber);
    assertEquals(copyNumber, readStoredNumber());

    releaseUpdates();
    waitUntil(() -> readStoredNumber() > copyNumber);
  }

  @Test
  void otherProcessesRefuseWhileGatewayIsBehindItsReports() throws Exception {
    startGateway(createHoldingMember());
    heldProcessor = REPORT_PROCESSOR;
    model.fillOrder(model.createOrder("m", book, 10), 10, "");
    assertRefusedUntilRelease();
    assertUninterrupted(10, 0);
  }

  @Test
  void otherProcessesRefuseOnlyOnceUnreadMessageFollowsFillOfReservedOrder() throws Exception {
    startGateway(createHoldingMember());
    ModelOrder order = placeOrder("a", 100);
    waitUntil(() -> renewalsByBook.size() == 2);
    heldProcessor = REPORT_PROCESSOR;
    model.fillOrder(order, 10, "");
    waitUntil(() -> heldUpdates.size() == 1);
    Thread.sleep(1500); // Exceeds the interval of the renewals.
    waitUntil(() -> {
      // The gateway renews no lease now, but a false suspicion of its member ends only with one.
      renewLeases();
      return reserveInOtherProcess() == RiskStatus.APPLIED;
    });

    // A heartbeat waits for the earlier reports.
    session.sendMessage("0", "");
    model.fillOrder(order, 10, "");
    assertRefusedUntilRelease();
    assertUninterrupted(20, 80);
  }

  @Test
  @ExpectedToFail("Only a notice, the member's failure or the lease's end tells the book.")
  void otherProcessesRefuseBeforeNoticeOfLagArrives() throws Exception {
    startGateway(createHoldingMember());
    // The end of an earlier refusal must not be among the held updates.
    waitUntil(() -> {
      releaseUpdates();
      heldProcessor = ".*";
      return reserveInOtherProcess() == RiskStatus.APPLIED;
    });
    try {
      model.fillOrder(model.createOrder("m", book, 1000), 1000, "");
      waitUntil(() -> !heldUpdates.isEmpty());
      // Several attempts outlast a false suspicion of the member.
      for (int attempt = 0; attempt < 30; attempt++) {
        assertEquals(RiskStatus.UNRECONCILED, reserveInOtherProcess());
        Thread.sleep(100);
      }
    } finally {
      releaseUpdates();
    }
  }

  /** The caller then shows that no lease has expired, because there has been no statement. */
  private void assertRefusedUntilRelease() throws Exception {
    try {
      // Several attempts outlast a false suspicion of the member.
      for (int refusalCount = 0; refusalCount < 30; Thread.sleep(100)) {
        refusalCount = reserveInOtherProcess() == RiskStatus.UNRECONCILED ? refusalCount + 1 : 0;
      }
    } finally {
      releaseUpdates();
    }
    waitUntil(() -> reserveInOtherProcess() == RiskStatus.APPLIED);
  }

  @Test
  void booksCloseAfterEarlierFillThatArrivesLast() throws Exception {
    startGateway(createHoldingMember());
    ModelOrder order = placeOrder("a", 100);
    heldProcessor = REPORT_PROCESSOR;
    model.fillOrder(order, 30, "");
    model.endOrder(order, "4", "");
    waitUntil(() -> heldUpdates.size() == 2);
    Runnable fill = heldUpdates.remove();
    releaseUpdates();
    assertEquals(100, getReservedQuantity());

    fill.run();
    assertUninterrupted(30, 0);
  }

  @Test
  void sendsOrderFromAllowanceAndReleasesItIfItsRejectionPrecedesItsRecord() throws Exception {
    RiskControls controls = new RiskControls(grid);
    controls.changeLimits(RiskScope.FIRM, new LimitChange().addBooks(List.of(book)));
    startGateway(createHoldingMember());
    session.orderHandler =
        request ->
            session.sendMessage("8", "37=NONE|17=0|150=8|39=8|151=0|14=0|11=" + request.get(11));
    AllowanceControls allowances = new AllowanceControls(grid);
    for (int index = 0;
        allowances.listAllowances(book).values().stream()
            .noneMatch(allowance -> allowance.recordedOrderCount() > 0);
        index++) {
      placeOrder("first" + index, 1);
    }
    heldProcessor = "risk.report_allowance";
    placeOrder("a", 5);
    releaseUpdates();

    setHalted(book, true);
    assertEquals(RiskStatus.HALTED, submitOrder("b", 1));
    gateway.close();
    assertEquals(0, controls.getUsage(RiskScope.ofBook(book)).worstCases().longAmount());
  }

  private void renewLeases() {
    renewalsByBook.values().forEach(Runnable::run);
  }

  private void releaseUpdates() {
    heldProcessor = "";
    for (Runnable update; (update = heldUpdates.poll()) != null; ) {
      update.run();
    }
  }

  private int readStoredNumber() {
    String name = "FIX.4.4-GATEWAY-VENUE" + book + ".targetseqnums";
    try (RandomAccessFile file =
        new RandomAccessFile(directory.resolve("fix/store/" + name).toFile(), "r")) {
      return Integer.parseInt(file.readUTF());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  @SuppressWarnings("unchecked") // The arguments are those of a call with this processor.
  private Grid createHoldingMember() {
    return (Grid)
        Proxy.newProxyInstance(
            Grid.class.getClassLoader(),
            new Class<?>[] {Grid.class},
            (_, method, arguments) -> {
              if (method.getName().equals("updateAsync")
                  && arguments[2].toString().contains("kind=RENEW")) {
                renewalGate.join();
                renewalCount.incrementAndGet();
                var source = (Processor<Object, ?>) arguments[0];
                renewalsByBook.put(
                    arguments[1], () -> grid.update(source, (Long) arguments[1], arguments[2]));
              }
              if (!method.getName().equals("updateAsync")
                  || !((Processor<?, ?>) arguments[0]).getName().matches(heldProcessor)) {
                return method.invoke(grid, arguments);
              }
              CompletableFuture<UpdateResult<?>> result = new CompletableFuture<>();
              var processor = (Processor<Object, ?>) arguments[0];
              heldUpdates.add(
                  () -> result.complete(grid.update(processor, (Long) arguments[1], arguments[2])));
              return result;
            });
  }
}
