package io.stategrid.scenario.workload;

import static io.stategrid.scenario.definition.TestScenarios.SECOND_NS;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.scenario.definition.Phase;
import io.stategrid.scenario.definition.Scenario;
import io.stategrid.scenario.definition.TestScenarios;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SamplerTest {
  private static final int SAMPLE_COUNT = 1_000_000;

  @ParameterizedTest
  @CsvSource({"1, 0.99", "7, 0", "1000, 2", "2000000, 0", "2000000, 0.99", "2000000, 1"})
  void zipfSamplerMatchesTheExactDistribution(int rankCount, double exponent) {
    ZipfSampler sampler = new ZipfSampler(rankCount, exponent);
    FastRandom random = new FastRandom(1);
    int[] counts = new int[rankCount];
    for (int index = 0; index < SAMPLE_COUNT; index++) {
      counts[sampler.getRank(random.nextLong())]++;
    }

    double[] weights =
        IntStream.rangeClosed(1, rankCount).mapToDouble(r -> Math.pow(r, -exponent)).toArray();
    double totalWeight = Arrays.stream(weights).sum();
    double difference = 0;
    double maxDifference = 0;
    for (int rank = 0; rank < rankCount; rank++) {
      difference += (double) counts[rank] / SAMPLE_COUNT - weights[rank] / totalWeight;
      maxDifference = Math.max(maxDifference, Math.abs(difference));
    }
    // The Kolmogorov-Smirnov bound at a significance of 0.1%.
    assertTrue(maxDifference < 1.95 / Math.sqrt(SAMPLE_COUNT), "distance=" + maxDifference);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 6, 1024, 30030})
  void permutationReachesEveryIndex(int size) {
    KeyPermutation permutation = new KeyPermutation(size, new FastRandom(size));
    assertArrayEquals(
        IntStream.range(0, size).toArray(),
        IntStream.range(0, size).map(permutation::getIndex).sorted().toArray());
  }

  @Test
  void mostFrequentPositionChangesOnlyAtEachRotation() {
    Scenario scenario =
        TestScenarios.createWithPhases("{duration: 9s, read_skew: 10, rotate_keys_every: 3s}");
    PositionChooser chooser = new PositionChooser(scenario, Phase::readSkew);
    int[] positions = new int[4];
    for (int second = 0; second < positions.length; second++) {
      chooser.advanceTo(second * SECOND_NS);
      positions[second] = chooser.choosePosition(0);
    }
    assertEquals(positions[0], positions[2]);
    assertNotEquals(positions[2], positions[3]);
  }

  @ParameterizedTest
  @CsvSource({"20, 200, 2000, 0", "20, 100, 2000, 1.5", "50, 30, 700, 2", "50, 10, 7, 0"})
  void dataSetHasDistinctPositionsWithinTheInstruments(
      int bookCount, int instrumentCount, int positionCount, double skew) {
    DataSet dataSet =
        new DataSet(
            TestScenarios.createWithData(
                "books: %d, instruments: %d, positions: %d, book_size_skew: %s"
                    .formatted(bookCount, instrumentCount, positionCount, skew)));

    assertEquals(positionCount, dataSet.getFirstPosition(bookCount));
    Set<Long> pairs = new HashSet<>();
    for (int position = 0; position < positionCount; position++) {
      int book = dataSet.getBook(position);
      int instrument = dataSet.getInstrument(position);
      assertTrue(instrument >= 0 && instrument < instrumentCount);
      assertEquals(position, dataSet.findPosition(book, instrument));
      assertTrue(pairs.add((long) book * instrumentCount + instrument));
    }
  }

  @Test
  void excessOfALargeBookGoesToTheNext() {
    DataSet dataSet =
        new DataSet(
            TestScenarios.createWithData(
                "books: 4, instruments: 40, positions: 100, book_size_skew: 10"));
    assertArrayEquals(
        new int[] {40, 40, 20, 0}, IntStream.range(0, 4).map(dataSet::getBookSize).toArray());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 1024, 1_996_000, 1_000_000_000})
  void inversePermutationRestoresEveryRank(int size) {
    KeyPermutation permutation = new KeyPermutation(size, new FastRandom(size));
    KeyPermutation inverse = permutation.createInverse();
    for (int rank = size - 1; rank >= 0; rank -= 1 + size / 100_000) {
      assertEquals(rank, inverse.getIndex(permutation.getIndex(rank)));
    }
  }
}
