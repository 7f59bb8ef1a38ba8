package io.stategrid.internal.stream;

import io.stategrid.internal.clock.ClockBounds;
import io.stategrid.internal.log.LogTail;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.transfer.FetchServer;
import io.stategrid.internal.transfer.ResponseBudget;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Sends lost entries again as frames, once per host. A lost packet leaves the same gap in every
 * copy of a host, and separate answers would cost its congested link many times the lost bytes.
 */
public final class GapRepairer implements FetchServer.GapHandler {
  /** The clock bounds identify the host. */
  private record Repair(
      @Nullable ClockBounds host,
      int partitionId,
      long previousIndex,
      long lastIndex,
      long runTimeNs) {}

  private final MemberContext context;
  private final FramePublisher publisher;
  private final ArrayDeque<Repair> recentRepairs = new ArrayDeque<>();

  public GapRepairer(MemberContext context, FramePublisher publisher) {
    this.context = context;
    this.publisher = publisher;
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // A host has one ClockBounds object.
  public boolean repairGap(
      long memberId,
      int partitionId,
      int epoch,
      LogTail log,
      long previousIndex,
      long limit,
      ResponseBudget budget) {
    long expiryNs = context.getRunTimeNs() - context.getRetryTimeoutNs() / 2;
    while (!recentRepairs.isEmpty() && recentRepairs.getFirst().runTimeNs() < expiryNs) {
      recentRepairs.removeFirst();
    }
    ClockBounds host = context.getTransport().getClockBounds(memberId);
    for (Repair repair : recentRepairs) {
      if (repair.host() == host
          && repair.partitionId() == partitionId
          && repair.previousIndex() <= previousIndex
          && previousIndex < repair.lastIndex()) {
        return false;
      }
    }
    long index = previousIndex;
    for (boolean hasMore = index < limit; hasMore; ) {
      index = publisher.resendToHost(memberId, partitionId, epoch, log, index, limit);
      hasMore = index < limit && budget.allowsMoreAfter(index, publisher.getResentLength());
    }
    recentRepairs.add(new Repair(host, partitionId, previousIndex, index, context.getRunTimeNs()));
    return true;
  }
}
