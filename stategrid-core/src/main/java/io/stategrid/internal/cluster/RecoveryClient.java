package io.stategrid.internal.cluster;

import io.stategrid.internal.cluster.ControlChannel.EncodedMessage;
import io.stategrid.internal.cluster.ControlChannel.MessageType;
import io.stategrid.internal.transport.Transport;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The operator's side of a {@link VoterRecovery}. It collects the reports of the seeds and of every
 * process that they lead to, and then delivers the order. It never blocks: the caller polls it.
 */
public final class RecoveryClient {
  private static final long RETRY_INTERVAL_NS = 100_000_000;

  /**
   * The search ends after this long without a new answer. A member takes over a second to give up
   * its coordinator, and about as long to contact each seed.
   */
  private static final long QUIET_PERIOD_NS = 2_000_000_000;

  private final Transport transport;
  private final ControlChannel channel;
  private final Set<InetSocketAddress> addresses;
  private final Map<InetSocketAddress, RecoveryReport> reportsByAddress = new LinkedHashMap<>();
  private long nextSendNs = Long.MIN_VALUE;
  private long lastNewsNs;
  private boolean hasNews = true;

  /** Creates a client that starts its search at {@code seeds}. */
  public RecoveryClient(Transport transport, Collection<InetSocketAddress> seeds) {
    this.transport = transport;
    channel = new ControlChannel(transport);
    addresses = new LinkedHashSet<>(seeds);
  }

  /** Sends and receives. Returns the reports once no more arrive, and null until then. */
  public @Nullable List<RecoveryReport> pollReports(long nowNs) {
    if (pollMessages(nowNs)) {
      for (InetSocketAddress address : addresses) {
        RecoveryReport report = reportsByAddress.get(address);
        if (report == null || report.hasCoordinator()) {
          channel.send(address, MessageType.RECOVERY_QUERY, _ -> {});
        }
      }
    }
    transport.flush();
    return nowNs - lastNewsNs < QUIET_PERIOD_NS ? null : List.copyOf(reportsByAddress.values());
  }

  /** Repeats {@code order}, and returns the addresses of its members that have not applied it. */
  public List<InetSocketAddress> pollOrder(RecoveryOrder order, long nowNs) {
    boolean isSendDue = pollMessages(nowNs);
    List<InetSocketAddress> pendingAddresses =
        reportsByAddress.values().stream()
            .filter(report -> order.memberIds().contains(report.sender().memberId()))
            .filter(report -> !order.isAppliedBy(report))
            .map(report -> report.sender().address())
            .toList();
    if (isSendDue) {
      EncodedMessage frames = channel.encode(MessageType.RECOVERY_ORDER, order::write);
      pendingAddresses.forEach(address -> channel.send(address, frames));
    }
    transport.flush();
    return pendingAddresses;
  }

  /** Returns whether it is time to send. */
  private boolean pollMessages(long nowNs) {
    channel.pollReplies(
        MessageType.RECOVERY_REPORT, message -> onReport(RecoveryReport.read(message.body())));
    if (hasNews) {
      hasNews = false;
      lastNewsNs = nowNs;
    }
    boolean isSendDue = nowNs >= nextSendNs;
    if (isSendDue) {
      nextSendNs = nowNs + RETRY_INTERVAL_NS;
    }
    return isSendDue;
  }

  private void onReport(RecoveryReport report) {
    hasNews |= reportsByAddress.put(report.sender().address(), report) == null;
    addresses.addAll(report.contacts());
  }
}
