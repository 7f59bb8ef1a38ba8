package io.stategrid.risk;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.risk.ArrivalRun.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Checks orders of arrival of live reports, statements and files. After each step, the book refuses
 * orders or covers the venue's ledger, up to the reports in transit. In the end it equals the
 * ledger within two statements.
 *
 * <ul>
 *   <li>{@code own}, {@code foreign}, {@code spread} or {@code unacknowledged NAME QUANTITY} places
 *       an order, with the ids of an ended one of that name.
 *   <li>{@code fill}, {@code request} or {@code replace NAME QUANTITY}, and {@code cancel} or
 *       {@code acknowledge NAME} change it. A replacement confirms a pending request.
 *   <li>{@code amend TRADE_INDEX QUANTITY} corrects a trade, or busts it with 0. {@code reopen}
 *       also returns the quantity to a filled order.
 *   <li>{@code import EVENT_INDEX} loads the positions before that event.
 * </ul>
 */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class ArrivalOrderTest {
  /** For a longer search, raise {@code -Darrival.seedCount}, or set {@code -Darrival.firstSeed}. */
  private static final int SEED_COUNT = Integer.getInteger("arrival.seedCount", 3000);

  private static final int FIRST_SEED = Integer.getInteger("arrival.firstSeed", 0);

  /** Returns each sequence of choices once, in lexicographic order. */
  private static final class ChoiceEnumerator implements IntUnaryOperator {
    private final List<int[]> choices = new ArrayList<>();
    private int depth;

    @Override
    public int applyAsInt(int optionCount) {
      if (depth == choices.size()) {
        choices.add(new int[] {0, optionCount});
      }
      return choices.get(depth++)[0];
    }

    boolean advanceSequence() {
      depth = 0;
      while (!choices.isEmpty() && ++choices.getLast()[0] == choices.getLast()[1]) {
        choices.removeLast();
      }
      return !choices.isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          MILLISECONDS_WITH_OVERLAP,    own a 100; fill a 90; amend 0 0
          MILLISECONDS_WITHOUT_OVERLAP, own a 100; fill a 100; reopen 0 0; fill a 30
          MILLISECONDS_WITH_OVERLAP,    own a 90; fill a 90; amend 0 10; import 3; amend 0 0
          MILLISECONDS_WITHOUT_OVERLAP, own a 90; fill a 90; amend 0 10; cancel a; import 4; import 3; amend 0 0
          WHOLE_SECONDS,                own a 100; fill a 90; amend 0 8; amend 0 80
          WHOLE_SECONDS,                foreign a 90; fill a 90; amend 0 8; amend 0 80
          MILLISECONDS_WITH_OVERLAP,    foreign a 10; fill a 5; cancel a; foreign a 90
          MILLISECONDS_WITH_OVERLAP,    own a 5; fill a 5; foreign a 90
          WHOLE_SECONDS,                own a 50; fill a 50; foreign a 50; fill a 20
          TWO_SECONDS_AHEAD,            own a 100; fill a 10; foreign b 90; fill b 90
          MILLISECONDS_WITH_OVERLAP,    own a 20; request a 100; fill a 10; replace a 100; fill a 10
          MILLISECONDS_WITHOUT_OVERLAP, own a 20; request a 100; fill a 20; replace a 100
          MILLISECONDS_WITH_OVERLAP,    unacknowledged a 50; fill a 50; acknowledge a; foreign b 10
          MILLISECONDS_WITH_OVERLAP,    spread a 20; fill a 10; amend 0 0
          """)
  void checksEveryInterleaving(Clock clock, String history) {
    ChoiceEnumerator enumerator = new ChoiceEnumerator();
    int runCount = 0;
    do {
      checkRun(history, new ArrivalRun(List.of(history.split("; ")), clock, enumerator, false));
      runCount++;
    } while (enumerator.advanceSequence());
    assertTrue(runCount > 50, "runCount=" + runCount);
  }

  @Test
  void checksRandomHistories() {
    for (int seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
      Random random = new Random(new Random(seed).nextLong());
      Clock clock = Clock.values()[random.nextInt(Clock.values().length)];
      List<String> events = createHistory(random, clock);
      checkRun(
          "seed=" + seed + " " + clock + " " + events,
          new ArrivalRun(events, clock, random::nextInt, random.nextBoolean()));
    }
  }

  /** Two orders, and up to two imports if the venue's clock is the cluster's. */
  private static List<String> createHistory(Random random, Clock clock) {
    List<String> kinds =
        List.of(
            "own",
            "foreign",
            "fill",
            "fill",
            "fill",
            "amend",
            "reopen",
            "cancel",
            "request",
            "replace",
            "acknowledge",
            "import");
    List<String> firstKinds = List.of("own", "own", "foreign", "spread", "unacknowledged");
    List<String> events =
        new ArrayList<>(List.of(firstKinds.get(random.nextInt(firstKinds.size())) + " a 40"));
    int importCount = clock == Clock.WHOLE_SECONDS || clock == Clock.TWO_SECONDS_AHEAD ? 2 : 0;
    for (int eventCount = 3 + random.nextInt(8); events.size() < eventCount; ) {
      String kind = kinds.get(random.nextInt(kinds.size()));
      if (kind.equals("amend") || kind.equals("reopen")) {
        events.add(kind + " " + random.nextInt(2) + " " + 10 * random.nextInt(3));
      } else if (!kind.equals("import")) {
        String name = random.nextInt(4) == 0 ? "b" : "a";
        events.add(kind + " " + name + " " + 10 * (1 + random.nextInt(6)));
      } else if (importCount++ < 2) {
        events.add(kind + " " + random.nextInt(events.size() + 1));
      }
    }
    return events;
  }

  private static void checkRun(String description, ArrivalRun run) {
    try {
      run.checkHistory();
    } catch (AssertionError | RuntimeException error) {
      throw new AssertionError(
          description + ": " + error.getMessage() + "\n  " + run.describeSteps(), error);
    }
  }
}
