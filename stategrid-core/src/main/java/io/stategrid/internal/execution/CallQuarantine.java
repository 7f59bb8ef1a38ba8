package io.stategrid.internal.execution;

import io.stategrid.MemberProblem;
import io.stategrid.internal.catalog.ProcessorDeclaration;
import io.stategrid.internal.cluster.ClusterState;
import io.stategrid.internal.cluster.Member;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.MessageReader;
import io.stategrid.internal.protocol.MessageType;
import io.stategrid.internal.protocol.MessageWriter;
import io.stategrid.internal.protocol.ProblemSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a defective processor from blocking one owner after another. It knows the calls that block
 * other members, from their {@link CallWatchdog}s. A primary runs no identical call, and no call at
 * all of a processor that blocks two members. See journal/decisions/long-calls.md.
 */
public final class CallQuarantine implements ProblemSource {
  /** One would let a single bad argument stop every call of its processor. */
  private static final int MAX_BLOCKED_MEMBER_COUNT = 2;

  private static final int CAPACITY = 64;
  private static final long ANNOUNCEMENT_INTERVAL_NS = 250_000_000;

  /** What a primary does with a request. */
  public enum Decision {
    RUN(null),
    /** Drops it, because the blocking calls may be mere stalls. The caller repeats it. */
    DEFER(null),
    REJECT_CALL(
        "a call with the same routing key and arguments has not returned on another member, so this"
            + " one was cancelled and had no effect"),
    REJECT_PROCESSOR(
        "it is suspended, because its calls have not returned on %d members; no row changed"
            .formatted(MAX_BLOCKED_MEMBER_COUNT));

    private final @Nullable String error;

    Decision(@Nullable String error) {
      this.error = error;
    }

    /** Returns the error of a rejection, or else null. */
    public @Nullable String getError() {
      return error;
    }
  }

  private record Report(BlockingCall call, long expiryRunTimeNs) {}

  private final MemberContext context;
  private final CRC32C checksum = new CRC32C();

  /** At most one for each member, the least recent first. */
  private final List<Report> reports = new ArrayList<>();

  private @Nullable ClusterState state;
  private int maxCallerId;
  private long nextAnnouncementRunTimeNs;

  public CallQuarantine(MemberContext context) {
    this.context = context;
  }

  /** Handles BLOCKING_CALLS. */
  public void onBlockingCalls(long sourceId, MessageReader reader) {
    while (reader.getRemainingLength() > 0) {
      BlockingCall call = BlockingCall.read(reader);
      // An announcement of a running member's call may have been sent before its readmission.
      if (call.hasReturned() || sourceId == call.memberId() || !isRunning(call.memberId())) {
        recordCall(call);
      }
    }
  }

  /** Repeats the announcement of the calls that have ended members, which nothing acknowledges. */
  public void doWork() {
    if (context.getRunTimeNs() >= nextAnnouncementRunTimeNs) {
      announceLostMembers();
    }
  }

  public void onClusterState(ClusterState newState) {
    for (Member member : newState.members()) {
      if (state != null && member.ownPartitions() && member.callerId() > maxCallerId) {
        // Only a running agent is readmitted, so its call has returned, even if that news was lost.
        if (!reports.removeIf(report -> report.call().memberId() == member.memberId())) {
          replaceLostMember();
        }
      }
    }
    newState.members().forEach(member -> maxCallerId = Math.max(maxCallerId, member.callerId()));
    state = newState;
    reports.removeIf(report -> report.call().isPermanent() && isRetired(report.call()));
    announceLostMembers();
  }

  /** Decides about a request whose arguments are in {@code buffer}. */
  public Decision checkRequest(
      int processorId, long routingKey, DirectBuffer buffer, int offset, int length) {
    return reports.isEmpty()
        ? Decision.RUN
        : checkReports(processorId, routingKey, buffer, offset, length);
  }

  @Override
  public void collectProblems(Consumer<MemberProblem> consumer) {
    removeSilentCalls();
    List<String> names =
        reports.stream()
            .map(report -> report.call().processorId())
            .distinct()
            .filter(processorId -> checkProcessor(processorId) == Decision.REJECT_PROCESSOR)
            .map(this::findProcessor)
            .filter(Objects::nonNull)
            .map(ProcessorDeclaration::formatName)
            .toList();
    if (!names.isEmpty()) {
      consumer.accept(
          MemberProblem.createFailure(
              MemberProblem.Kind.PROCESSOR_SUSPENDED,
              ("every call of processors=%s is rejected, because calls have not returned on %d"
                      + " members, whose logs have the stack traces. Deploy a corrected version, or"
                      + " restart one of those members")
                  .formatted(names, MAX_BLOCKED_MEMBER_COUNT)));
    }
  }

  private Decision checkReports(
      int processorId, long routingKey, DirectBuffer buffer, int offset, int length) {
    removeSilentCalls();
    Decision decision = checkProcessor(processorId);
    for (int i = 0; i < reports.size(); i++) {
      BlockingCall call = reports.get(i).call();
      if (call.processorId() != processorId || call.routingKey() != routingKey) {
        continue;
      }
      if (!call.isOverdue()) {
        // If a row is the cause, any arguments would block this member before its failover ends.
        decision = decision == Decision.RUN ? Decision.DEFER : decision;
      } else if (call.argumentsChecksum()
          == BlockingCall.computeChecksum(checksum, buffer, offset, length)) {
        return Decision.REJECT_CALL;
      }
    }
    return decision;
  }

  /** A call that is not overdue yet counts only once the cluster has given up its member. */
  private Decision checkProcessor(int processorId) {
    int overdueCount = 0;
    int downCount = 0;
    for (int i = 0; i < reports.size(); i++) {
      BlockingCall call = reports.get(i).call();
      if (call.processorId() == processorId && !call.isMemberReplaced()) {
        if (call.isOverdue()) {
          overdueCount++;
        } else if (!isRunning(call.memberId())) {
          downCount++;
        }
      }
    }
    if (overdueCount >= MAX_BLOCKED_MEMBER_COUNT) {
      return Decision.REJECT_PROCESSOR;
    }
    return overdueCount + downCount >= MAX_BLOCKED_MEMBER_COUNT ? Decision.DEFER : Decision.RUN;
  }

  private void recordCall(BlockingCall call) {
    for (int i = 0; i < reports.size(); i++) {
      BlockingCall known = reports.get(i).call();
      if (known.memberId() == call.memberId()) {
        if (known.isPermanent() && !call.hasReturned() && !call.isMemberReplaced()) {
          return;
        }
        reports.remove(i);
        if (known.isPermanent() && call.hasReturned()) {
          // A failed member does not know the owners that have joined since.
          call.broadcastReport(context.getWriter());
        }
        break;
      }
    }
    if (call.hasReturned() || (call.isPermanent() && isRetired(call))) {
      return;
    }
    removeSilentCalls();
    if (reports.size() == CAPACITY) {
      reports.removeFirst();
    }
    reports.add(new Report(call, context.getRunTimeNs() + CallWatchdog.SILENCE_TIMEOUT_NS));
  }

  private void removeSilentCalls() {
    for (int i = reports.size() - 1; i >= 0; i--) {
      Report report = reports.get(i);
      if (!report.call().isPermanent() && context.getRunTimeNs() > report.expiryRunTimeNs()) {
        reports.remove(i);
      }
    }
  }

  /** Each admitted owner makes up for one that a call has ended, whatever its address. */
  private void replaceLostMember() {
    for (int i = 0; i < reports.size(); i++) {
      Report report = reports.get(i);
      if (report.call().isPermanent() && !report.call().isMemberReplaced()) {
        reports.set(i, new Report(report.call().withMemberReplaced(), report.expiryRunTimeNs()));
        return;
      }
    }
  }

  private void announceLostMembers() {
    nextAnnouncementRunTimeNs = context.getRunTimeNs() + ANNOUNCEMENT_INTERVAL_NS;
    if (reports.isEmpty() || state == null || !isOldestOwner(state)) {
      return;
    }
    List<BlockingCall> calls =
        reports.stream()
            .map(Report::call)
            .filter(call -> call.isPermanent() && !isRunning(call.memberId()))
            .toList();
    if (!calls.isEmpty()) {
      MessageWriter writer = context.getWriter().begin(MessageType.BLOCKING_CALLS);
      calls.forEach(call -> call.write(writer));
      writer.broadcast();
    }
  }

  private boolean isOldestOwner(ClusterState current) {
    return current.members().stream()
        .filter(member -> member.ownPartitions() && member.isRunning() && member.hasCallerId())
        .min(Comparator.comparingInt(Member::callerId))
        .filter(member -> member.memberId() == context.getMemberId())
        .isPresent();
  }

  private boolean isRunning(long memberId) {
    Member member = state == null ? null : state.findMember(memberId);
    return member != null && member.isRunning();
  }

  private boolean isRetired(BlockingCall call) {
    ProcessorDeclaration processor = findProcessor(call.processorId());
    return processor != null && processor.isRetired();
  }

  private @Nullable ProcessorDeclaration findProcessor(int processorId) {
    return state == null ? null : state.catalog().findProcessor(processorId);
  }
}
