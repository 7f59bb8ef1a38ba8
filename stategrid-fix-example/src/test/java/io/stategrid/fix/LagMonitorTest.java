package io.stategrid.fix;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Outcome;
import io.stategrid.UpdateResult;
import io.stategrid.risk.SourceState;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** The times of the notices, on a manual clock with a poll at each {@code POLL_INTERVAL}. */
class LagMonitorTest implements LagMonitor.MessageProgress {
  private final List<String> notices = new ArrayList<>();
  private long nowMs;
  private int lastNumber;
  private int dispatchedNumber;
  private boolean isLoggedOn = true;
  private boolean hasBacklog;
  private Outcome outcome = Outcome.APPLIED;
  private final LagMonitor monitor =
      new LagMonitor(
          this::recordNotice,
          this,
          new TreeSet<>(List.of(1L, 2L)),
          () -> TimeUnit.MILLISECONDS.toNanos(nowMs));

  @Test
  void unreadMessageStopsEveryBookWithin300MsUntilItIsRead() {
    lastNumber++;
    pollUntil(1000);
    assertNotices("300 ms: book=1 lags", "300 ms: book=2 lags");
    assertTrue(monitor.hasNotice(1));

    dispatchedNumber++;
    pollUntil(2000);
    assertNotices("1050 ms: book=1 is current", "1050 ms: book=2 is current");
    assertFalse(monitor.hasNotice(1));
  }

  @Test
  void unsavedRaisingReportStopsItsBookAfter250MsForAtLeast250Ms() {
    LagMonitor.RaisingReport report = monitor.addReport(2);
    pollUntil(250);
    report.markFinished();
    pollUntil(1000);
    assertNotices("250 ms: book=2 lags", "500 ms: book=2 is current");
  }

  @Test
  void steadyLagBelow250MsStopsNoBook() {
    for (int index = 0; index < 100; index++) {
      lastNumber++;
      LagMonitor.RaisingReport report = monitor.addReport(1);
      pollUntil(nowMs + 200);
      nowMs += 49;
      monitor.pollLag();
      dispatchedNumber++;
      report.markFinished();
    }
    assertNotices();
  }

  @Test
  void pauseStopsBooksOnlyIfAnEarlierMessageIsStillUnread() {
    lastNumber++;
    pollUntil(50);
    dispatchedNumber++;
    lastNumber++;
    nowMs = 1000;
    monitor.pollLag();
    assertNotices();

    nowMs = 2000;
    monitor.pollLag();
    assertNotices("2000 ms: book=1 lags", "2000 ms: book=2 lags");
  }

  @Test
  void backlogOfSocketStopsEveryBookWithin300MsUntilItsLastMessageIsRead() {
    hasBacklog = true;
    while (nowMs < 1000) {
      dispatchedNumber = ++lastNumber;
      pollUntil(nowMs + 50);
    }
    assertNotices("300 ms: book=1 lags", "300 ms: book=2 lags");

    hasBacklog = false;
    lastNumber++;
    pollUntil(1100);
    dispatchedNumber++;
    pollUntil(2000);
    assertNotices("1150 ms: book=1 is current", "1150 ms: book=2 is current");
  }

  @Test
  void backlogsBelow250MsStopNoBook() {
    while (nowMs < 5000) {
      hasBacklog = nowMs % 300 != 250;
      pollUntil(nowMs + 50);
    }
    assertNotices();
  }

  @Test
  void repeatsNoticeWellWithinLease() {
    monitor.addReport(1);
    pollUntil(11_000);
    assertNotices("250 ms: book=1 lags", "5250 ms: book=1 lags", "10250 ms: book=1 lags");
  }

  @Test
  void repeatsEachNoticeUntilItIsApplied() {
    LagMonitor.RaisingReport report = monitor.addReport(1);
    outcome = Outcome.UNKNOWN;
    pollUntil(250);
    outcome = Outcome.APPLIED;
    pollUntil(1000);
    assertNotices("250 ms: book=1 lags", "300 ms: book=1 lags");

    report.markFinished();
    outcome = Outcome.NOT_APPLIED;
    pollUntil(1050);
    outcome = Outcome.APPLIED;
    pollUntil(2000);
    assertNotices("1050 ms: book=1 is current", "1100 ms: book=1 is current");
  }

  @Test
  void messageOfEndedConnectionStopsNoBook() {
    lastNumber++;
    pollUntil(100);
    isLoggedOn = false;
    pollUntil(1000);
    assertNotices();
  }

  @Override
  public boolean isLoggedOn() {
    return isLoggedOn;
  }

  @Override
  public boolean pollBacklog() {
    return hasBacklog;
  }

  @Override
  public int getLastNumber() {
    return lastNumber;
  }

  @Override
  public boolean hasDispatched(int sequenceNumber) {
    return sequenceNumber <= dispatchedNumber;
  }

  private void pollUntil(long endTimeMs) {
    while (nowMs < endTimeMs) {
      nowMs += LagMonitor.POLL_INTERVAL.toMillis();
      monitor.pollLag();
    }
  }

  private CompletableFuture<UpdateResult<SourceState>> recordNotice(long book, boolean isLagging) {
    notices.add("%d ms: book=%d %s".formatted(nowMs, book, isLagging ? "lags" : "is current"));
    return CompletableFuture.completedFuture(new UpdateResult<>(outcome, null, 0, null));
  }

  /** Compares the notices since the last call. */
  private void assertNotices(String... expectedNotices) {
    assertEquals(List.of(expectedNotices), notices);
    notices.clear();
  }
}
