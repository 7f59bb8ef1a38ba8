package io.stategrid.cli.operator;

import io.stategrid.Grid;
import io.stategrid.GridConfig;
import io.stategrid.GridException;
import io.stategrid.MemberInfo;
import io.stategrid.Table;
import io.stategrid.internal.catalog.Catalog;
import io.stategrid.internal.catalog.CatalogChange;
import io.stategrid.internal.cluster.ClusterState;
import io.stategrid.internal.cluster.CreationStatus;
import io.stategrid.internal.cluster.LossAcceptance;
import io.stategrid.internal.cluster.Member;
import io.stategrid.internal.cluster.OperatorClient;
import io.stategrid.internal.cluster.OperatorCommand;
import io.stategrid.internal.cluster.OperatorView;
import io.stategrid.internal.config.SettingParser;
import io.stategrid.internal.node.EmbeddedGrid;
import io.stategrid.internal.node.Node;
import io.stategrid.internal.operator.SeedConnection;
import io.stategrid.internal.platform.Platforms;
import io.stategrid.internal.platform.RawMonotonicClock;
import io.stategrid.internal.transport.Peer;
import io.stategrid.internal.transport.Transport;
import io.stategrid.risk.Position;
import io.stategrid.risk.RiskModel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Talks to a cluster from outside it. Its files are in a private temporary directory. */
final class ClusterConnection implements AutoCloseable {
  /** How long a member may take to answer before it counts as silent. */
  private static final long REPLY_TIMEOUT_NS = 2_000_000_000;

  private static final String NO_MODEL_MESSAGE =
      "no member of the cluster has registered the risk model";

  static final String RESTORE_MESSAGE =
      "the cluster is closed until 'stategrid init --from-backup' has finished; repeat that command"
          + " if it was interrupted";

  static final String HOST_NAME_PREFIX = Peer.COMMAND_HOST_NAME_PREFIX;
  private static final long POLL_INTERVAL_NS = 1_000_000;

  private final SecureRandom random = new SecureRandom();
  private final Duration timeout;
  private final Path directory;
  private final GridConfig userConfig;
  private final @Nullable InetSocketAddress localAddress;
  private final CommandAddress directAddress;
  private final GridConfig config;
  private final SeedConnection seedConnection;
  private final Thread shutdownHook = new Thread(this::releaseResources);
  private volatile @Nullable EmbeddedGrid member;
  private volatile boolean isClosing;
  private @Nullable Transport transport;
  private CommandAddress memberAddress;
  private Duration maxReadSkew = Duration.ZERO;

  /**
   * Prepares to contact the seeds of {@code settings}, or else the address of the member that they
   * describe.
   */
  ClusterConnection(
      GridConfig.Builder settings, @Nullable InetSocketAddress localAddress, Duration timeout)
      throws IOException {
    this.timeout = timeout;
    userConfig = settings.setDataDirectory(Path.of("unused")).build();
    seedConnection = new SeedConnection(userConfig, timeout);
    List<InetSocketAddress> seeds = userConfig.getSeeds();
    seeds = seeds.isEmpty() ? List.of(userConfig.getAdvertisedAddress()) : seeds;
    this.localAddress = localAddress;
    directAddress = CommandAddress.findDirectAddress(localAddress, seedConnection);
    memberAddress = directAddress;
    config =
        directAddress
            .applyTo(settings)
            .setSeeds(seeds)
            .setHostName(HOST_NAME_PREFIX + "%08x".formatted(random.nextInt()))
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

  /** Returns the view of the member at {@code address}, or null after {@code replyTimeout}. */
  @Nullable OperatorView findView(InetSocketAddress address, Duration replyTimeout) {
    OperatorClient client =
        new OperatorClient(
            getTransport(), List.of(address), OperatorCommand.GET_STATUS, random.nextLong());
    return pollView(client, replyTimeout.toNanos(), 0);
  }

  /** Returns the cluster's state as its members confirm it now. */
  ClusterSurvey surveyCluster() throws InterruptedException {
    return ClusterSurveyor.surveyCluster(this);
  }

  /** Sends {@code command} until a member with a coordinator answers, or 2 s after any answer. */
  OperatorView sendCommand(OperatorCommand command) {
    List<InetSocketAddress> addresses = selectSeeds();
    return awaitView(
        new OperatorClient(getTransport(), addresses, command, random.nextLong()), addresses);
  }

  /** Sends {@code acceptance} as {@link #sendCommand} sends a command. */
  void acceptLoss(LossAcceptance acceptance) {
    List<InetSocketAddress> addresses = selectSeeds();
    awaitView(
        new OperatorClient(getTransport(), addresses, acceptance, random.nextLong()), addresses);
  }

  private OperatorView awaitView(OperatorClient client, List<InetSocketAddress> addresses) {
    OperatorView view = pollView(client, timeout.toNanos(), REPLY_TIMEOUT_NS);
    if (view == null) {
      throw new GridException(describeSilence(addresses, getTransport().getLastRefusal()));
    }
    return view;
  }

  /** See {@link SeedConnection#createCluster}. */
  CreationStatus createCluster(Catalog catalog, Consumer<String> progressListener) {
    return seedConnection.createCluster(getTransport(), catalog, progressListener);
  }

  /** Returns the addresses of the seeds that answer, none of them for a foreign cluster. */
  List<InetSocketAddress> selectSeeds() {
    return seedConnection.selectCluster(getTransport());
  }

  /** See {@link SeedConnection#requestCatalog}. It closes the member, if one is running. */
  Catalog requestCatalog(@Nullable CatalogChange change) {
    closeMember();
    return seedConnection.requestCatalog(getTransport(), change);
  }

  /** Returns the retention that is in force for {@code tableName}. */
  Duration fetchRetention(String tableName) {
    return requestCatalog(null).toClusterCatalog().tables().stream()
        .filter(table -> table.name().equals(tableName))
        .flatMap(table -> Stream.ofNullable(table.retention()))
        .findFirst()
        .orElseThrow(() -> new GridException(NO_MODEL_MESSAGE));
  }

  /** Returns the transport of this command. It is closed while the command runs a member. */
  Transport getTransport() {
    if (transport == null) {
      transport = seedConnection.openTransport(config.getBindAddress());
    }
    return transport;
  }

  /**
   * Starts a member that owns no partitions and copies only {@code copiedTables}, without waiting
   * for its admission. It takes the cluster's settings and declares no retention, so it fits any
   * retention. It leaves when this connection closes, or starts another.
   */
  EmbeddedGrid startMember(Table<?>... copiedTables) {
    return startMember(this::createRiskBuilder, copiedTables);
  }

  /**
   * Starts a member as {@link #startMember} does, which declares no table and so fits any cluster.
   */
  EmbeddedGrid startEmptyMember() {
    return startMember(this::createOpenBuilder);
  }

  /** Works as {@link #startEmptyMember} does, in a cluster that is being restored. */
  EmbeddedGrid startRestoringMember() {
    return startMember(this::createBuilder);
  }

  private EmbeddedGrid startMember(
      Function<Catalog, GridConfig.Builder> builderFactory, Table<?>... copiedTables) {
    closeMember();
    OperatorView view = fetchViewWithCoordinator();
    closeTransport();
    List<InetSocketAddress> memberAddresses = new ArrayList<>(config.getSeeds());
    view.status().members().stream()
        .filter(other -> !other.hostName().startsWith(HOST_NAME_PREFIX))
        .forEach(other -> memberAddresses.add(other.address()));
    memberAddress = directAddress.applyPortMapping(userConfig, localAddress, memberAddresses);
    GridConfig memberConfig =
        memberAddress
            .applyTo(builderFactory.apply(view.catalog()))
            .setHostName(chooseHostName(view))
            .setDataDirectory(directory.resolve("data-" + random.nextLong(Long.MAX_VALUE)))
            .setSharedMemoryDirectory(directory)
            .setPartitionCount(view.status().partitions().size())
            .setRequiredBackups(view.requiredBackups())
            .setInitialHostCount(view.requiredBackups() + 1)
            .setCopiedTables(Stream.of(copiedTables).map(Table::getName).toList())
            .build();
    maxReadSkew = memberConfig.getMaxStaleness().plus(memberConfig.getMaxReadLead());
    EmbeddedGrid grid = EmbeddedGrid.start(memberConfig, Platforms.openNative(memberConfig));
    member = grid;
    return grid;
  }

  /** Starts a member as {@link #startMember} does, and waits until every partition is readable. */
  Grid joinCluster(Table<?>... copiedTables) throws InterruptedException {
    return awaitReady(startMember(copiedTables));
  }

  /** Waits until {@code grid} knows the catalog, but not for any partition. */
  void awaitAdmission(EmbeddedGrid grid) throws InterruptedException {
    long deadlineNs = getTimeNs() + timeout.toNanos();
    while (!grid.callAgent(() -> isAdmitted(grid.getNode()))) {
      if (getTimeNs() > deadlineNs) {
        throw diagnoseTimeout("could not join the cluster", _ -> false);
      }
      grid.awaitProgress();
    }
  }

  private static boolean isAdmitted(Node node) {
    ClusterState state = node.getHostCopy().getPrimaries().getClusterState();
    Member self = state == null ? null : state.findMember(node.getMemberId());
    return self != null && self.hasCallerId();
  }

  /** Waits until every partition is readable, and returns {@code grid}. */
  EmbeddedGrid awaitReady(EmbeddedGrid grid) throws InterruptedException {
    try {
      grid.awaitReady();
    } catch (GridException e) {
      throw grid.isRefused() ? e : diagnoseTimeout("could not join the cluster", _ -> true);
    }
    return grid;
  }

  /** Returns by how much the reads of two processes may differ, once a member has been started. */
  Duration getMaxReadSkew() {
    return maxReadSkew;
  }

  /**
   * Closes the member, and returns an error that says why it could not read in time.
   *
   * @param isNeeded selects the ids of the partitions that it tried to read
   */
  GridException diagnoseTimeout(String failure, IntPredicate isNeeded) throws InterruptedException {
    closeMember();
    List<String> causes = ClusterProblems.listBlockingCauses(surveyCluster(), isNeeded);
    String cause;
    if (!causes.isEmpty()) {
      cause = causes.getFirst() + "; see 'stategrid status'";
    } else {
      cause =
          ("the cluster is available, so either the timeout is too short or its members cannot send"
               + " to this command at %s. Behind a firewall or a port mapping, pass --local-address"
               + " and --set advertised_address with a port that no member uses")
              .formatted(SettingParser.formatAddress(memberAddress.advertisedAddress()));
    }
    return new GridException(
        "%s within timeout=%s: %s"
            .formatted(failure, SettingParser.formatDuration(timeout), cause));
  }

  @Override
  public void close() {
    closeTransport();
    releaseResources();
    try {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    } catch (IllegalStateException _) {
      // A signal has begun the shutdown.
    }
  }

  /** Returns whether a signal or {@link #close} is ending the member, so that its calls fail. */
  boolean isClosing() {
    return isClosing;
  }

  private synchronized void releaseResources() {
    isClosing = true;
    try {
      closeMember();
    } finally {
      seedConnection.close();
      FileTrees.deleteTree(directory);
    }
  }

  /** Returns this command's settings, with the cluster's own. */
  private GridConfig.Builder createBuilder(Catalog catalog) {
    if (!catalog.isEstablished()) {
      throw new GridException("the cluster has admitted no member yet; see 'stategrid status'");
    }
    GridConfig.Builder builder = config.toBuilder();
    catalog.getSettings().forEach(builder::set);
    return builder;
  }

  private GridConfig.Builder createOpenBuilder(Catalog catalog) {
    if (catalog.getRestoreId() != 0) {
      throw new GridException(RESTORE_MESSAGE);
    }
    return createBuilder(catalog);
  }

  /** Adds the risk model's copied tables. */
  private GridConfig.Builder createRiskBuilder(Catalog catalog) {
    GridConfig.Builder builder = createOpenBuilder(catalog);
    if (!catalog.hasTable(Position.TABLE.getId())) {
      throw new GridException(NO_MODEL_MESSAGE);
    }
    List<Table<?>> tables = new RiskModel().registerWith(config.toBuilder()).build().getTables();
    tables.stream().filter(Table::isCopied).forEach(builder::addTable);
    return builder;
  }

  /** A coordinator that has just restarted is not in the member list for a moment. */
  private OperatorView fetchViewWithCoordinator() {
    for (long deadlineNs = getTimeNs() + timeout.toNanos(); getTimeNs() < deadlineNs; ) {
      OperatorView view = fetchView();
      if (!view.hasCoordinator()) {
        break;
      }
      if (findCoordinator(view).isPresent()) {
        return view;
      }
    }
    throw new GridException("the cluster has no coordinator; see 'stategrid status'");
  }

  /** A development cluster admits only processes of its voter's host. */
  private String chooseHostName(OperatorView view) {
    return view.requiredBackups() == 0 && view.voterGroups().getFirst().size() == 1
        ? findCoordinator(view).orElseThrow().hostName()
        : config.getHostName();
  }

  private static Optional<MemberInfo> findCoordinator(OperatorView view) {
    return view.status().members().stream()
        .filter(other -> other.memberId() == view.status().coordinatorMemberId())
        .findFirst();
  }

  private void closeMember() {
    EmbeddedGrid grid = member;
    if (grid != null) {
      grid.close();
    }
  }

  private void closeTransport() {
    if (transport != null) {
      transport.close();
      transport = null;
    }
  }

  /** After the first answer, waits for at most {@code graceNs} for one with a coordinator. */
  private @Nullable OperatorView pollView(OperatorClient client, long timeoutNs, long graceNs) {
    long deadlineNs = getTimeNs() + timeoutNs;
    OperatorView view = null;
    while (getTimeNs() < deadlineNs && (view == null || !view.hasCoordinator())) {
      Platforms.sleepNs(POLL_INTERVAL_NS);
      view = client.pollView(getTimeNs());
      if (view != null) {
        deadlineNs = Math.min(deadlineNs, getTimeNs() + graceNs);
      }
    }
    return view;
  }

  private String describeSilence(List<InetSocketAddress> addresses, @Nullable String refusal) {
    return refusal != null
        ? refusal
        : "no member at %s answered within timeout=%s%s"
            .formatted(
                addresses.stream().map(SettingParser::formatAddress).toList(),
                SettingParser.formatDuration(timeout),
                seedConnection.describeDefaultSeed());
  }

  private static long getTimeNs() {
    return RawMonotonicClock.INSTANCE.getTimeNs();
  }
}
