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
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.UnsupportedAddressTypeException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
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

  /** How long the seeds may be silent over IPv4 before they are also asked over IPv6. */
  private static final long FALLBACK_DELAY_NS = 1_000_000_000;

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
  private final Duration timeout;
  private SeedList seeds;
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
    awaitSeedAddress();
    InetSocketAddress local = selectLocalAddress(seeds.getAddresses(), SeedConnection::findRoute);
    setAddressFamily(local.getAddress());
    return local;
  }

  /** Makes each name stand for its addresses with the IP version of {@code localAddress}. */
  public void setAddressFamily(InetAddress localAddress) {
    seeds = new SeedList(config, resolver, localAddress.getClass());
  }

  /**
   * Works as {@link #findLocalAddress}, but first asks the seeds for their IP version if their
   * names have both. That is unnecessary if the configuration has another address than the default.
   */
  public InetSocketAddress negotiateLocalAddress() {
    GridConfig defaults = GridConfig.builder().setDataDirectory(config.getDataDirectory()).build();
    if (config.getAdvertisedAddress().equals(defaults.getAdvertisedAddress())) {
      awaitSeedAddress();
      SeedList otherSeeds = new SeedList(config, resolver, Inet6Address.class);
      if (!otherSeeds.getAddresses().equals(seeds.getAddresses()) && isUsable(otherSeeds)) {
        if (isUsable(seeds)) {
          setAddressFamily(probeSeeds(List.of(seeds, otherSeeds)));
        } else {
          seeds = otherSeeds;
        }
      }
    }
    return findLocalAddress();
  }

  private void awaitSeedAddress() {
    if (!waitUntil(() -> !seeds.getAddresses().isEmpty())) {
      throw createTimeoutError("none of seeds=" + seeds + " resolves to an address");
    }
  }

  private boolean isUsable(SeedList candidates) {
    return candidates.getAddresses().stream()
        .map(seed -> findRoute(null, seed))
        .anyMatch(local -> local != null && mayBind(local));
  }

  private boolean mayBind(InetSocketAddress localAddress) {
    try {
      checkBindAddress(localAddress);
      return true;
    } catch (IllegalArgumentException _) {
      return false;
    }
  }

  /** Repeats the check that only a loopback address may be bound without a secret. */
  private void checkBindAddress(InetSocketAddress localAddress) {
    if (config.getClusterSecret() == null) {
      config.toBuilder().setBindAddress(localAddress).build();
    }
  }

  /** Returns an address with the IP version of the first member that answers, or refuses. */
  private InetAddress probeSeeds(List<SeedList> candidates) {
    List<SeedProbe> probes = new ArrayList<>();
    long startNs = getTimeNs();
    try {
      boolean hasAnswer =
          waitUntil(() -> {
            if (probes.size() < candidates.size()
                && getTimeNs() - startNs >= probes.size() * FALLBACK_DELAY_NS) {
              SeedList next = candidates.get(probes.size());
              InetSocketAddress local =
                  selectLocalAddress(next.getAddresses(), SeedConnection::findRoute);
              probes.add(
                  new SeedProbe(openTransport(local), local.getAddress(), next, random.nextLong()));
            }
            return probes.stream().anyMatch(probe -> probe.pollAddress(getTimeNs()) != null);
          });
      if (!hasAnswer) {
        throw createSilenceError();
      }
      return probes.stream()
          .map(probe -> probe.pollAddress(getTimeNs()))
          .filter(Objects::nonNull)
          .findFirst()
          .orElseThrow();
    } finally {
      probes.forEach(SeedProbe::close);
    }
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
    checkBindAddress(localAddress);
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
      throw refusal != null ? new GridException(refusal) : createSilenceError();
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
  public CreationStatus createCluster(
      Transport transport, Catalog catalog, Consumer<String> progressListener) {
    if (config.getClusterId() != null) {
      return new CreationStatus(
          CreationStatus.Kind.EXISTS,
          "a cluster exists already: the settings have cluster_id=" + config.getClusterId());
    }
    CreationClient client = new CreationClient(transport, seeds, random.nextLong(), catalog);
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

  private GridException createSilenceError() {
    return new GridException(
        "no member at %s answered within timeout=%s%s"
            .formatted(seeds, SettingParser.formatDuration(timeout), describeDefaultSeed()));
  }

  /** Returns a suffix for an error, or "" if the settings have seeds. */
  public String describeDefaultSeed() {
    return config.getSeeds().isEmpty()
        ? "; the settings have no seeds, so that is the default address"
        : "";
  }

  private GridException createTimeoutError(String cause) {
    return new GridException(
        "timeout=%s has passed: %s".formatted(SettingParser.formatDuration(timeout), cause));
  }

  private static long getTimeNs() {
    return RawMonotonicClock.INSTANCE.getTimeNs();
  }
}
