package io.stategrid.benchmarks.peers.member;

import io.stategrid.Grid;
import io.stategrid.risk.AmountArguments;
import io.stategrid.risk.IdArguments;
import io.stategrid.risk.LimitChange;
import io.stategrid.risk.MarkArguments;
import io.stategrid.risk.OrderArguments;
import io.stategrid.risk.OrderChecker;
import io.stategrid.risk.RiskControls;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.RiskScope;
import io.stategrid.risk.RiskStatus;
import io.stategrid.scenario.workload.ZipfSampler;
import java.util.ArrayDeque;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** One member's orders from its allowances. Each key is a book, and the firm has a limit. */
final class LocalOrderLoad {
  private record OpenOrder(int book, String id, long closeNs) {}

  private static final long INSTRUMENT = 1;
  private static final long PRICE = 10_000;
  private static final long BOOK_LIMIT = 1_000_000 * PRICE;
  private static final long LIFETIME_NS = 200_000_000;
  private static final int MAX_LISTED_COUNT = 500;

  private LocalOrderLoad() {}

  static void createBooks(Grid grid, int bookCount) {
    RiskControls controls = new RiskControls(grid);
    for (long book = 0; book < bookCount; book++) {
      grid.update(RiskModel.CREATE_BOOK, book, new AmountArguments(BOOK_LIMIT)).getValueOrThrow();
      grid.update(RiskModel.MARK, book, new MarkArguments(INSTRUMENT, PRICE, 0)).getValueOrThrow();
    }
    LongStream.range(0, bookCount)
        .boxed()
        .gather(Gatherers.windowFixed(MAX_LISTED_COUNT))
        .forEach(books ->
            controls.changeLimits(
                RiskScope.FIRM,
                new LimitChange().addBooks(books).setNetLimit(BOOK_LIMIT / 10 * 9 * bookCount)));
  }

  /** An order that its allowance cannot decide goes to the owner, and counts with that wait. */
  static LoadResult runLoad(Grid grid, LoadSpec spec, ZipfSampler sampler, int bookCount) {
    OrderChecker checker = new OrderChecker(grid);
    String holder = "member-" + spec.startNs() + "-" + grid.getClusterStatus().localMemberId();
    IntStream.range(0, bookCount).forEach(book -> checker.openAllowance(book, holder, BOOK_LIMIT));
    LoadResult result = new LoadResult();
    ArrayDeque<OpenOrder> openOrders = new ArrayDeque<>();
    for (long count = 0; System.nanoTime() < spec.endNs(); count++) {
      Deadlines.sleepUntil(spec.startNs() + (long) ((double) count * 1e9 / spec.updateRate()));
      int book = sampler.getRank(ThreadLocalRandom.current().nextLong());
      String id = holder + "-" + count;
      long startNs = System.nanoTime();
      boolean isLocal = checker.tryReserve(book, INSTRUMENT, 1, PRICE, id) == RiskStatus.APPLIED;
      boolean isAccepted =
          isLocal
              || checker
                  .reserveOrder(book, new OrderArguments(INSTRUMENT, 1, PRICE, id))
                  .isAccepted();
      long endNs = System.nanoTime();
      if (spec.isMeasured(startNs)) {
        result.getHistogram(Distribution.UPDATE_LATENCY).recordValue(endNs - startNs);
        result.addCount(isAccepted ? Count.ACKNOWLEDGEMENTS : Count.FAILED_UPDATES, 1);
        result.addCount(Count.LOCAL_ORDERS, isLocal ? 1 : 0);
      }
      openOrders.add(new OpenOrder(book, id, endNs + LIFETIME_NS));
      while (openOrders.getFirst().closeNs() < endNs) {
        OpenOrder expired = openOrders.removeFirst();
        var _ =
            grid.updateAsync(RiskModel.CLOSE_ORDER, expired.book(), new IdArguments(expired.id()));
      }
    }
    IntStream.range(0, bookCount).forEach(checker::closeAllowance);
    return result;
  }
}
