package io.stategrid.risk;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.stategrid.Grid;
import io.stategrid.Outcome;
import io.stategrid.UpdateResult;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A source's step must reach the last of its books while earlier ones have not answered. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ManyBooksTest {
  private static final List<Long> BOOKS = LongStream.rangeClosed(1, 5000).boxed().toList();

  @Test
  void suspensionAwaitsNoAnswerBeforeLastBook() {
    assertEquals(BOOKS.size(), createReconciler(_ -> true).suspendBooks(BOOKS).size());
  }

  @Test
  void unavailablePartitionDelaysNoOtherRenewal() {
    assertEquals(BOOKS.size(), createReconciler(book -> book % 64 == 0).renewLeases(BOOKS).size());
  }

  @Test
  void unavailablePartitionWithManyBooksDelaysNoOtherRenewal() {
    assertEquals(BOOKS.size(), createReconciler(book -> book % 4 == 0).renewLeases(BOOKS).size());
  }

  /** The delayed books answer once the last book's update is submitted. */
  private static Reconciler createReconciler(LongPredicate isDelayed) {
    SourceState state = new SourceState(RiskStatus.APPLIED, true, 1, 0, 0, false, "", 0);
    UpdateResult<SourceState> result = new UpdateResult<>(Outcome.APPLIED, state, 0, null);
    List<CompletableFuture<UpdateResult<SourceState>>> futures = new ArrayList<>();
    InvocationHandler handler =
        (_, _, arguments) -> {
          long book = (long) arguments[1];
          futures.add(new CompletableFuture<>());
          if (book == BOOKS.getLast()) {
            futures.forEach(future -> future.complete(result));
          } else if (!isDelayed.test(book)) {
            futures.getLast().complete(result);
          }
          return futures.getLast();
        };
    Grid grid =
        (Grid)
            Proxy.newProxyInstance(
                Grid.class.getClassLoader(), new Class<?>[] {Grid.class}, handler);
    return new Reconciler(grid, BookFixture.MODEL, "venue");
  }
}
