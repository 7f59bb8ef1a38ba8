package io.stategrid.cli.operator;

import io.stategrid.Grid;
import io.stategrid.GridConfig;
import io.stategrid.GridException;
import io.stategrid.MemberInfo;
import io.stategrid.MemberStatistics;
import io.stategrid.Table;
import io.stategrid.cli.launcher.FileTrees;
import io.stategrid.internal.cluster.CreationStatus;
import io.stategrid.internal.cluster.OperatorClient;
import io.stategrid.internal.cluster.OperatorCommand;
import io.stategrid.internal.cluster.OperatorView;
import io.stategrid.internal.config.SettingParser;
import io.stategrid.internal.node.EmbeddedGrid;
import io.stategrid.internal.node.StatisticsMessages;
import io.stategrid.internal.operator.SeedConnection;
import io.stategrid.internal.platform.Platforms;
import io.stategrid.internal.platform.RawMonotonicClock;
import io.stategrid.internal.transport.Transport;
import io.stategrid.risk.RiskModel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Talks to a cluster from outside it. Its files are in a private temporary directory. */
final class ClusterConnection implements AutoCloseable {
  /** How long a member may take to answer before it counts as silent. */
  private static final long REPLY_TIMEOUT_NS = 2_000_000_000;

  private static final long RETRY_INTERVAL_NS = 50_000_000;
  private static final long POLL_INTERVAL_NS = 1_000_000;

  private final SecureRandom random = new SecureRandom();
  private final Duration timeout;
  private final Path directory;
  private final GridConfig config;
  private final SeedConnection seedConnection;
  private final Thread shutdownHook = new Thread(this::releaseResources);
  private volatile @Nullable EmbeddedGrid member;

  /**
   * Prepares to contact the seeds of {@code settings}, or else the address of the member that they
   * describe.
   */
  ClusterConnection(
      GridConfig.Builder settings, @Nullable InetSocketAddress localAddress, Duration timeout)
      throws IOException {
    this.timeout = timeout;
    GridConfig memberConfig = settings.setDataDirectory(Path.of("unused")).build();
    seedConnection = new SeedConnection(memberConfig, timeout);
    List<InetSocketAddress> seeds = memberConfig.getSeeds();
    seeds = seeds.isEmpty() ? List.of(memberConfig.getAdvertisedAddress()) : seeds;
    InetSocketAddress address =
        localAddress != null ? localAddress : seedConnection.findLocalAddress();
    config =
        settings
            .setSeeds(seeds)
            .setBindAddress(address)
            .setAdvertisedAddress(address)
            .setHostName("operator-%08x".formatted(random.nextInt()))
            .setOwnPartitions(false)
            .setBusySpin(false)
            .setJoinTimeout(timeout)
            .setReadTimeout(timeout)
            .setUpdateTimeout(timeout)
            .build();
    directory = Files.createTempDirectory("stategrid-operator-");
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  GridConfig getConfig() {
    return config;
  }

  /** Returns the view of a member that has a coordinator, or failing that of any member. */
  OperatorView fetchView() {
    return sendCommand(OperatorCommand.GET_STATUS);
  }

  /** Returns a view that is not out of date, or throws. */
  OperatorView fetchCurrentView() {
    OperatorView view = fetchView();
    if (!view.hasCoordinator()) {
      throw new GridException("the cluster has no coordinator; see 'stategrid status'");
    }
    return view;
  }

  /** Sends {@code command} until a member with a coordinator answers, or 2 s after any answer. */
  OperatorView sendCommand(OperatorCommand command) {
    Transport transport = openTransport();
    try {
      List<InetSocketAddress> addresses = seedConnection.selectCluster(transport);
      OperatorClient client = new OperatorClient(transport, addresses, command, random.nextLong());
      long deadlineNs = getTimeNs() + timeout.toNanos();
      OperatorView view = null;
      while (getTimeNs() < deadlineNs && (view == null || !view.hasCoordinator())) {
        Platforms.sleepNs(POLL_INTERVAL_NS);
        view = client.pollView(getTimeNs());
        if (view != null || transport.getLastRefusal() != null) {
          deadlineNs = Math.min(deadlineNs, getTimeNs() + REPLY_TIMEOUT_NS);
        }
      }
      if (view == null) {
        throw new GridException(describeSilence(addresses, transport.getLastRefusal()));
      }
      return view;
    } finally {
      transport.close();
    }
  }

  /** See {@link SeedConnection#createCluster}. */
  CreationStatus createCluster(Consumer<String> progressListener) {
    try (Transport transport = openTransport()) {
      return seedConnection.createCluster(transport, progressListener);
    }
  }

  /** Returns the statistics, by member id, of those {@code members} that answer. */
  Map<Long, MemberStatistics> fetchStatistics(List<MemberInfo> members) {
    Map<Long, MemberStatistics> statistics = new HashMap<>();
    List<MemberInfo> silentMembers = new ArrayList<>(members);
    Transport transport = openTransport();
    try {
      long deadlineNs = getTimeNs() + REPLY_TIMEOUT_NS;
      for (long nextSendNs = 0; !silentMembers.isEmpty() && getTimeNs() < deadlineNs; ) {
        if (getTimeNs() >= nextSendNs) {
          nextSendNs = getTimeNs() + RETRY_INTERVAL_NS;
          silentMembers.forEach(
              silent -> StatisticsMessages.sendRequest(transport, silent.address()));
        }
        transport.flush();
        Platforms.sleepNs(POLL_INTERVAL_NS);
        transport.poll((memberId, buffer, offset, length) -> {
          MemberStatistics reply = StatisticsMessages.decodeReply(buffer, offset, length);
          if (reply != null && silentMembers.removeIf(silent -> silent.memberId() == memberId)) {
            statistics.put(memberId, reply);
          }
        });
      }
      return statistics;
    } finally {
      transport.close();
    }
  }

  /**
   * Starts a member that owns no partitions and copies only {@code copiedTables}, without waiting
   * for its admission. It leaves when this connection closes.
   */
  EmbeddedGrid startMember(Table<?>... copiedTables) {
    OperatorView view = fetchCurrentView();
    GridConfig memberConfig =
        new RiskModel()
            .registerWith(config.toBuilder())
            .setHostName(chooseHostName(view))
            .setDataDirectory(directory.resolve("data"))
            .setSharedMemoryDirectory(directory)
            .setPartitionCount(view.status().partitions().size())
            .setRequiredBackups(view.requiredBackups())
            .setInitialHostCount(view.requiredBackups() + 1)
            .setCopiedTables(Stream.of(copiedTables).map(Table::getName).toList())
            .build();
    EmbeddedGrid grid = EmbeddedGrid.start(memberConfig, Platforms.openNative(memberConfig));
    member = grid;
    return grid;
  }

  /** Starts a member as {@link #startMember} does, and waits until every partition is readable. */
  Grid joinCluster(Table<?>... copiedTables) {
    EmbeddedGrid grid = startMember(copiedTables);
    grid.awaitReady();
    return grid;
  }

  @Override
  public void close() {
    releaseResources();
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
  }

  private synchronized void releaseResources() {
    try {
      EmbeddedGrid grid = member;
      if (grid != null) {
        grid.close();
      }
    } finally {
      seedConnection.close();
      FileTrees.deleteTree(directory);
    }
  }

  /** A development cluster admits only processes of its voter's host. */
  private String chooseHostName(OperatorView view) {
    List<MemberInfo> voters = view.status().members().stream().filter(MemberInfo::isVoter).toList();
    return view.requiredBackups() == 0 && voters.size() == 1
        ? voters.getFirst().hostName()
        : config.getHostName();
  }

  private Transport openTransport() {
    return seedConnection.openTransport(config.getBindAddress());
  }

  private String describeSilence(List<InetSocketAddress> addresses, @Nullable String refusal) {
    return refusal != null
        ? refusal
        : "no member at %s answered within timeout=%s"
            .formatted(
                addresses.stream().map(SettingParser::formatAddress).toList(),
                SettingParser.formatDuration(timeout));
  }

  private static long getTimeNs() {
    return RawMonotonicClock.INSTANCE.getTimeNs();
  }
}
