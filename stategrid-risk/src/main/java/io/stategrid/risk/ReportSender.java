package io.stategrid.risk;

import io.stategrid.Completion;
import io.stategrid.Grid;
import io.stategrid.Outcome;
import io.stategrid.UpdateSession;
import io.stategrid.Value;
import io.stategrid.risk.AllowanceProcessors.Reply;
import io.stategrid.risk.AllowanceProcessors.Report;
import org.jspecify.annotations.Nullable;

/** The update session of an {@link AllowanceAgent}'s thread. A reply wakes no other thread. */
final class ReportSender implements AutoCloseable {
  private static final int MAX_IN_FLIGHT = 4096;

  private final UpdateSession session;
  private final Completion completion;
  private final Value<Report> arguments = AllowanceProcessors.REPORT.getArgumentSchema().newValue();
  private final Value<Reply> result = AllowanceProcessors.REPORT.getResultSchema().newValue();

  ReportSender(Grid grid) {
    session = grid.openSession(MAX_IN_FLIGHT);
    completion = session.newCompletion();
  }

  /** Returns false for back pressure. */
  boolean trySend(long book, Report report) {
    arguments.set(report);
    return session.trySubmit(AllowanceProcessors.REPORT, book, arguments, book);
  }

  /** Moves to the next completed report. Returns false if there is none. */
  boolean pollCompletion() {
    return session.poll(completion);
  }

  long getCompletedBook() {
    return completion.getCorrelationId();
  }

  /** Returns null if the completed report has failed, or its outcome is unknown. */
  @Nullable Reply getReply() {
    if (!completion.hasResult()) {
      return null;
    }
    completion.copyResultTo(result);
    return result.get();
  }

  /** Returns why the completed report was rejected, or null. */
  @Nullable String findRejection() {
    return completion.getOutcome() == Outcome.REJECTED ? completion.getError() : null;
  }

  @Override
  public void close() {
    session.close();
  }
}
