package io.stategrid.internal.cluster;

import static java.util.Objects.requireNonNullElse;

import io.stategrid.internal.cluster.ClusterSelector.Query;
import io.stategrid.internal.cluster.ClusterSelector.Selection;
import io.stategrid.internal.cluster.ControlChannel.MessageType;
import io.stategrid.internal.transport.Transport;
import java.net.InetSocketAddress;
import java.util.List;

/** Runs a {@link ClusterSelector} from outside the cluster. It never blocks. */
public final class SelectionClient {
  private final Transport transport;
  private final ControlChannel channel;
  private final ClusterSelector selector;
  private Selection selection = new Selection(0, null);

  public SelectionClient(Transport transport, SeedList seeds) {
    this.transport = transport;
    channel = new ControlChannel(transport);
    selector = new ClusterSelector(seeds, channel, null);
  }

  /**
   * Sends and receives. Returns true once a cluster is selected, or the seeds that answer know
   * none.
   */
  public boolean pollSelection(long nowNs) {
    channel.pollReplies(
        MessageType.CLUSTER_ANSWER,
        message -> selector.onAnswer(message.clusterId(), Query.read(message.body()), nowNs));
    selector.sendQueries(nowNs);
    transport.flush();
    selection = selector.selectCluster(nowNs);
    return hasCluster()
        || (hasAnswer() && selector.isSurveyComplete(nowNs) && !selector.hasSeenCluster());
  }

  public boolean hasCluster() {
    return selection.clusterId() != 0;
  }

  public boolean hasAnswer() {
    return !getAnsweringAddresses().isEmpty();
  }

  public List<InetSocketAddress> getAnsweringAddresses() {
    return selector.getAnsweringSeeds();
  }

  /** Returns why no cluster is selected, although a seed has answered. */
  public String describeProblem() {
    return requireNonNullElse(selection.obstacle(), "some seeds have not answered yet");
  }
}
