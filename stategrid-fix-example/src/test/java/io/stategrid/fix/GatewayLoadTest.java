package io.stategrid.fix;

import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Grid;
import io.stategrid.GridAdmin;
import io.stategrid.PartitionInfo;
import io.stategrid.fix.RandomMatcher.PositionKey;
import io.stategrid.risk.AmountArguments;
import io.stategrid.risk.BookExposure;
import io.stategrid.risk.BookLimit;
import io.stategrid.risk.MarkArguments;
import io.stategrid.risk.OpenOrder;
import io.stategrid.risk.Position;
import io.stategrid.risk.RiskModel;
import io.stategrid.testkit.cluster.TestProcesses;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * The gateway and three members, each in its own JVM, trade without a pause while SIGKILL ends
 * them. For a longer run, set {@code -Dgateway.rounds} and {@code -Dgateway.ordersPerStep}.
 */
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class GatewayLoadTest {
  private static final int ROUND_COUNT = Integer.getInteger("gateway.rounds", 2);
  private static final int ORDERS_PER_STEP = Integer.getInteger("gateway.ordersPerStep", 50);
  private static final int MAX_PENDING_ORDER_COUNT = 20;
  private static final int BOOK_COUNT = 16;
  private static final int MEMBER_COUNT = 3;
  private static final int GATEWAY_INDEX = MEMBER_COUNT;
  private static final int AUDITOR_INDEX = MEMBER_COUNT + 1;

  /** A member that runs until its input ends. */
  static final class Member {
    private Member() {}

    static void main(String[] args) throws IOException {
      try (var _ = GatewayMain.joinGrid(Path.of(args[0]))) {
        IO.readln();
      }
    }
  }

  @TempDir Path directory;
  private final List<InetSocketAddress> addresses = TestProcesses.findFreeAddresses(5);
  private final Map<Integer, Process> processes = new HashMap<>();
  private final ExecutorService executor = Executors.newSingleThreadExecutor();
  private final Random random = new Random(2);
  private RandomMatcher matcher;
  private Future<Void> matching;
  private Path sessionFile;
  private long lastOrderId;

  /** The last order that was written to a gateway that is now dead. */
  private long lastAbandonedOrderId;

  @AfterEach
  void destroyProcesses() throws InterruptedException {
    executor.shutdownNow();
    for (Process process : processes.values()) {
      process.destroyForcibly().waitFor();
    }
  }

  @Test
  void positionsEqualTheVenuesAfterKillsOfGatewayAndMembers() throws Exception {
    for (int index = 0; index < MEMBER_COUNT; index++) {
      startMember(index);
    }
    GridAdmin.createCluster(GatewayMain.readConfig(writeGridProperties(AUDITOR_INDEX)));
    try (TestVenue venue = new TestVenue("VENUE");
        Grid auditor = GatewayMain.joinGrid(writeGridProperties(AUDITOR_INDEX))) {
      for (long book = 0; book < BOOK_COUNT; book++) {
        auditor
            .update(RiskModel.CREATE_BOOK, book, new AmountArguments(1L << 60))
            .getValueOrThrow();
        for (long instrument = 0; instrument < 8; instrument++) {
          auditor.update(
              RiskModel.MARK, book, new MarkArguments(instrument, TradingFixture.PRICE, 0));
        }
      }
      sessionFile = venue.writeSessionFile(directory);
      matcher = new RandomMatcher(venue);
      matching = executor.submit(matcher::answerRequests);
      startGateway();
      for (int round = 0; round < ROUND_COUNT; round++) {
        int memberIndex = round % MEMBER_COUNT;
        sendOrders();
        killProcess(memberIndex);
        sendOrders();
        killProcess(GATEWAY_INDEX);
        startGateway();
        startMember(memberIndex);
        sendOrders();
        waitUntil(() -> hasAllReplicas(auditor));
      }
      waitUntil(() -> matcher.getLastOrderId() == lastOrderId);
      waitUntil(() -> countOpenOrders(auditor) == 0);
      assertBooksEqualVenue(auditor);
    }
  }

  /** Returns with orders and reports in flight. */
  private void sendOrders() throws Exception {
    for (int count = 0; count < ORDERS_PER_STEP; count++) {
      waitUntil(() ->
          lastOrderId - Math.max(lastAbandonedOrderId, matcher.getLastOrderId())
              < MAX_PENDING_ORDER_COUNT);
      int quantity = RandomMatcher.ORDER_QUANTITY * (random.nextBoolean() ? 1 : -1);
      String line =
          "%d %d %d %d 1.00\n"
              .formatted(++lastOrderId, random.nextInt(BOOK_COUNT), random.nextInt(8), quantity);
      processes.get(GATEWAY_INDEX).outputWriter().append(line).flush();
    }
  }

  private void assertBooksEqualVenue(Grid auditor) {
    Map<PositionKey, Long> quantities = new HashMap<>();
    long[] exposures = new long[BOOK_COUNT];
    auditor.scanTable(
        Position.TABLE,
        (book, row) -> {
          if (row.get().markOnly()) {
            assertEquals(0, row.get().quantity());
            assertTrue(row.getLongKey() >= 0 && row.getLongKey() < 8, "a row that no tick wrote");
          } else {
            quantities.put(new PositionKey(book, row.getLongKey()), row.get().quantity());
          }
          exposures[(int) book] += row.get().quantity() * TradingFixture.PRICE;
        });
    assertEquals(matcher.getQuantities(), quantities);
    for (int book = 0; book < BOOK_COUNT; book++) {
      BookLimit limit = auditor.get(BookLimit.TABLE, book, BookLimit.KEY).getValueOrThrow();
      assertFalse(limit.halted());
      assertEquals(0, limit.unreconciledOrderCount());
      assertEquals(List.of(0L, 0L), List.of(limit.openBuyAmount(), limit.openSellAmount()));
      assertEquals(
          exposures[book],
          auditor.get(BookExposure.TABLE, book, BookExposure.KEY).getValueOrThrow().exposure());
    }
  }

  private static int countOpenOrders(Grid grid) {
    int[] orderCount = {0};
    grid.scanTable(OpenOrder.TABLE, (_, _) -> orderCount[0]++);
    return orderCount[0];
  }

  private static boolean hasAllReplicas(Grid grid) {
    List<PartitionInfo> partitions = grid.getClusterStatus().partitions();
    return partitions.stream()
        .allMatch(partition -> partition.isActive() && partition.backupMemberIds().size() == 2);
  }

  private void waitUntil(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      if (matching.isDone()) {
        matching.get();
      }
      processes.forEach((index, process) -> assertTrue(process.isAlive(), "process " + index));
      Thread.sleep(1);
    }
  }

  private void startMember(int index) throws IOException {
    processes.put(index, TestProcesses.createJvm(Member.class, writeGridProperties(index)).start());
  }

  private void startGateway() throws IOException {
    lastAbandonedOrderId = lastOrderId;
    processes.put(
        GATEWAY_INDEX,
        TestProcesses.createJvm(GatewayMain.class, writeGridProperties(GATEWAY_INDEX), sessionFile)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start());
  }

  private void killProcess(int index) throws InterruptedException {
    processes.remove(index).destroyForcibly().waitFor();
  }

  private Path writeGridProperties(int index) throws IOException {
    return Files.writeString(
        directory.resolve(index + ".properties"),
        String.join(
            "\n",
            "cluster_secret=a secret for tests only",
            "partition_count=8",
            "initial_host_count=" + MEMBER_COUNT,
            "own_partitions=" + (index < MEMBER_COUNT),
            index == GATEWAY_INDEX ? "" : "copied_tables=*",
            "seeds="
                + addresses.stream()
                    .limit(MEMBER_COUNT)
                    .map(address -> "127.0.0.1:" + address.getPort())
                    .collect(joining(",")),
            "bind_address=127.0.0.1:" + addresses.get(index).getPort(),
            "host_name=host-" + index,
            "read_timeout=60s",
            "update_timeout=60s",
            "data_directory=" + directory.resolve("data-" + index),
            "shared_memory_directory=" + directory));
  }
}
