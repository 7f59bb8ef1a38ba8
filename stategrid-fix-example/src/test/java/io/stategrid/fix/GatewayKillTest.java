package io.stategrid.fix;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.GridConfig;
import io.stategrid.risk.AllowanceControls;
import io.stategrid.risk.LimitChange;
import io.stategrid.risk.Reconciler;
import io.stategrid.risk.RiskControls;
import io.stategrid.risk.RiskScope;
import io.stategrid.risk.RiskStatus;
import io.stategrid.testkit.cluster.TestProcesses;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Ends a gateway's JVM with SIGKILL, and starts it again on the same files. */
@Execution(ExecutionMode.SAME_THREAD)
class GatewayKillTest extends VenueModelFixture {
  private static final int SIGKILL_EXIT_CODE = 128 + 9;

  private Path gridFile;
  private Process process;

  /** The lines of the running process, and then an empty one. */
  private BlockingQueue<String> outputLines;

  @BeforeEach
  void writeGridProperties() throws IOException {
    GridConfig seed = cluster.getConfig(0);
    gridFile =
        Files.writeString(
            directory.resolve("grid.properties"),
            String.join(
                "\n",
                "cluster_name=" + seed.getClusterName(),
                "partition_count=" + seed.getPartitionCount(),
                "seeds=127.0.0.1:" + seed.getBindAddress().getPort(),
                "bind_address=127.0.0.1:" + TestProcesses.findFreeAddresses(1).getFirst().getPort(),
                "host_name=gateway" + book,
                "read_timeout=60s",
                "data_directory=" + directory.resolve("gateway"),
                "shared_memory_directory=" + directory));
  }

  @AfterEach
  void destroyGateway() throws InterruptedException {
    process.destroyForcibly().waitFor();
  }

  @ParameterizedTest
  @CsvSource({"STARTED, 0", "APPLIED, 30"})
  void booksResentFillOnce(String killStage, long quantityAtKill) throws Exception {
    String killEvent = REPORT_PROCESSOR + " " + killStage;
    session.orderHandler = _ -> model.fillOrder(model.createOrder("a", book, 100), 30, "");
    startProcess(killEvent);
    writeOrder("a");
    killGatewayAt(killEvent);
    model.fillOrder(model.findOrder("a"), 5, "");
    waitUntil(() -> getQuantity(INSTRUMENT) == quantityAtKill);

    startProcess("none");
    assertTrading(35, 65);
    process.getOutputStream().close();
    assertEquals(0, process.waitFor());
  }

  @Test
  void releasesReservationOfOrderThatWasNeverSent() throws Exception {
    startProcess("risk.reserve_checked_order APPLIED");
    writeOrder("a");
    killGatewayAt("risk.reserve_checked_order APPLIED");
    waitUntil(() -> getReservedQuantity() == 100);

    startProcess("none");
    assertTrading(0, 0);
    assertEquals(0, countMessages("D"));
  }

  @Test
  void statementFreesAllowanceOfKilledGatewayAndKeepsItsWorkingOrders() throws Exception {
    killGatewayWithAllowance();

    startProcess("none");
    waitUntil(() -> new AllowanceControls(grid).listAllowances(book).isEmpty());
    assertEquals(
        model.getOrders().size() * PRICE,
        new RiskControls(grid).getUsage(RiskScope.ofBook(book)).worstCases().longAmount());
  }

  @Test
  void statementFileFreesAllowanceOfKilledGateway() throws Exception {
    killGatewayWithAllowance();
    session.requestHandler = request -> session.sendMessage("j", "372=AF|380=3");
    long requestCount = countMessages("AF");

    launchProcess("none");
    waitUntil(() -> countMessages("AF") > requestCount);
    Reconciler operator = new Reconciler(grid, MODEL, getSessionId().toString());
    waitUntil(() ->
        operator.applyPastStatement(book, System.currentTimeMillis(), List.of(), List.of()).status()
            == RiskStatus.APPLIED);
    waitUntil(() -> new AllowanceControls(grid).listAllowances(book).isEmpty());
  }

  private void killGatewayWithAllowance() throws Exception {
    new RiskControls(grid).changeLimits(RiskScope.FIRM, new LimitChange().addBooks(List.of(book)));
    AllowanceControls allowances = new AllowanceControls(grid);
    startProcess("none");
    session.orderHandler = request -> model.createOrder(request.get(11), book, 1);
    int orderCount = 0;
    while (allowances.listAllowances(book).values().stream()
        .noneMatch(allowance -> allowance.recordedOrderCount() > 0)) {
      process.outputWriter().append("o" + orderCount + " " + book + " 7 1 1.00\n").flush();
      readLineWithPrefix("o" + orderCount++ + " APPLIED");
    }
    assertEquals(SIGKILL_EXIT_CODE, process.destroyForcibly().waitFor());
    assertFalse(allowances.listAllowances(book).isEmpty());
  }

  @Test
  void booksEachFillOfBurstOnceWhenKilledInsideIt() throws Exception {
    startProcess("none");
    VenueModel.ModelOrder order = model.acceptOrder("m", book, 1000);
    for (int index = 0; index < 600; index++) {
      model.fillOrder(order, 1, "");
      if (index == 300) {
        killGatewayAt(REPORT_PROCESSOR + " APPLIED");
      }
    }
    startProcess("none");
    assertTrading(600, 400);
  }

  @Test
  void killDuringUnansweredLogonHaltsNothing() throws Exception {
    startProcess("none");
    model.fillOrder(model.acceptOrder("m", book, 100), 100, "");
    session.logOut();
    session.isAnsweringLogon = false;
    session.isAccepting = true;
    waitUntil(() -> session.logonRequestCount > 1);
    assertEquals(SIGKILL_EXIT_CODE, process.destroyForcibly().waitFor());
    session.resetSequence();
    session.isAnsweringLogon = true;

    startProcess("none");
    assertTrading(100, 0);
  }

  @Test
  void otherProcessesRefuseWhileGatewayIsDownAndResumeWithoutStatement() throws Exception {
    startProcess("none");
    VenueModel.ModelOrder order = model.acceptOrder("m", book, 100);
    session.awaitProcessing();
    signalGateway("STOP");
    try {
      model.fillOrder(order, 30, "");
      waitUntil(() -> reserveInOtherProcess() == RiskStatus.UNRECONCILED);
    } finally {
      signalGateway("CONT");
    }
    waitUntil(() -> reserveInOtherProcess() == RiskStatus.APPLIED);
    // Had the refusal awaited the end of the lease, the book would have needed a statement.
    assertUninterrupted(30, 70);
  }

  @Test
  void pauseBeyondHeartbeatTimeoutKeepsSessionOfVenueThatSends() throws Exception {
    startProcess("none", "HeartBtInt=2");
    session.sendMessage("0", "");
    signalGateway("STOP");
    try {
      Thread.sleep(5500);
    } finally {
      signalGateway("CONT");
    }
    // The delay stands for the gateway's reader, which its timer can overtake.
    Thread.sleep(500);
    session.awaitProcessing();
    assertEquals(1, session.logonRequestCount);
  }

  @Test
  void haltsForUnlistedDropCopyThatPrecedesKillAndSequenceReset() throws Exception {
    String killEvent = REPORT_PROCESSOR + " UNKNOWN_TRADE";
    startProcess(killEvent);
    VenueModel.ModelOrder order = new VenueModel.ModelOrder();
    order.orderId = "W1";
    order.book = book;
    session.sendMessage("8", model.createReport(order, "F", "32=40|31=1|797=Y"));
    killGatewayAt(killEvent);
    session.resetOwnSequence(1);

    launchProcess("none");
    waitUntil(() -> getLimit().halted());
  }

  @Test
  void suspendsBooksAtSigterm() throws Exception {
    startProcess("none");
    // Process.destroy would also end the input.
    process.toHandle().destroy();
    process.waitFor();
    assertEquals(RiskStatus.UNRECONCILED, reserveInOtherProcess());
  }

  @Test
  void haltsAfterKillThatPrecededHalt() throws Exception {
    startProcess("risk.set_halted STARTED");
    model.fillOrder(model.acceptOrder("m", book, 100), 0, "32=0.5");
    killGatewayAt("risk.set_halted STARTED");
    assertFalse(getLimit().halted());
    assertEquals(RiskStatus.UNRECONCILED, reserveInOtherProcess());
    model.fillOrder(model.findOrder("m"), 5, "");

    launchProcess("none");
    session.awaitProcessing();
    waitUntil(() -> getLimit(otherBook).unreconciledOrderCount() == 0);
    waitUntil(() -> getLimit().halted());
    assertEquals(5, getQuantity(INSTRUMENT));
    assertTrue(getLimit().unreconciledOrderCount() > 0);
  }

  private void startProcess(String blockingEvent, String... settings) throws Exception {
    launchProcess(blockingEvent, settings);
    awaitReconciliation();
  }

  private void launchProcess(String blockingEvent, String... settings) throws IOException {
    process =
        TestProcesses.createJvm(
                SuspendingGateway.class, gridFile, writeSettings(session, settings), blockingEvent)
            .start();
    // The gateway prints two lines for each update, and would block at a full pipe.
    BufferedReader output = process.inputReader();
    BlockingQueue<String> lines = new LinkedBlockingQueue<>();
    outputLines = lines;
    Thread.ofPlatform()
        .daemon()
        .start(() -> {
          try {
            output.lines().forEach(lines::add);
          } catch (UncheckedIOException _) {
            // Destroying the process closes the stream.
          }
          lines.add("");
        });
  }

  private void signalGateway(String signalName) throws Exception {
    assertEquals(
        0,
        new ProcessBuilder("sh", "-c", "kill -" + signalName + " " + process.pid())
            .start()
            .waitFor());
  }

  private void killGatewayAt(String event) throws Exception {
    readLineWithPrefix(event);
    assertEquals(SIGKILL_EXIT_CODE, process.destroyForcibly().waitFor());
  }

  private void writeOrder(String id) throws IOException {
    process.outputWriter().append(id + " " + book + " 7 100 1.00\n").flush();
  }

  private String readLineWithPrefix(String prefix) throws InterruptedException {
    while (true) {
      String line = outputLines.take();
      assertFalse(line.isEmpty(), "the gateway exited before a line with prefix=" + prefix);
      if (line.startsWith(prefix)) {
        return line;
      }
    }
  }
}
