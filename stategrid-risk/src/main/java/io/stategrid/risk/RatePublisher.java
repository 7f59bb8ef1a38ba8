package io.stategrid.risk;

import io.stategrid.Grid;
import io.stategrid.Outcome;
import io.stategrid.UpdateResult;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Stores the newest rate of each currency under {@link Firm#KEY}, one update at a time. Only the
 * thread of the {@link PricePublisher} may call a method other than {@link #offerRate}.
 */
final class RatePublisher {
  /** Receives the final outcome of each rate that was sent. */
  interface Listener {
    /** Takes the rate that is now stored, which is another publisher's if that is newer. */
    void onStoredRate(FxRate rate);

    void onRejection(@Nullable String error);
  }

  private record Offer(FxRate rate, long timeNs) {}

  private record Attempt(
      Offer offer,
      long publicationTimeMs,
      long sendTimeNs,
      CompletableFuture<UpdateResult<Publications.RateResult>> update) {}

  private static final long RETRY_INTERVAL_NS = 50_000_000;

  private final Grid grid;
  private final PartitionClock clock = new PartitionClock();
  private final Map<String, Offer> offersByCurrency = new ConcurrentHashMap<>();
  private final Map<String, Attempt> attemptsByCurrency = new HashMap<>();
  private long retryTimeNs = System.nanoTime();

  RatePublisher(Grid grid) {
    this.grid = grid;
  }

  void offerRate(FxRate rate) {
    offersByCurrency.put(rate.currency(), new Offer(rate, System.nanoTime()));
  }

  boolean isIdle() {
    return offersByCurrency.isEmpty() && attemptsByCurrency.isEmpty();
  }

  void pollRates(Listener listener) {
    attemptsByCurrency.values().removeIf(attempt -> pollAttempt(attempt, listener));
    if (System.nanoTime() - retryTimeNs < 0) {
      return;
    }
    for (String currency : offersByCurrency.keySet()) {
      Offer offer =
          attemptsByCurrency.containsKey(currency) ? null : offersByCurrency.remove(currency);
      if (offer != null) {
        long timeMs = clock.toPartitionTimeMs(offer.timeNs());
        Publications.Rate rate = new Publications.Rate(currency, offer.rate().rate(), timeMs);
        attemptsByCurrency.put(
            currency,
            new Attempt(
                offer,
                timeMs,
                System.nanoTime(),
                grid.updateAsync(Publications.PUBLISH_RATE, Firm.KEY, rate)));
      }
    }
  }

  /** Returns whether the attempt has ended. */
  private boolean pollAttempt(Attempt attempt, Listener listener) {
    if (!attempt.update().isDone()) {
      return false;
    }
    UpdateResult<Publications.RateResult> result = attempt.update().join();
    Publications.RateResult stored = result.value();
    Offer offer = attempt.offer();
    String currency = offer.rate().currency();
    if (stored != null) {
      clock.addReading(stored.partitionTimeMs(), attempt.sendTimeNs(), System.nanoTime());
      if (clock.isUnderstated(offer.timeNs(), attempt.publicationTimeMs())) {
        offersByCurrency.putIfAbsent(currency, offer);
      } else if (result.outcome() == Outcome.REJECTED) {
        listener.onRejection(null);
      }
      if (attempt.publicationTimeMs() != 0) {
        listener.onStoredRate(new FxRate(currency, stored.rate(), stored.timeMs()));
      }
    } else if (String.valueOf(result.error()).contains(IllegalArgumentException.class.getName())) {
      listener.onRejection(result.error());
    } else {
      offersByCurrency.putIfAbsent(currency, offer);
      retryTimeNs = System.nanoTime() + RETRY_INTERVAL_NS;
    }
    return true;
  }
}
