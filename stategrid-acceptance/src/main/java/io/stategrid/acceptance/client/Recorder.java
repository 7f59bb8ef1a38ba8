package io.stategrid.acceptance.client;

import io.stategrid.Outcome;
import io.stategrid.acceptance.history.Event;
import io.stategrid.acceptance.history.Event.Kind;
import io.stategrid.acceptance.history.HistoryFile;
import io.stategrid.acceptance.history.Rules;
import java.time.Duration;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Turns one client's calls into events, which end at the time of recording. Thread-safe. */
record Recorder(int clientId, HistoryFile file, SharedStatus status, Duration updateTimeout) {
  /** Returns the start time. */
  long recordSubmission(int key, long operationId, long sessionPartitionId) {
    long nowNs = System.nanoTime();
    file.addEvent(
        new Event(
            Kind.SUBMIT, clientId, key, operationId, nowNs, nowNs, 0, 0, 0, sessionPartitionId));
    return nowNs;
  }

  void recordCompletion(
      int key,
      long operationId,
      long startNs,
      Outcome outcome,
      long version,
      Ledger.@Nullable Receipt receipt,
      @Nullable String error) {
    long sequence = receipt == null ? Event.NO_SEQUENCE : receipt.sequence();
    long chain = receipt == null ? 0 : receipt.chain();
    recordEvent(
        Kind.COMPLETE, key, operationId, startNs, sequence, version, chain, outcome.ordinal());
    if (outcome == Outcome.APPLIED) {
      status.setTokenVersion(key, version);
    } else if (outcome == Outcome.NOT_APPLIED) {
      long cause = error != null && error.contains("low priority") ? 1 : 0;
      recordEvent(Kind.REFUSAL, key, operationId, startNs, cause, 0, 0, updateTimeout.toNanos());
    }
    if (receipt != null && !Arrays.equals(receipt.padding(), Rules.createPadding(chain))) {
      recordError("the result of operationId=" + operationId + " has a wrong padding", null);
    }
  }

  /** Records that a session did not accept an update, which must then have no effect. */
  void recordBackPressure(int key, long operationId, long startNs) {
    long outcome = Outcome.NOT_APPLIED.ordinal();
    recordEvent(Kind.COMPLETE, key, operationId, startNs, Event.NO_SEQUENCE, 0, 0, outcome);
  }

  void recordError(String message, @Nullable Throwable cause) {
    System.getLogger(Recorder.class.getName()).log(System.Logger.Level.ERROR, message, cause);
    recordMarker(Kind.ERROR);
  }

  /** {@code name} is one of {@link Event#STATISTIC_NAMES}. */
  void recordStatistic(String name, long increase) {
    int index = Event.STATISTIC_NAMES.indexOf(name);
    recordEvent(Kind.STATISTIC, 0, 0, System.nanoTime(), increase, 0, 0, index);
  }

  void recordMarker(Kind kind) {
    long nowNs = System.nanoTime();
    file.addEvent(Event.createMarker(kind, clientId, nowNs, nowNs));
  }

  void recordEvent(
      Kind kind,
      int key,
      long operationId,
      long startNs,
      long sequence,
      long version,
      long fingerprint,
      long detail) {
    long endNs = System.nanoTime();
    file.addEvent(
        new Event(
            kind,
            clientId,
            key,
            operationId,
            startNs,
            endNs,
            sequence,
            version,
            fingerprint,
            detail));
  }
}
