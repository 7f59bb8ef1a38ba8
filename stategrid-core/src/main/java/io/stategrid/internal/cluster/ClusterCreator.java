package io.stategrid.internal.cluster;

import io.stategrid.GridConfig;
import io.stategrid.internal.catalog.Catalog;
import io.stategrid.internal.cluster.ControlChannel.MessageType;
import io.stategrid.internal.cluster.CreationMessages.Query;
import io.stategrid.internal.cluster.CreationMessages.Request;
import io.stategrid.internal.cluster.CreationMessages.SeedAddresses;
import io.stategrid.internal.cluster.CreationMessages.SeedReport;
import io.stategrid.internal.cluster.CreationPoll.Verdict;
import io.stategrid.internal.cluster.CreationStatus.Kind;
import io.stategrid.internal.consensus.Ballot;
import io.stategrid.internal.consensus.Proposal;
import io.stategrid.internal.consensus.ReplicatedRegister;
import io.stategrid.internal.consensus.Voter;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Creates a cluster on an operator's request, if this member has the lowest seed address.
 *
 * <ol>
 *   <li>While requests keep coming, it polls every seed until a {@link CreationPoll} permits it.
 *   <li>It syncs a <em>creation record</em>: a proposal with a new cluster id and the first voters.
 *   <li>It sends the record until every voter has synced it, also after a restart.
 *   <li>It opens the cluster by starting the first election.
 * </ol>
 *
 * <p>A member saves one record at most, and every seed is a voter, so two records never both open.
 * There is one creator, so concurrent requests cannot leave the seeds with different records.
 */
final class ClusterCreator {
  private static final long REQUEST_LIFETIME_NS = 500_000_000;
  private static final long MIN_ROUND_INTERVAL_NS = 10_000_000;
  private static final long INTERVAL_PER_ADDRESS_NS = 1_000_000;
  private static final int MAX_SET_SIZE = 16;

  private final GridConfig config;
  private final Member self;
  private final RandomGenerator random;
  private final SeedList seeds;
  private final ControlChannel channel;
  private final ReplicatedRegister register;
  private final SeedReporter reporter;
  private final CreationPoll poll = new CreationPoll();
  private final SequencedSet<InetSocketAddress> ownAddresses = new LinkedHashSet<>();
  private final SequencedSet<InetSocketAddress> candidates = new LinkedHashSet<>();
  private final SequencedSet<Long> pendingRequestIds = new LinkedHashSet<>();
  private final Set<Long> syncedNodeIds = new HashSet<>();
  private CreationStatus status = CreationStatus.createWaiting("polling the seeds");
  private Catalog firstCatalog = Catalog.EMPTY;
  private long minUptimeNs;
  private long requestDeadlineNs;
  private long nextRoundNs;
  private boolean hasOpened;
  private boolean wasOpenedEarlier;

  ClusterCreator(
      GridConfig config,
      Member self,
      RandomGenerator random,
      SeedList seeds,
      ControlChannel channel,
      ReplicatedRegister register,
      SeedReporter reporter) {
    this.config = config;
    this.self = self;
    this.random = random;
    this.seeds = seeds;
    this.channel = channel;
    this.register = register;
    this.reporter = reporter;
  }

  /** Returns the status of {@code request}, and keeps the poll running for it. */
  CreationStatus onRequest(Request request, long nowNs) {
    if (hasOpened && !wasOpenedEarlier && pendingRequestIds.contains(request.requestId())) {
      return register.getCommitted() == null
          ? CreationStatus.createWaiting("electing the first coordinator")
          : new CreationStatus(Kind.CREATED, "clusterId=%x".formatted(channel.getClusterId()));
    }
    if (getUnopenedRecord() != null) {
      addBounded(pendingRequestIds, request.requestId());
      return status;
    }
    SeedReport own = createOwnReport(request.target(), nowNs);
    if (!own.evidence().isEmpty()) {
      return CreationPoll.describeEvidence(own);
    }
    if (request.seeds().addresses().isEmpty()) {
      return CreationStatus.createWaiting("the request's seed names do not resolve yet");
    }
    CreationStatus mismatch = request.seeds().findMismatch(own.seeds(), request.target());
    if (mismatch != null) {
      return mismatch;
    }
    addBounded(ownAddresses, request.target());
    if (!request.target().equals(own.seeds().addresses().getFirst())) {
      return CreationStatus.createWaiting("the lowest seed address creates the cluster");
    }
    if (nowNs >= requestDeadlineNs) {
      minUptimeNs = 0;
      status = CreationStatus.createWaiting("polling the seeds");
    }
    addBounded(pendingRequestIds, request.requestId());
    firstCatalog = request.catalog();
    minUptimeNs = Math.max(minUptimeNs, request.minUptimeNs());
    requestDeadlineNs = nowNs + REQUEST_LIFETIME_NS;
    return status;
  }

  /** Notes a member that knows no cluster, in case this one is the only seed. */
  void addCandidate(Member member) {
    if (member.ownPartitions() && !member.isOnHostOf(self)) {
      addBounded(candidates, member.address());
    }
  }

  void onReport(SeedReport report) {
    if (report.query().creatorMemberId() != self.memberId()) {
      return;
    }
    poll.addReport(report);
    if (report.syncedClusterId() != 0 && report.syncedClusterId() == channel.getClusterId()) {
      syncedNodeIds.add(report.voter().nodeId());
      wasOpenedEarlier |= report.isOpen() && !hasOpened;
    }
  }

  /** Returns what a synced creation record of this member waits for, or null if there is none. */
  @Nullable String describeProgress() {
    return getUnopenedRecord() == null ? null : status.description();
  }

  void doWork(long nowNs) {
    if (nowNs < nextRoundNs) {
      return;
    }
    Proposal record = getUnopenedRecord();
    if (record != null) {
      if (reporter.hasSyncedState()) {
        distributeRecord(record, nowNs);
      }
    } else if (nowNs < requestDeadlineNs && register.getAccepted() == null) {
      pollSeeds(nowNs);
    }
  }

  private @Nullable Proposal getUnopenedRecord() {
    Proposal accepted = register.getAccepted();
    return accepted != null
            && !hasOpened
            && accepted.isCreationRecord()
            && accepted.voters().getFirst().nodeId() == self.nodeId()
        ? accepted
        : null;
  }

  private void pollSeeds(long nowNs) {
    SeedAddresses current = SeedAddresses.copyFrom(seeds);
    if (current.addresses().isEmpty() || !ownAddresses.contains(current.addresses().getFirst())) {
      return;
    }
    poll.removeExpiredReports(nowNs);
    List<InetSocketAddress> targets = new ArrayList<>(candidates);
    for (InetSocketAddress address : current.addresses()) {
      if (ownAddresses.contains(address)) {
        poll.addReport(createOwnReport(address, nowNs));
      } else if (!targets.contains(address)) {
        targets.add(address);
      }
    }
    SeedReport own = createOwnReport(current.addresses().getFirst(), nowNs);
    if (!own.seeds().equals(current)) {
      return;
    }
    Verdict verdict = poll.createVerdict(own, List.copyOf(candidates), minUptimeNs);
    CreationStatus obstacle = verdict.obstacle();
    if (obstacle == null) {
      status = CreationStatus.createWaiting("syncing the creation record");
      register.acceptCreationRecord(createRecord(verdict.voters()));
    } else {
      status = obstacle;
      sendQueries(targets, null, nowNs);
    }
  }

  private Proposal createRecord(List<Voter> voters) {
    List<Assignment> table = Collections.nCopies(config.getPartitionCount(), Assignment.UNASSIGNED);
    ClusterState state =
        new ClusterState(0, config.getRequiredBackups(), false, 1, List.of(), table, firstCatalog);
    if (firstCatalog.getRestoreId() != 0) {
      state = state.withNewLossEpoch(random.nextLong()); // A backup lacks the updates after it.
    }
    byte[] value = ClusterRecord.createFirst(random.nextLong() | 1, state).encode();
    return new Proposal(Ballot.NONE, voters, List.of(), value);
  }

  private void distributeRecord(Proposal record, long nowNs) {
    syncedNodeIds.add(self.nodeId());
    List<Voter> unsynced =
        record.voters().stream().filter(voter -> !syncedNodeIds.contains(voter.nodeId())).toList();
    if (unsynced.isEmpty()) {
      hasOpened = true;
      register.openGroup();
      return;
    }
    List<InetSocketAddress> targets = unsynced.stream().map(Voter::address).toList();
    status =
        CreationStatus.createWaiting(
            "waiting for the members at %s to save the creation record"
                .formatted(SeedList.describeAddresses(targets)));
    poll.removeExpiredReports(nowNs);
    for (Voter voter : unsynced) {
      SeedReport report = poll.findReport(voter.address());
      if (report != null
          && (report.voter().nodeId() != voter.nodeId() || report.syncedClusterId() != 0)) {
        status =
            CreationStatus.createRefusal(
                ("the creation cannot finish, because %s has another data directory than when it"
                        + " began. Bring that directory back. Only if this cluster has never been"
                        + " in use: stop all members, empty their directories, and begin again")
                    .formatted(report.describeSender()));
      }
    }
    sendQueries(targets, record, nowNs);
  }

  private void sendQueries(List<InetSocketAddress> targets, @Nullable Proposal record, long nowNs) {
    nextRoundNs = nowNs + Math.max(MIN_ROUND_INTERVAL_NS, targets.size() * INTERVAL_PER_ADDRESS_NS);
    for (InetSocketAddress target : targets) {
      Query query = new Query(self.memberId(), nowNs, target, record);
      channel.send(target, MessageType.CREATION_QUERY, query::write);
    }
  }

  private SeedReport createOwnReport(InetSocketAddress address, long nowNs) {
    return reporter.createReport(new Query(self.memberId(), nowNs, address, null), nowNs);
  }

  private static <T> void addBounded(SequencedSet<T> set, T element) {
    if (set.add(element) && set.size() > MAX_SET_SIZE) {
      set.removeFirst();
    }
  }
}
