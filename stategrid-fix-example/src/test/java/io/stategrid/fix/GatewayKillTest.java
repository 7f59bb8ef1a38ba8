package io.stategrid.fix;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.GridConfig;
import io.stategrid.testkit.cluster.TestProcesses;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quickfix.Message;
import quickfix.field.ExecID;
import quickfix.field.ExecType;
import quickfix.field.MsgSeqNum;

/** Ends a gateway's JVM with SIGKILL, and starts it again on the same files. */
@Execution(ExecutionMode.SAME_THREAD)
class GatewayKillTest extends TradingFixture {
  private static final int SIGKILL_EXIT_CODE = 128 + 9;

  private Path gridFile;
  private Process gateway;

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
    gateway.destroyForcibly().waitFor();
  }

  @ParameterizedTest
  @CsvSource({"risk.report STARTED, 0, APPLIED", "risk.report APPLIED, 30, DUPLICATE"})
  void booksResentFillOnce(String killEvent, long quantityAtKill, String resendStatus)
      throws Exception {
    startGateway(killEvent);
    writeOrder("a");
    VenueOrder order = venue.takeOrder("a");
    venue.sendMessages(order.createFill("1", 30));
    killGatewayAt(killEvent);
    venue.sendMessages(order.createFill("2", 5));
    waitUntil(() -> getQuantity(INSTRUMENT) == quantityAtKill);

    startGateway("none");
    assertEquals("risk.report STARTED", readLineWithPrefix("risk.report"));
    assertEquals("risk.report " + resendStatus, readLineWithPrefix("risk.report"));
    venue.sendMessages(order.createCancellation());
    waitUntil(() -> getReservedQuantity() == 0);
    assertEquals(35, getQuantity(INSTRUMENT));
    assertFalse(getLimit().halted());
    gateway.getOutputStream().close();
    assertEquals(0, gateway.waitFor());
  }

  @Test
  void releasesReservationOfOrderThatWasNeverSent() throws Exception {
    startGateway("risk.reserve_order APPLIED");
    writeOrder("a");
    killGatewayAt("risk.reserve_order APPLIED");
    waitUntil(() -> getReservedQuantity() == 100);

    startGateway("none");
    VenueOrder order = new VenueOrder(venue.takeStatusRequest("a"));
    venue.sendMessages(order.createRejection(ExecType.ORDER_STATUS));
    waitUntil(() -> getReservedQuantity() == 0);
    assertFalse(getLimit().halted());
  }

  @Test
  void endsLogonAttemptAtSigterm() throws Exception {
    try (SocketVenue silentVenue = new SocketVenue("VENUE" + book)) {
      silentVenue.isAnsweringLogon = false;
      Files.writeString(
          sessionFile,
          "LogonTimeout=600\nSocketConnectPort=" + silentVenue.getPort() + "\n",
          StandardOpenOption.APPEND);
      startGateway("none");
      waitUntil(() -> silentVenue.logonRequestCount > 0);
      Path marker = directory.resolve("fix/store/FIX.4.4-GATEWAY-VENUE" + book + ".logon");
      assertTrue(Files.exists(marker));
      // Process.destroy would also end the input.
      gateway.toHandle().destroy();
      gateway.waitFor();
      assertFalse(Files.exists(marker));
    }
  }

  /** QuickFIX/J rejects the first message by itself, and the gateway cannot book the second. */
  @ParameterizedTest
  @CsvSource({"453, many", "32, 0.5"})
  void haltsAfterKillThatPrecededHalt(int tag, String value) throws Exception {
    startGateway("risk.set_halted STARTED");
    writeOrder("a");
    VenueOrder order = venue.takeOrder("a");
    Message fill = order.createFill("1", 30);
    venue.messageEditor =
        message -> {
          if (message.getOptionalString(ExecID.FIELD).orElse("").equals("1")) {
            message.setString(tag, value);
          }
        };
    venue.sendMessages(fill);
    killGatewayAt("risk.set_halted STARTED");
    assertFalse(getLimit().halted());
    // The venue cannot parse the garbled message either, so it stores a copy that it garbles again.
    venue
        .getSession()
        .getStore()
        .set(fill.getHeader().getInt(MsgSeqNum.FIELD), createCopy(fill, tag));
    venue.sendMessages(order.createFill("2", 5));

    startGateway("none");
    waitUntil(() -> getQuantity(INSTRUMENT) == 5);
    assertTrue(getLimit().halted());
  }

  private static String createCopy(Message message, int omittedTag) {
    Message copy = (Message) message.clone();
    copy.removeField(omittedTag);
    return copy.toString();
  }

  private void startGateway(String blockingEvent) throws IOException {
    gateway =
        TestProcesses.createJvm(SuspendingGateway.class, gridFile, sessionFile, blockingEvent)
            .start();
  }

  private void killGatewayAt(String event) throws Exception {
    readLineWithPrefix(event);
    assertEquals(SIGKILL_EXIT_CODE, gateway.destroyForcibly().waitFor());
  }

  private void writeOrder(String id) throws IOException {
    gateway.outputWriter().append(id + " " + book + " 7 100 1.00\n").flush();
  }

  private String readLineWithPrefix(String prefix) throws IOException {
    while (true) {
      String line = gateway.inputReader().readLine();
      assertNotNull(line, "the gateway exited before a line with prefix=" + prefix);
      if (line.startsWith(prefix)) {
        return line;
      }
    }
  }
}
