package io.stategrid.risk;

import io.stategrid.Grid;
import io.stategrid.ReadStatus;
import io.stategrid.testkit.cluster.TestCluster;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.IntToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A running cluster with the books 1 to 4. Each has a limit of 1,000, and one mark of 1. */
@Timeout(120)
abstract class FirmFixture {
  static final RiskModel MODEL = new RiskModel();
  static final RiskScope DESK = RiskScope.ofDesk(1);
  static final int MEMBER_COUNT = 3;
  static final long INSTRUMENT = 7;
  static final long UNIT = 10_000;

  final AtomicInteger releaseCount = new AtomicInteger();
  TestCluster cluster;
  Grid grid;
  RiskControls controls;
  OrderChecker checker;

  private final AtomicInteger idCount = new AtomicInteger();

  @BeforeEach
  void startCluster(@TempDir Path directory) {
    cluster = TestCluster.start(directory, MEMBER_COUNT, MODEL::registerWith);
    grid = cluster.getMember(0);
    controls = new RiskControls(grid);
    checker = new OrderChecker(grid);
    for (long book = 1; book <= 4; book++) {
      grid.update(RiskModel.CREATE_BOOK, book, new AmountArguments(1000 * UNIT)).getValueOrThrow();
      grid.update(RiskModel.MARK, book, new MarkArguments(INSTRUMENT, UNIT, 1)).getValueOrThrow();
    }
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  /** The desk has the books 1 and 2, the firm also has 3, and 4 is not listed. */
  void createHierarchy() {
    controls.changeLimits(DESK, new LimitChange().addBooks(List.of(1L, 2L)));
    controls.changeLimits(RiskScope.FIRM, new LimitChange().addBooks(List.of(3L)));
  }

  OrderArguments createOrder(long quantity) {
    return new OrderArguments(INSTRUMENT, quantity, UNIT, "o" + idCount.incrementAndGet());
  }

  OrderDecision reserveOrder(long book, long quantity) {
    return checker.reserveOrder(book, createOrder(quantity));
  }

  void applyTrade(long book, long quantity, String orderId) {
    String executionId = "e" + idCount.incrementAndGet();
    grid.update(
            MODEL.getTradeProcessor(),
            book,
            new TradeArguments(INSTRUMENT, quantity, UNIT, executionId, orderId))
        .getValueOrThrow();
  }

  /** Returns a checker whose reservations pass their results through {@code interceptor}. */
  OrderChecker createChecker(UnaryOperator<Object> interceptor) {
    return new OrderChecker(
        interceptCalls(
            "update",
            (arguments, result) -> {
              releaseCount.addAndGet(arguments[0] == CheckedOrders.RELEASE ? 1 : 0);
              return arguments[0] == CheckedOrders.RESERVE ? interceptor.apply(result) : result;
            }));
  }

  /**
   * Returns a member that passes the arguments and the result of a method to {@code interceptor}.
   */
  Grid interceptCalls(String methodName, BiFunction<Object[], Object, Object> interceptor) {
    return (Grid)
        Proxy.newProxyInstance(
            Grid.class.getClassLoader(),
            new Class<?>[] {Grid.class},
            (_, method, arguments) -> {
              if (methodName.equals("read") && method.getName().equals("readAsync")) {
                return CompletableFuture.completedFuture(ReadStatus.UNAVAILABLE);
              }
              Object result = method.invoke(grid, arguments);
              if (methodName.equals("read") && method.getName().equals("tryRead")) {
                result = interceptor.apply(arguments, result);
                return result == ReadStatus.UNAVAILABLE ? ReadStatus.STALE : result;
              }
              return method.getName().equals(methodName)
                  ? interceptor.apply(arguments, result)
                  : result;
            });
  }

  /** Returns the sum of the results. */
  static long runConcurrently(int threadCount, IntToLongFunction task) {
    return IntStream.range(0, threadCount)
        .mapToObj(index ->
            CompletableFuture.supplyAsync(
                () -> task.applyAsLong(index), Thread.ofPlatform()::start))
        .toList()
        .stream()
        .mapToLong(CompletableFuture::join)
        .sum();
  }

  static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(1);
    }
  }
}
