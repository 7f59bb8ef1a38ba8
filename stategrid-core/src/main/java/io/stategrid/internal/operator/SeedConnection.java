package io.stategrid.internal.operator;

import io.stategrid.GridConfig;
import io.stategrid.GridException;
import io.stategrid.internal.catalog.Catalog;
import io.stategrid.internal.catalog.CatalogChange;
import io.stategrid.internal.cluster.CatalogClient;
import io.stategrid.internal.cluster.CreationClient;
import io.stategrid.internal.cluster.CreationStatus;
import io.stategrid.internal.cluster.SeedList;
import io.stategrid.internal.cluster.SelectionClient;
import io.stategrid.internal.config.SettingParser;
import io.stategrid.internal.platform.Platforms;
import io.stategrid.internal.platform.RawMonotonicClock;
import io.stategrid.internal.platform.SegmentingEndpoint;
import io.stategrid.internal.platform.SystemResolver;
import io.stategrid.internal.transport.HostTransport;
import io.stategrid.internal.transport.Transport;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.UnsupportedAddressTypeException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.agrona.collections.MutableLong;
import org.jspecify.annotations.Nullable;

/**
 * Contacts the seeds of a member's configuration, or without seeds that member. It uses neither the
 * member's address nor its directories. Each method throws a {@link GridException} at the timeout,
 * or if the calling thread is interrupted.
 */
public final class SeedConnection implements AutoCloseable {
  private static final long POLL_INTERVAL_NS = 1_000_000;
  private static final long PROGRESS_INTERVAL_NS = 1_000_000_000;

  /** How long a refusal or a conflict between seeds may last before it ends the operation. */
  private static final long OBSTACLE_TIMEOUT_NS = 2_000_000_000;

  /** Asks the routing table. */
  interface RouteFinder {
    /**
     * Returns a free local address that leads to {@code seed}, on {@code source} if that is set.
     */
    @Nullable InetSocketAddress findRoute(@Nullable InetAddress source, InetSocketAddress seed);
  }

  private final SecureRandom random = new SecureRandom();
  private final SystemResolver resolver = new SystemResolver();
  private final GridConfig config;
  private final SeedList seeds;
  private final Duration timeout;
  private List<InetSocketAddress> clusterAddresses = List.of();
  private long obstacleDeadlineNs;

  public SeedConnection(GridConfig config, Duration timeout) {
    Platforms.requireSupportedRuntime();
    this.config = config;
    this.timeout = timeout;
    seeds = new SeedList(config, resolver);
  }

  /** Returns a free port on the interface that leads to the seeds. It sends nothing to them. */
  public InetSocketAddress findLocalAddress() {
    if (!waitUntil(() -> !seeds.getAddresses().isEmpty())) {
      throw createTimeoutError("none of seeds=" + seeds + " resolves to an address");
    }
    return selectLocalAddress(seeds.getAddresses(), SeedConnection::findRoute);
  }

  /** A seed may have no route, or one from a loopback address, which reaches no other seed. */
  static InetSocketAddress selectLocalAddress(
      List<InetSocketAddress> seedAddresses, RouteFinder routes) {
    Map<InetAddress, InetSocketAddress> candidates = new LinkedHashMap<>();
    for (InetSocketAddress seed : seedAddresses) {
      InetSocketAddress local = routes.findRoute(null, seed);
      if (local != null) {
        candidates.putIfAbsent(local.getAddress(), local);
      }
    }
    return candidates.values().stream()
        .max(
            Comparator.comparingLong(local ->
                seedAddresses.stream()
                    .filter(seed -> routes.findRoute(local.getAddress(), seed) != null)
                    .count()))
        .orElseThrow(() ->
            new GridException(
                "no route leads to any of seeds="
                    + seedAddresses.stream().map(SettingParser::formatAddress).toList()));
  }

  private static @Nullable InetSocketAddress findRoute(
      @Nullable InetAddress source, InetSocketAddress seed) {
    try (DatagramSocket socket = new DatagramSocket(0, source)) {
      socket.connect(seed);
      return new InetSocketAddress(socket.getLocalAddress(), socket.getLocalPort());
    } catch (IOException | UnsupportedAddressTypeException _) {
      return null;
    }
  }

  /** Returns the addresses of the seeds that have been resolved so far. */
  public List<InetSocketAddress> getSeedAddresses() {
    return seeds.getAddresses();
  }

  /** Opens a transport on {@code localAddress}, which the caller must close. */
  public Transport openTransport(InetSocketAddress localAddress) {
    if (config.getClusterSecret() == null) {
      // Repeats the check that only a loopback address may be bound without a secret.
      config.toBuilder().setBindAddress(localAddress).build();
    }
    return new HostTransport(
        config,
        random.nextLong(1, Long.MAX_VALUE),
        RawMonotonicClock.INSTANCE,
        SegmentingEndpoint.open(localAddress),
        new PrivateRings(random.nextLong() | 1));
  }

  /**
   * Returns the seed addresses to which a command may be sent: they answer, and none of them for a
   * foreign cluster. They may know no cluster at all.
   */
  public List<InetSocketAddress> selectCluster(Transport transport) {
    if (!clusterAddresses.isEmpty()) {
      return clusterAddresses;
    }
    SelectionClient client = new SelectionClient(transport, seeds);
    waitUntil(() ->
        client.pollSelection(getTimeNs())
            || hasLastingObstacle(client.hasAnswer() || transport.getLastRefusal() != null));
    if (!client.pollSelection(getTimeNs())) {
      if (client.hasAnswer()) {
        throw new GridException(client.describeProblem());
      }
      String refusal = transport.getLastRefusal();
      throw new GridException(
          refusal != null
              ? refusal
              : "no member at %s answered within timeout=%s"
                  .formatted(seeds, SettingParser.formatDuration(timeout)));
    }
    if (client.hasCluster()) {
      clusterAddresses = client.getAnsweringAddresses();
    }
    return client.getAnsweringAddresses();
  }

  /**
   * Asks the seeds to create a cluster, and returns a final status.
   *
   * @param progressListener receives what the creation waits for, once a second
   */
  public CreationStatus createCluster(Transport transport, Consumer<String> progressListener) {
    CreationClient client = new CreationClient(transport, seeds, random.nextLong());
    MutableLong nextReportNs = new MutableLong(getTimeNs() + PROGRESS_INTERVAL_NS);
    waitUntil(() -> {
      CreationStatus status = client.pollStatus(getTimeNs());
      if (!status.isFinal() && getTimeNs() >= nextReportNs.get()) {
        nextReportNs.set(getTimeNs() + PROGRESS_INTERVAL_NS);
        progressListener.accept(status.description());
      }
      return status.isFinal() || hasLastingObstacle(transport.getLastRefusal() != null);
    });
    CreationStatus status = client.pollStatus(getTimeNs());
    if (status.isFinal()) {
      return status;
    }
    String refusal = transport.getLastRefusal();
    throw refusal != null ? new GridException(refusal) : createTimeoutError(status.description());
  }

  /**
   * Returns the committed catalog, once it has {@code change} if that is not null.
   *
   * @throws IllegalArgumentException if the catalog lacks what the change refers to
   */
  public Catalog requestCatalog(Transport transport, @Nullable CatalogChange change) {
    CatalogClient client =
        new CatalogClient(transport, selectCluster(transport), change, random.nextLong());
    if (!waitUntil(() -> client.pollCatalog(getTimeNs()) != null)) {
      throw createTimeoutError(
          "no coordinator has "
              + (change == null
                  ? "answered"
                  : "confirmed the change, which may still take effect"));
    }
    return Objects.requireNonNull(client.pollCatalog(getTimeNs()));
  }

  @Override
  public void close() {
    resolver.close();
  }

  private boolean hasLastingObstacle(boolean hasObstacle) {
    if (!hasObstacle) {
      obstacleDeadlineNs = getTimeNs() + OBSTACLE_TIMEOUT_NS;
    }
    return getTimeNs() > obstacleDeadlineNs;
  }

  private boolean waitUntil(BooleanSupplier condition) {
    long deadlineNs = getTimeNs() + timeout.toNanos();
    obstacleDeadlineNs = getTimeNs() + OBSTACLE_TIMEOUT_NS;
    while (!condition.getAsBoolean()) {
      if (Thread.currentThread().isInterrupted()) {
        throw new GridException("interrupted while waiting for seeds=" + seeds);
      }
      if (getTimeNs() > deadlineNs) {
        return false;
      }
      LockSupport.parkNanos(POLL_INTERVAL_NS);
    }
    return true;
  }

  private GridException createTimeoutError(String cause) {
    return new GridException(
        "timeout=%s has passed: %s".formatted(SettingParser.formatDuration(timeout), cause));
  }

  private static long getTimeNs() {
    return RawMonotonicClock.INSTANCE.getTimeNs();
  }
}
