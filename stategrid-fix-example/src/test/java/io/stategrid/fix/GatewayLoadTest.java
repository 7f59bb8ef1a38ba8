package io.stategrid.fix;

import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Grid;
import io.stategrid.GridAdmin;
import io.stategrid.PartitionInfo;
import io.stategrid.fix.VenueModel.ModelOrder;
import io.stategrid.risk.AmountArguments;
import io.stategrid.risk.BookExposure;
import io.stategrid.risk.BookLimit;
import io.stategrid.risk.MarkArguments;
import io.stategrid.risk.OpenOrder;
import io.stategrid.risk.Position;
import io.stategrid.risk.RiskModel;
import io.stategrid.testkit.cluster.TestProcesses;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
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

  private static final int ORDER_QUANTITY = 1000;

  private record PositionKey(long book, long instrument) {}

  /** A member that runs until its input ends. */
  static final class Member {
    private Member() {}

    static void main(String[] args) throws IOException {
      try (var _ = GatewayMain.joinGrid(Path.of(args[0]), false)) {
        IO.readln();
      }
    }
  }

  @TempDir Path directory;
  private final List<InetSocketAddress> addresses = TestProcesses.findFreeAddresses(5);
  private final Map<Integer, Process> processes = new HashMap<>();
  private final Random random = new Random(2);
  private final Random venueRandom = new Random(1);
  private VenueModel model;

  private Path sessionFile;
  private long lastOrderId;

  /** The last order that the gateway has answered, or that a killed one was given. */
  private final AtomicLong lastAnsweredOrderId = new AtomicLong();

  @AfterEach
  void destroyProcesses() throws InterruptedException {
    for (Process process : processes.values()) {
      process.destroyForcibly().waitFor();
    }
  }

  @Test
  void positionsEqualTheVenuesAfterKillsOfGatewayAndMembers() throws Exception {
    for (int index = 0; index < MEMBER_COUNT; index++) {
      startMember(index);
    }
    GridAdmin.createCluster(GatewayMain.readConfig(writeGridProperties(AUDITOR_INDEX), false));
    try (SocketVenue venue = new SocketVenue("VENUE");
        Grid auditor = GatewayMain.joinGrid(writeGridProperties(AUDITOR_INDEX), false)) {
      for (long book = 0; book < BOOK_COUNT; book++) {
        auditor
            .update(RiskModel.CREATE_BOOK, book, new AmountArguments(1L << 60))
            .getValueOrThrow();
        for (long instrument = 0; instrument < 8; instrument++) {
          auditor.update(
              RiskModel.MARK, book, new MarkArguments(instrument, TradingFixture.PRICE, 0));
        }
      }
      sessionFile =
          Files.writeString(
              directory.resolve("session.cfg"),
              venue.formatSettings(directory) + "Books=0-" + (BOOK_COUNT - 1) + "\n");
      model = new VenueModel(venue);
      venue.orderHandler = this::matchOrder;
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
      waitUntil(() -> lastAnsweredOrderId.get() == lastOrderId);
      venue.awaitProcessing();
      waitUntil(() -> countOpenOrders(auditor) == 0 && areBooksReconciled(auditor));
      List<ModelOrder> orders = model.getOrders();
      assertEquals(orders.size(), orders.stream().map(order -> order.clientId).distinct().count());
      assertBooksEqualVenue(auditor);
    }
  }

  /** Returns with orders and reports in flight. */
  private void sendOrders() throws Exception {
    int expectedCount = model.getOrders().size() + ORDERS_PER_STEP;
    while (model.getOrders().size() < expectedCount) {
      waitUntil(() -> lastOrderId - lastAnsweredOrderId.get() < MAX_PENDING_ORDER_COUNT);
      int quantity = ORDER_QUANTITY * (random.nextBoolean() ? 1 : -1);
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
    Map<PositionKey, Long> expectedQuantities = new HashMap<>();
    for (ModelOrder order : model.getOrders()) {
      expectedQuantities.merge(
          new PositionKey(order.book, order.instrument),
          order.side * order.filledQuantity,
          Long::sum);
    }
    expectedQuantities.values().removeIf(quantity -> quantity == 0);
    quantities.values().removeIf(quantity -> quantity == 0);
    assertEquals(expectedQuantities, quantities);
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
      processes.forEach((index, process) -> assertTrue(process.isAlive(), "process " + index));
      Thread.sleep(1);
    }
  }

  private void startMember(int index) throws IOException {
    processes.put(index, TestProcesses.createJvm(Member.class, writeGridProperties(index)).start());
  }

  private void startGateway() throws IOException {
    lastAnsweredOrderId.set(lastOrderId);
    Process gateway =
        TestProcesses.createJvm(GatewayMain.class, writeGridProperties(GATEWAY_INDEX), sessionFile)
            .start();
    processes.put(GATEWAY_INDEX, gateway);
    Thread.ofPlatform().daemon().start(() -> readAnswers(gateway));
  }

  private void readAnswers(Process gateway) {
    try {
      gateway
          .inputReader()
          .lines()
          .map(Pattern.compile("^(?:not sent: line=)?([0-9]+) ")::matcher)
          .filter(Matcher::find)
          .forEach(answer ->
              lastAnsweredOrderId.accumulateAndGet(Long.parseLong(answer.group(1)), Math::max));
    } catch (UncheckedIOException _) {
      // The kill has closed the stream.
    }
  }

  /** Sends random fills, busts and corrections, and then cancels the order's remainder. */
  private void matchOrder(Map<Integer, String> request) {
    ModelOrder order = model.acceptRequest(request);
    for (int count = venueRandom.nextInt(4); count > 0; count--) {
      String tradeId = order.clientId + "-" + count;
      long quantity = venueRandom.nextLong(1, ORDER_QUANTITY / 3);
      model.fillOrder(order, quantity, "17=" + tradeId);
      switch (venueRandom.nextInt(10)) {
        case 0 -> model.bustTrade(order, tradeId, quantity, "");
        case 1 -> model.correctTrade(order, tradeId, quantity, 7, "");
        default -> {}
      }
    }
    model.endOrder(order, "4", "");
  }

  private static boolean areBooksReconciled(Grid auditor) {
    return LongStream.range(0, BOOK_COUNT)
        .mapToObj(book -> auditor.get(BookLimit.TABLE, book, BookLimit.KEY).getValueOrThrow())
        .allMatch(limit -> limit.unreconciledOrderCount() == 0);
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
