package io.stategrid.risk;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Grid;
import io.stategrid.Subscription;
import io.stategrid.UpdateSession;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A publisher whose updates, or whose subscription's events, are delayed. */
class DelayedPublisherTest extends FirmFixture {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** A mark's time has a resolution of 1 s. */
  private static final long DELAY_MS = 2000;

  private Registry registry;
  private Instrument share;
  private volatile CompletableFuture<Void> connection = CompletableFuture.completedFuture(null);
  private volatile boolean isSubscriptionDelayed;

  @BeforeEach
  void addShare() {
    registry = new Registry(grid);
    registry.setBaseCurrency("USD");
    registry.setFxRate(FxRate.of("EUR", BigDecimal.ONE));
    share = registry.registerInstrument(new Instrument("SAP", "EUR", BigDecimal.ONE));
    registry.addInstrument(1, share);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void delayedValuesReplaceNoNewerOnes(boolean hasPublishedBefore) throws InterruptedException {
    try (PricePublisher delayed = new PricePublisher(createDelayedGrid());
        PricePublisher successor = new PricePublisher(cluster.getMember(1))) {
      if (hasPublishedBefore) {
        publishValues(delayed, 1);
      }
      assertTrue(delayed.awaitDelivery(TIMEOUT));
      connection = new CompletableFuture<>();
      try {
        publishValues(delayed, 2);
        Thread.sleep(DELAY_MS);
        publishValues(successor, 3);
        assertTrue(successor.awaitDelivery(TIMEOUT));
      } finally {
        connection.complete(null);
      }
      assertTrue(delayed.awaitDelivery(TIMEOUT));
      assertValues(3);
    }
  }

  @Test
  void delayedValuesReplaceOlderOnesAndKeepTheirAge() throws InterruptedException {
    try (PricePublisher delayed = new PricePublisher(createDelayedGrid())) {
      publishValues(delayed, 1);
      assertTrue(delayed.awaitDelivery(TIMEOUT));
      connection = new CompletableFuture<>();
      publishValues(delayed, 2);
      publishValues(delayed, 3);
      Thread.sleep(DELAY_MS);
      long reconnectionTimeMs = System.currentTimeMillis();
      connection.complete(null);
      assertTrue(delayed.awaitDelivery(TIMEOUT));
      assertValues(3);
      assertTrue(registry.findFxRate("EUR").timeMs() < reconnectionTimeMs - DELAY_MS / 2);
    }
  }

  @Test
  void delayedTickWithTimeOfItsOwnKeepsItsAge() throws InterruptedException {
    grid.update(RiskModel.SET_MAX_MARK_AGE, 1, new MarkAgeArguments(1)).getValueOrThrow();
    try (PricePublisher delayed = new PricePublisher(createDelayedGrid())) {
      assertTrue(delayed.awaitDelivery(TIMEOUT));
      connection = new CompletableFuture<>();
      delayed.publishPrice(INSTRUMENT, 5, 2);
      Thread.sleep(DELAY_MS);
      connection.complete(null);
      assertTrue(delayed.awaitDelivery(TIMEOUT));
    }
    assertEquals(5, grid.get(Position.TABLE, 1, INSTRUMENT).getValueOrThrow().markPrice());
    assertEquals(
        RiskStatus.NO_VALID_MARK,
        grid.update(RiskModel.CHECK_MARK, 1, new InstrumentArguments(INSTRUMENT)).value().status());
  }

  @Test
  void deliveryIncludesHolderThatSubscriptionHasNotShown() {
    try (PricePublisher publisher = new PricePublisher(createDelayedGrid())) {
      assertTrue(publisher.awaitDelivery(TIMEOUT));
      isSubscriptionDelayed = true;
      registry.addInstrument(2, share);
      publisher.publishPrice(share, BigDecimal.TEN);
    }
    assertEquals(share.encodePrice(BigDecimal.TEN), getMarkPrice(2));
  }

  private void publishValues(PricePublisher publisher, int value) {
    publisher.publishFxRate("EUR", new BigDecimal(value));
    publisher.publishPrice(share, new BigDecimal(value));
  }

  private void assertValues(int expectedValue) {
    BigDecimal expected = new BigDecimal(expectedValue);
    assertEquals(share.encodePrice(expected), getMarkPrice(1));
    assertEquals(
        FxRate.of("EUR", expected).rate(),
        grid.get(PositionTerms.TABLE, 1, share.id()).getValueOrThrow().fxRate());
  }

  private long getMarkPrice(long book) {
    return grid.get(Position.TABLE, book, share.id()).getValueOrThrow().markPrice();
  }

  /** Its updates wait for {@link #connection}, with the arguments that they already have. */
  private Grid createDelayedGrid() {
    return createProxy(
        Grid.class,
        (_, method, arguments) -> {
          if (method.getName().equals("updateAsync")) {
            connection.join();
          }
          return switch (method.invoke(grid, arguments)) {
            case UpdateSession session -> delaySession(session);
            case Subscription<?> subscription -> delaySubscription(subscription);
            case Object result -> result;
          };
        });
  }

  private UpdateSession delaySession(UpdateSession session) {
    return createProxy(
        UpdateSession.class,
        (_, method, arguments) -> {
          if (method.getName().equals("trySubmit")) {
            connection.join();
          }
          return method.invoke(session, arguments);
        });
  }

  private Subscription<?> delaySubscription(Subscription<?> subscription) {
    return createProxy(
        Subscription.class,
        (_, method, arguments) ->
            isSubscriptionDelayed && method.getName().equals("poll")
                ? (Object) 0
                : method.invoke(subscription, arguments));
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
