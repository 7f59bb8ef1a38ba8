package io.stategrid.internal.copy;

import io.stategrid.LocalCopy;
import io.stategrid.internal.cluster.ClusterState;
import io.stategrid.internal.cluster.Member;
import io.stategrid.internal.logging.MemberLogger;
import io.stategrid.internal.platform.SharedMemoryException;
import io.stategrid.internal.protocol.Counter;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.store.CopyMemory;
import io.stategrid.internal.transfer.FetchScheduler;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.util.List;
import java.util.Objects;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides when this process starts and stops writing a copy. Agent thread only.
 *
 * <p>The live copy with the highest term is the host's <em>leader</em>. Its writer names a
 * successor, which creates a copy with the next term when the writer dies, stays silent or asks for
 * it; the other processes do so after a delay each. A writer that is outranked retires once the
 * leader serves as much as it does, unless it is the leader's successor and keeps a standby. A
 * standby takes the next term as soon as a late leader has refused a read and fallen behind it, or
 * once the leader has lagged for seconds.
 *
 * <p>Safety needs none of this. Each copy proves its own freshness, so two writers only cost
 * memory.
 */
final class WriterElection {
  private static final Logger LOGGER = MemberLogger.of(WriterElection.class);

  /** Lets a process that sleeps act before the next one in the order does. */
  private static final long TAKEOVER_STEP_NS = 60_000_000;

  private static final int MAX_TAKEOVER_STEP_COUNT = 5;

  /** Lets the readers that sleep switch to the leader before an outranked copy falls behind. */
  private static final long RETIREMENT_DELAY_NS = 100_000_000;

  private final MemberContext context;
  private final CopyDirectory directory;
  private final CopyLayout layout;
  private final Candidacy candidacy;
  private final SharedMemoryShortage shortage;
  private final SuccessorSelector selector;
  private final FetchScheduler fetchScheduler;
  private final LongPredicate hasCopy;
  private @Nullable OwnCopy own;
  private boolean isLeader;
  private long downStartNs = Long.MAX_VALUE;
  private long vacancyStartNs = Long.MAX_VALUE;
  private long onlyStandbyStartNs = Long.MAX_VALUE;
  private long retirementTimeNs = Long.MAX_VALUE;

  WriterElection(
      MemberContext context,
      CopyDirectory directory,
      CopyLayout layout,
      Candidacy candidacy,
      SharedMemoryShortage shortage,
      SuccessorSelector selector,
      FetchScheduler fetchScheduler) {
    this.fetchScheduler = fetchScheduler;
    this.context = context;
    this.directory = directory;
    this.layout = layout;
    this.candidacy = candidacy;
    this.shortage = shortage;
    this.selector = selector;
    hasCopy = context.getConfig().isStandbyCopy() ? directory::hasCopyOf : _ -> false;
    if (context.getConfig().getLocalCopy() == LocalCopy.PRIVATE) {
      startWriter(KnownCopy.PRIVATE_TERM);
    }
  }

  @Nullable OwnCopy getOwnCopy() {
    return own;
  }

  /** Returns whether this process writes the host's leading shared copy. */
  boolean isLeader() {
    return isLeader;
  }

  /** Returns whether the host had no live copy at the last check. */
  boolean hasVacancy() {
    return vacancyStartNs != Long.MAX_VALUE;
  }

  /** Returns whether a sibling will take over this process's copy, but has not finished yet. */
  boolean isHandoverPending() {
    return own != null && !own.isPrivate() && (!isLeader || own.known().successorId != 0);
  }

  /**
   * Acts on the headers that the directory has just loaded. {@code isStalled} says that a read on
   * this host has been refused by a copy whose writer was late, and {@code isLagging} that this has
   * been frequent for seconds.
   */
  void updateRole(ClusterState state, boolean isStalled, boolean isLagging) {
    if (shortage.pollEnd(context.getNowNs())) {
      LOGGER.log(Level.INFO, "shared_memory_directory has room for a copy again");
    }
    KnownCopy leader = findActingLeader();
    if (leader != null) {
      vacancyStartNs = Long.MAX_VALUE;
    }
    if (leader == null) {
      fillVacancy(state);
    } else if (own == null || own.known() != leader) {
      followLeader(leader, state, isStalled, isLagging);
    } else if (!own.isPrivate()) {
      leadHost(own, state);
    }
    isLeader = own != null && !own.isPrivate() && own.known() == directory.findLeader();
    if (own != null) {
      own.writer().setReportingFrameAge(isLeader || own.isPrivate());
    }
  }

  /**
   * Gives up shared memory until it has room. If no sibling writes a copy, a private one follows.
   */
  void onExhaustion(SharedMemoryException exception) {
    context.increment(Counter.SHARED_COPY_FAILURES);
    LOGGER.log(
        Level.WARNING,
        ("this member cannot write its host's copy in shared_memory_directory=%s: %s. Unless"
                + " another member does, it keeps a private copy until there is room, which costs"
                + " memory and CPU time in each process. Enlarge that file system (--shm-size in a"
                + " container), or set local_copy=private")
            .formatted(context.getConfig().getSharedMemoryDirectory(), exception.getMessage()));
    shortage.recordFailure(context.getNowNs());
    if (own != null && !own.isPrivate()) {
      retireWriter();
    }
  }

  /** Stops writing. The copy stays readable, as a source for the next one. */
  void retireWriter() {
    if (own != null) {
      own.writer().close();
      markRetired(own.known());
      own = null;
      isLeader = false;
    }
  }

  /**
   * A standby that finds no leader takes the next term at its next check. If it does not, it
   * follows a copy whose file was deleted before this process could map it, and it is mostly stale.
   * A private copy leads only while this process cannot write a shared one.
   */
  private @Nullable KnownCopy findActingLeader() {
    KnownCopy leader = directory.findLeader();
    if (own != null && own.isPrivate() && own.known() == leader && candidacy.isEligible()) {
      return null;
    }
    long nowNs = context.getNowNs();
    boolean hasOnlyStandby =
        own == null && leader != null && leader.isStandby() && !leader.isPausing();
    onlyStandbyStartNs = hasOnlyStandby ? Math.min(onlyStandbyStartNs, nowNs) : Long.MAX_VALUE;
    return onlyStandbyStartNs < nowNs - 2 * KnownCopy.PAUSE_TIMEOUT_NS ? null : leader;
  }

  private void fillVacancy(ClusterState state) {
    long nowNs = context.getNowNs();
    vacancyStartNs = Math.min(vacancyStartNs, nowNs);
    // Beside a private copy, the directory has not been listed just now.
    int stepCount = computeTakeoverPosition(state) + (own == null ? 0 : 1);
    long takeoverTimeNs = vacancyStartNs + stepCount * TAKEOVER_STEP_NS;
    if (shortage.isActive()) {
      startWriter(KnownCopy.PRIVATE_TERM);
    } else if (nowNs >= takeoverTimeNs) {
      startWriter(computeNextTerm());
    }
  }

  /** Returns how many processes should try to fill a vacancy before this one. */
  private int computeTakeoverPosition(ClusterState state) {
    KnownCopy newest = directory.findNewest();
    long formerWriterId = newest == null ? 0 : newest.writerId;
    long successorId = newest == null ? 0 : newest.successorId;
    if (successorId == context.getMemberId()) {
      return 0;
    }
    long hostInstanceId = context.getTransport().getHostInstanceId();
    int position = 0;
    boolean isBeforeSelf = true;
    for (Member member : state.members()) {
      isBeforeSelf &= member.memberId() != context.getMemberId();
      if (member.hostInstanceId() == hostInstanceId
          && member.isRunning()
          && member.memberId() != formerWriterId
          && member.memberId() != context.getMemberId()
          && (isBeforeSelf || member.memberId() == successorId || !candidacy.isEligible())) {
        position++;
      }
    }
    return Math.min(position, MAX_TAKEOVER_STEP_COUNT);
  }

  private void followLeader(
      KnownCopy leader, ClusterState state, boolean isStalled, boolean isLagging) {
    candidacy.reportTo(leader.writerId);
    boolean isSuccessor = leader.successorId == context.getMemberId() && candidacy.isEligible();
    boolean shouldLead = (isCutOff(leader, state) || leader.isHandingOver) && isSuccessor;
    // A host loads each snapshot once: the standby imports the leader's rows afterwards.
    boolean awaitsLeader =
        leader.isCatchingUp
            && (own == null || (own.known().isStandby() && fetchScheduler.getDownloadCount() > 0));
    boolean shouldWrite =
        shouldLead
            || (isSuccessor
                && context.getConfig().isStandbyCopy()
                && !candidacy.isMemoryFull()
                && !awaitsLeader);
    if (own == null) {
      if (shouldWrite) {
        startWriter(shouldLead ? computeNextTerm() : KnownCopy.STANDBY_TERM);
      }
    } else if (!shouldWrite || own.isPrivate() || (leader.isListed && !own.known().isListed)) {
      if (!own.known().isReady() || own.known().isStandby() || isReplaced(own, leader)) {
        LOGGER.log(Level.DEBUG, "member %x writes this host's copy".formatted(leader.writerId));
        retireWriter();
      }
    } else if (shouldLead
        || (isStalled && canRelieve(own.known(), leader))
        || (isLagging && own.known().canReplace(leader, context.getNowNs()))) {
      promoteCopy(own);
      leadHost(own, state);
    } else if (!own.known().isStandby() && isReplaced(own, leader)) {
      own.publishSuccessor(0, false);
      own.publishTerm(KnownCopy.STANDBY_TERM);
    }
  }

  /** A writer whose socket is cut off still runs, but cannot repair a gap or learn of this. */
  private boolean isCutOff(KnownCopy leader, ClusterState state) {
    boolean isDown =
        !isRunning(state, leader.writerId)
            && isRunning(state, context.getMemberId())
            && !leader.isPausing(); // A paused writer has the timeout that doubles.
    downStartNs = isDown ? Math.min(downStartNs, context.getNowNs()) : Long.MAX_VALUE;
    // The members of a host that has been paused or cut off return one after another.
    return isDown && context.getNowNs() - downStartNs > KnownCopy.PAUSE_TIMEOUT_NS;
  }

  /**
   * While a late leader is also the relay, no frame reaches the standby and a switch is useless.
   */
  private boolean canRelieve(KnownCopy standby, KnownCopy leader) {
    long nowNs = context.getNowNs();
    return standby.isStandby()
        && leader.isLate(nowNs)
        && standby.canReplace(leader, nowNs)
        && standby.copy.isAheadOf(leader.copy);
  }

  /** Returns whether the readers have had the time to switch to a leader that serves as much. */
  private boolean isReplaced(OwnCopy outranked, KnownCopy leader) {
    long nowNs = context.getNowNs();
    if (leader.isLate(nowNs) || !leader.canReplace(outranked.known(), nowNs)) {
      return false;
    }
    retirementTimeNs = Math.min(retirementTimeNs, nowNs + RETIREMENT_DELAY_NS);
    return nowNs >= retirementTimeNs;
  }

  private void leadHost(OwnCopy leading, ClusterState state) {
    retirementTimeNs = Long.MAX_VALUE;
    if (leading.known().isStandby() || leading.known() != directory.findNewest()) {
      promoteCopy(leading);
    }
    long successorId = selector.selectSuccessor(state, hasCopy);
    leading.publishSuccessor(
        successorId,
        selector.isHandoverDue(candidacy.computePriority()) && leading.known().isReady());
  }

  private void promoteCopy(OwnCopy promoted) {
    KnownCopy former = directory.findNewest();
    if (context.getConfig().isStandbyCopy()
        && former != null
        && former != promoted.known()
        && !former.hasEnded()
        && !former.isHandingOver) {
      // The late leader has a copy, so it is the cheapest standby.
      selector.assumeSuccessor(former.writerId, candidacy.computePriority());
    }
    context.increment(Counter.COPY_TAKEOVERS);
    promoted.publishTerm(computeNextTerm());
  }

  private long computeNextTerm() {
    KnownCopy newest = directory.findNewest();
    return Math.max(KnownCopy.STANDBY_TERM, newest == null ? 0 : newest.term) + 1;
  }

  private void startWriter(long term) {
    List<MappedCopy> sources = directory.listSources();
    KnownCopy known = directory.createCopy(term);
    CopyMemory memory = Objects.requireNonNull(known.memory);
    retireWriter();
    try {
      own = new OwnCopy(known, new CopyWriter(context, memory, layout, fetchScheduler, sources));
      memory.reserve(directory.estimateCopyLength());
    } catch (SharedMemoryException exception) {
      markRetired(known);
      throw exception;
    }
    own.writer().publishHeartbeat(context.readClockNs());
    own.writer().setReportingFrameAge(term != KnownCopy.STANDBY_TERM);
    directory.publishCopy(memory);
    known.refresh(context.getNowNs(), 0);
    retirementTimeNs = Long.MAX_VALUE;
    if (term > KnownCopy.STANDBY_TERM && !sources.isEmpty()) {
      context.increment(Counter.COPY_TAKEOVERS);
      LOGGER.log(Level.DEBUG, "this member takes over the writing of its host's copy");
    }
  }

  private void markRetired(KnownCopy known) {
    Objects.requireNonNull(known.memory).setControlWord(CopyLayout.STATE, CopyLayout.RETIRED);
    known.refresh(context.getNowNs(), 0);
  }

  private static boolean isRunning(ClusterState state, long memberId) {
    Member member = state.findMember(memberId);
    return member != null && member.isRunning();
  }
}
