package io.stategrid.risk;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.ReadStatus;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A sum of many books on a stale copy, with a manual clock. */
@Timeout(60)
class SharedSumTest {
  private static final List<Long> BOOKS = LongStream.rangeClosed(1, 2000).boxed().toList();
  private static final long EXPECTED_AMOUNT = 2000 * 2001 / 2;

  private final Grid cluster = new InMemoryCluster().createGrid(() -> {});
  private final ManualTimer timer = new ManualTimer();
  private int forwardedCount;

  @BeforeEach
  void createBooks() {
    for (long book : BOOKS) {
      cluster.update(RiskModel.CREATE_BOOK, book, new AmountArguments(book));
      cluster.update(RiskModel.RESERVE, book, new AmountArguments(book));
    }
  }

  @Test
  void forwardsReadsOfStaleCopyConcurrently() {
    long startNs = timer.getTimeNs();
    assertEquals(EXPECTED_AMOUNT, sumBooks(Duration.ofMillis(5), Duration.ofDays(1), true));
    long elapsedMs = (timer.getTimeNs() - startNs) / 1_000_000;
    assertTrue(elapsedMs < 200, "elapsedMs=" + elapsedMs);
  }

  @Test
  void brieflyStaleCopyForwardsOneRead() {
    assertEquals(EXPECTED_AMOUNT, sumBooks(Duration.ofMillis(5), Duration.ofMillis(1), true));
    assertEquals(1, forwardedCount);
  }

  @Test
  void repeatsRefusedAsynchronousReads() {
    assertEquals(EXPECTED_AMOUNT, sumBooks(Duration.ofNanos(1), Duration.ofDays(1), false));
  }

  @Test
  void endsAfterUpdateTimeout() {
    assertThrows(
        GridException.class, () -> sumBooks(Duration.ofMillis(900), Duration.ofDays(1), true));
  }

  private long sumBooks(Duration roundTrip, Duration staleDuration, boolean acceptsAsyncReads) {
    long freshTimeNs = timer.getTimeNs() + staleDuration.toNanos();
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (timer.getTimeNs() < freshTimeNs) {
            switch (method.getName()) {
              case "tryRead" -> {
                return ReadStatus.STALE;
              }
              case "read" -> {
                forwardedCount++;
                timer.parkThread(roundTrip.toNanos());
              }
              case "readAsync" -> {
                if (!acceptsAsyncReads) {
                  return CompletableFuture.completedFuture(ReadStatus.UNAVAILABLE);
                }
                forwardedCount++;
              }
              default -> {}
            }
          }
          return method.invoke(cluster, arguments);
        };
    Grid grid =
        (Grid)
            Proxy.newProxyInstance(
                Grid.class.getClassLoader(), new Class<?>[] {Grid.class}, handler);
    return new SharedSum(grid, timer, BOOKS).getSum(timer.getTimeNs()).longAmount();
  }
}
