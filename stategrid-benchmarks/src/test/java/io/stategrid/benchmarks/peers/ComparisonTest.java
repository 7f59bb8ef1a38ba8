package io.stategrid.benchmarks.peers;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.benchmarks.peers.adapter.Product;
import io.stategrid.benchmarks.peers.member.Count;
import io.stategrid.benchmarks.peers.member.Distribution;
import io.stategrid.benchmarks.peers.member.LoadResult;
import java.util.List;
import org.junit.jupiter.api.Test;

class ComparisonTest {
  private static final Contender WITH_COPIES = new Contender(Product.HAZELCAST, true);
  private static final Contender WITHOUT_COPIES = new Contender(Product.HAZELCAST, false);
  private static final List<Product> PRODUCTS = List.of(Product.STATEGRID, Product.HAZELCAST);

  private final Comparison comparison = new Comparison();

  @Test
  void comparesMedianRatesWithTheEligibleCluster() {
    for (long rate : List.of(9000L, 2000L, 3000L)) {
      comparison.addRun(createRun(Contender.STATEGRID, Workload.THROUGHPUT, rate, 1));
    }
    comparison.addRun(createRun(WITH_COPIES, Workload.THROUGHPUT, 100, 1));
    comparison.addRun(createRun(WITHOUT_COPIES, Workload.THROUGHPUT, 1500, 1));

    List<List<String>> table = comparison.createTable(PRODUCTS, List.of(Workload.THROUGHPUT));
    assertEquals(List.of("100", "3,000 (2,000-9,000)", "30x"), table.get(1).subList(1, 4));
    assertEquals(List.of("1,500", "3,000 (2,000-9,000)", "2x"), table.get(2).subList(1, 4));
  }

  @Test
  void comparesAStallWithThePeersShortest() {
    comparison.addRun(createRun(Contender.STATEGRID, Workload.KILL, 1, 10));
    comparison.addRun(createRun(WITH_COPIES, Workload.KILL, 1, 200));
    comparison.addRun(createRun(WITHOUT_COPIES, Workload.KILL, 1, 50));

    assertEquals("5x", comparison.createTable(PRODUCTS, List.of(Workload.KILL)).get(1).get(3));
  }

  @Test
  void failsOnlyOnAViolationByStateGrid() {
    LoadResult result = new LoadResult();
    result.addCount(Count.STALE_READS, 1);
    comparison.addChecks(WITH_COPIES, result);
    assertTrue(comparison.isSuccessful());
    comparison.addChecks(Contender.STATEGRID, result);
    assertFalse(comparison.isSuccessful());
  }

  @Test
  void requiresOver99PercentOfTheOfferedReadsToBeLocal() {
    assertTrue(createReadRun(1000, 991).hasLocalReads());
    assertFalse(createReadRun(1000, 990).hasLocalReads());
    assertFalse(createReadRun(900, 900).hasLocalReads());
  }

  private static Run createRun(Contender contender, Workload workload, long rate, long latencyNs) {
    LoadResult result = new LoadResult();
    result.addCount(Count.ACKNOWLEDGEMENTS, rate);
    result.getHistogram(Distribution.UPDATE_LATENCY).recordValue(latencyNs);
    return new Run(contender, workload, 0, 0, 1, 1, result);
  }

  private static Run createReadRun(long readCount, long localCount) {
    LoadResult result = new LoadResult();
    result.addCount(Count.LOCAL_READS, localCount);
    result.getHistogram(Distribution.READ_LATENCY).recordValueWithCount(1, readCount);
    return new Run(Contender.STATEGRID, Workload.THROUGHPUT, 0, 1000, 1, 1, result);
  }
}
