package io.stategrid.internal.operator;

import io.stategrid.internal.cluster.OperatorClient;
import io.stategrid.internal.cluster.OperatorCommand;
import io.stategrid.internal.cluster.SeedList;
import io.stategrid.internal.transport.Transport;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Asks the seeds, over one IP version, which version their cluster uses. It never blocks. */
final class SeedProbe implements AutoCloseable {
  private final Transport transport;
  private final InetAddress localAddress;
  private final SeedList seeds;
  private final long requestId;
  private List<InetSocketAddress> targets;
  private OperatorClient client;
  private @Nullable InetAddress answer;

  /** Takes ownership of {@code transport}, which is bound to {@code localAddress}. */
  SeedProbe(Transport transport, InetAddress localAddress, SeedList seeds, long requestId) {
    this.transport = transport;
    this.localAddress = localAddress;
    this.seeds = seeds;
    this.requestId = requestId;
    targets = seeds.getAddresses();
    client = new OperatorClient(transport, targets, OperatorCommand.GET_STATUS, requestId);
  }

  /** Returns an address with the cluster's IP version, or null until a seed answers or refuses. */
  @Nullable InetAddress pollAddress(long nowNs) {
    if (answer != null) {
      return answer;
    }
    if (!targets.equals(seeds.getAddresses())) {
      targets = seeds.getAddresses();
      client = new OperatorClient(transport, targets, OperatorCommand.GET_STATUS, requestId);
    }
    client.pollView(nowNs);
    InetSocketAddress responderAddress = client.getResponderAddress();
    if (responderAddress != null) {
      // A member that binds the IPv6 wildcard answers over both versions, but advertises one.
      answer = responderAddress.getAddress();
    } else if (transport.getLastRefusal() != null) {
      answer = localAddress;
    }
    return answer;
  }

  @Override
  public void close() {
    transport.close();
  }
}
