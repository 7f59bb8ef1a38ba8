package io.stategrid.internal.clock;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClockBoundsTest {
  private static final long SECOND_NS = 1_000_000_000;

  @Test
  void boundsAreUnboundedUntilBothSamplesArrive() {
    ClockBounds bounds = new ClockBounds();
    assertEquals(ClockBounds.UNKNOWN_LOW_NS, bounds.getLowNs(5));
    bounds.observeRemoteTime(1000, 10);
    bounds.observeEcho(0, 0);
    bounds.observeEcho(Long.MAX_VALUE, -1);
    assertFalse(bounds.isKnown());
    assertEquals(ClockBounds.UNKNOWN_HIGH_NS, bounds.getHighNs(5));
    bounds.observeEcho(5, 1000);
    assertTrue(bounds.isKnown());
  }

  @Test
  void exactBoundsIgnoreSamples() {
    ClockBounds bounds = ClockBounds.createExact();
    bounds.observeRemoteTime(1000, 10);
    bounds.observeEcho(1000, 10);
    assertEquals(50, bounds.getLowNs(50));
    assertEquals(50, bounds.getHighNs(50));
  }

  @Test
  void eachBoundWidensByTheDriftRate() {
    ClockBounds bounds = new ClockBounds();
    bounds.observeRemoteTime(7 * SECOND_NS, SECOND_NS);
    bounds.observeEcho(SECOND_NS, 7 * SECOND_NS);
    assertEquals(200_200.0, (double) (8 * SECOND_NS - bounds.getLowNs(2 * SECOND_NS)), 10);
    assertEquals(200_200.0, (double) (bounds.getHighNs(2 * SECOND_NS) - 8 * SECOND_NS), 10);
  }

  /** Both hosts send a packet per millisecond, which echoes their tightest sample. */
  @ParameterizedTest
  @CsvSource({"1000000000,0", "5000000,0", "0,500", "0,-500"})
  void boundsRecoverFromStoppedOrDriftingClock(long lostNs, long driftPpm) {
    long stopNs = 2 * SECOND_NS;
    long delayNs = 50_000;
    LongUnaryOperator faultyClock =
        timeNs -> timeNs + timeNs * driftPpm / 1_000_000 - Math.clamp(timeNs - stopNs, 0, lostNs);
    ClockBounds ofFaulty = new ClockBounds();
    ClockBounds ofCorrect = new ClockBounds();
    for (long nowNs = SECOND_NS; nowNs < 20 * SECOND_NS; nowNs += 1_000_000) {
      if (nowNs >= stopNs && nowNs < stopNs + lostNs) {
        continue;
      }
      deliverPacket(ofFaulty, ofCorrect, nowNs, faultyClock.applyAsLong(nowNs + delayNs));
      long replyNs = nowNs + 2 * delayNs;
      deliverPacket(ofCorrect, ofFaulty, faultyClock.applyAsLong(nowNs + delayNs), replyNs);
      if (nowNs > stopNs + lostNs + 5_000_000) {
        long faultyNs = faultyClock.applyAsLong(replyNs);
        assertTrue(ofFaulty.getLowNs(replyNs) <= faultyNs + 2 * delayNs);
        assertTrue(ofFaulty.getHighNs(replyNs) >= faultyNs - 2 * delayNs);
        assertTrue(ofCorrect.getLowNs(faultyNs) <= replyNs + 2 * delayNs);
        assertTrue(ofCorrect.getHighNs(faultyNs) >= replyNs - 2 * delayNs);
        assertTrue(lostNs == 0 || (ofFaulty.isKnown() && ofCorrect.isKnown()));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "200,1,4000000000000000000",
    "-200,1,4000000000000000000",
    "200,4000000000000000000,1",
    "-200,4000000000000000000,1",
    "0,1,1"
  })
  void boundsHoldForSamplesInAnyOrderAndReadersThatPaused(
      long driftPpm, long localStartNs, long remoteStartNs) {
    LongUnaryOperator remoteClock =
        elapsedNs -> remoteStartNs + elapsedNs + Math.floorDiv(elapsedNs * driftPpm, 1_000_000);
    SplittableRandom random = new SplittableRandom(1);
    ClockBounds bounds = new ClockBounds();
    ClockBounds siblingBounds = new ClockBounds();
    long previousLowNs = Long.MIN_VALUE;
    for (long nowNs = SECOND_NS; nowNs < 5000 * SECOND_NS; nowNs += random.nextLong(SECOND_NS)) {
      long sendNs = nowNs - random.nextLong(SECOND_NS);
      long receiveNs =
          Math.min(nowNs, sendNs + (random.nextBoolean() ? 0 : random.nextInt(99_999)));
      bounds.observeRemoteTime(remoteClock.applyAsLong(sendNs), localStartNs + receiveNs);
      bounds.observeEcho(localStartNs + sendNs, remoteClock.applyAsLong(receiveNs));
      assertTrue(bounds.isKnown());
      siblingBounds.observeEcho(bounds.getHighSampleLocalNs(), bounds.getHighSampleRemoteNs());

      long lowNs = bounds.getLowNs(localStartNs + nowNs);
      assertTrue(previousLowNs <= lowNs && lowNs <= remoteClock.applyAsLong(nowNs));
      previousLowNs = lowNs;
      for (long readNs : new long[] {nowNs, random.nextLong(nowNs)}) {
        long remoteNs = remoteClock.applyAsLong(readNs);
        assertTrue(bounds.getHighNs(localStartNs + readNs) >= remoteNs);
        assertTrue(siblingBounds.getHighNs(localStartNs + readNs) >= remoteNs);
      }
    }
  }

  private static void deliverPacket(
      ClockBounds atSender, ClockBounds atReceiver, long sendTimeNs, long receiveTimeNs) {
    atReceiver.observeRemoteTime(sendTimeNs, receiveTimeNs);
    atReceiver.observeEcho(atSender.getLowSampleRemoteNs(), atSender.getLowSampleLocalNs());
  }
}
