package io.stategrid.internal.cluster;

import io.stategrid.GridConfig;
import io.stategrid.internal.catalog.Catalog;
import io.stategrid.internal.cluster.ClusterSelector.Selection;
import io.stategrid.internal.cluster.ControlChannel.Message;
import io.stategrid.internal.cluster.ControlChannel.MessageType;
import io.stategrid.internal.cluster.CreationMessages.Query;
import io.stategrid.internal.cluster.CreationMessages.Reply;
import io.stategrid.internal.cluster.CreationMessages.Request;
import io.stategrid.internal.cluster.CreationMessages.SeedAddresses;
import io.stategrid.internal.cluster.CreationMessages.SeedReport;
import io.stategrid.internal.consensus.Proposal;
import io.stategrid.internal.consensus.ReplicatedRegister;
import io.stategrid.internal.consensus.WireReader;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Gives a member with an empty directory its cluster id: that of the cluster which its seeds denote
 * ({@link ClusterSelector}), or of one that an operator creates ({@link ClusterCreator}). Until
 * then the member accepts no state, and nobody admits it.
 */
final class Bootstrap {
  private static final long IDLE_INTERVAL_NS = 50_000_000;

  private final GridConfig config;
  private final Member self;
  private final SeedList seeds;
  private final ControlChannel channel;
  private final ReplicatedRegister register;
  private final LocalView view;
  private final SeedReporter reporter;
  private final ClusterSelector selector;
  private final ClusterCreator creator;
  private Selection selection = new Selection(0, null);
  private boolean hasNewAnswer;
  private long nextPollNs;
  private volatile boolean isCreationRequested;
  private volatile @Nullable CreationStatus localStatus;

  /** {@code stateLoader} makes the member use the register's state, once that is synced. */
  Bootstrap(
      GridConfig config,
      Member self,
      RandomGenerator random,
      SeedList seeds,
      ControlChannel channel,
      ReplicatedRegister register,
      LocalView view,
      Runnable stateLoader) {
    this.config = config;
    this.self = self;
    this.seeds = seeds;
    this.channel = channel;
    this.register = register;
    this.view = view;
    reporter = new SeedReporter(config, self, seeds, channel, register, view, stateLoader);
    selector = new ClusterSelector(seeds, channel, self.address());
    creator = new ClusterCreator(config, self, random, seeds, channel, register, reporter);
    view.setBootstrapProgress(describeProgress());
  }

  /** Repeats a request as a {@link CreationClient} would, until its status is final. Any thread. */
  void requestCreation() {
    localStatus = null;
    isCreationRequested = true;
  }

  /** Notes the cluster of any message that this member receives. */
  void observeMessage(Message message, @Nullable InetSocketAddress source) {
    if (message.clusterId() != 0 && source != null && register.getAccepted() == null) {
      reporter.addContact(message.clusterId(), source);
      selector.addContact(source);
    }
  }

  /** Notes a heartbeat of a member that knows no cluster. */
  void observeWaitingMember(Member member) {
    if (register.getAccepted() == null) {
      creator.addCandidate(member);
    }
  }

  /** Handles a message of selection or creation, and answers to {@code source}. */
  void onMessage(Message message, InetSocketAddress source, long nowNs) {
    WireReader body = message.body();
    switch (message.type()) {
      case CLUSTER_QUERY -> {
        ClusterSelector.Query query = ClusterSelector.Query.read(body);
        List<InetSocketAddress> recognized = reporter.findRecognizedAddresses(query.seeds());
        channel.send(
            source,
            MessageType.CLUSTER_ANSWER,
            new ClusterSelector.Query(query.target(), recognized)::write);
      }
      case CLUSTER_ANSWER -> {
        selector.onAnswer(message.clusterId(), ClusterSelector.Query.read(body), nowNs);
        hasNewAnswer = true;
      }
      case CREATION_REQUEST -> {
        Request request = Request.read(body);
        Reply reply =
            new Reply(request.requestId(), request.target(), creator.onRequest(request, nowNs));
        channel.send(source, MessageType.CREATION_REPLY, reply::write);
      }
      case CREATION_QUERY -> {
        Query query = Query.read(body);
        Proposal record = query.creationRecord();
        if (record != null) {
          reporter.offerCreationRecord(record);
        }
        channel.send(source, MessageType.SEED_REPORT, reporter.createReport(query, nowNs)::write);
      }
      case SEED_REPORT -> creator.onReport(SeedReport.read(body));
      default -> throw new IllegalArgumentException("messageType=" + message.type());
    }
  }

  void doWork(long nowNs) {
    reporter.doWork();
    if (isCreationRequested && (localStatus == null || nowNs >= nextPollNs)) {
      repeatLocalRequest(nowNs);
    }
    creator.doWork(nowNs);
    if (register.getAccepted() == null
        && reporter.wasContacted()
        && (selector.sendQueries(nowNs) || hasNewAnswer)) {
      hasNewAnswer = false;
      selection = selector.selectCluster(nowNs);
      if (selection.clusterId() != 0) {
        channel.setClusterId(selection.clusterId());
      }
    }
    if (nowNs >= nextPollNs) {
      nextPollNs = nowNs + IDLE_INTERVAL_NS;
      view.setBootstrapProgress(view.wasAdmitted() ? null : describeProgress());
    }
  }

  private void repeatLocalRequest(long nowNs) {
    Request request =
        new Request(
            self.memberId(),
            self.address(),
            SeedAddresses.copyFrom(seeds),
            /* minUptimeNs= */ 0,
            Catalog.EMPTY);
    CreationStatus status = creator.onRequest(request, nowNs);
    if (status.isFinal()) {
      isCreationRequested = false;
    }
    localStatus = status;
  }

  /** Returns why this member is not in a cluster that has opened, or null if it is. */
  private @Nullable String describeProgress() {
    Proposal accepted = register.getAccepted();
    if (accepted != null) {
      String progress = creator.describeProgress();
      return progress == null && accepted.isCreationRecord()
          ? "the cluster was created, and opens once all of these members run: "
              + SeedList.describeAddresses(
                  accepted.voters().stream().map(voter -> voter.address()).toList())
          : progress;
    }
    if (channel.getClusterId() != 0) {
      return null;
    }
    String prefix = "data_directory=" + config.getDataDirectory() + " holds no cluster, and ";
    if (reporter.wasContacted()) {
      String obstacle = selection.obstacle();
      return prefix
          + (obstacle == null ? "no cluster has been confirmed by seeds=" + seeds : obstacle);
    }
    List<InetSocketAddress> names = seeds.getUnresolvedNames();
    return prefix
        + (view.wasAnswered() ? "none is known at seeds=" : "no member has answered at seeds=")
        + seeds
        + (names.isEmpty()
            ? ""
            : ", of which " + SeedList.describeAddresses(names) + " do not resolve")
        + ". If this cluster has run before, check that the data directories are mounted and start"
        + " its other members; do not run 'stategrid init', which would create a second, empty"
        + " cluster. Only a cluster that has never existed needs 'stategrid init'";
  }
}
