package io.stategrid.internal.cluster;

import static java.util.stream.Collectors.joining;

import io.stategrid.GridConfig;
import io.stategrid.internal.config.SettingParser;
import io.stategrid.internal.platform.AddressResolver;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * The configured seeds with their current addresses. A member without seeds is its own seed. It
 * never blocks, and allocates nothing if every seed is an IP literal.
 */
public final class SeedList {
  /**
   * One entry of the setting.
   *
   * @param addresses empty while the name does not resolve
   */
  private record Seed(InetSocketAddress configured, List<InetSocketAddress> addresses) {}

  private static final Comparator<InetSocketAddress> ADDRESS_ORDER =
      Comparator.comparing(
              (InetSocketAddress address) -> address.getAddress().getAddress(),
              Arrays::compareUnsigned)
          .thenComparingInt(InetSocketAddress::getPort);

  private static final int MAX_DESCRIBED_COUNT = 8;

  private final AddressResolver resolver;
  private final Class<?> addressFamily;
  private final boolean hasNames;
  private List<Seed> seeds;
  private List<InetSocketAddress> addresses;

  public SeedList(GridConfig config, AddressResolver resolver) {
    this(config, resolver, config.getAdvertisedAddress().getAddress().getClass());
  }

  /** Creates a list in which a name stands for its addresses of {@code addressFamily}, if any. */
  public SeedList(GridConfig config, AddressResolver resolver, Class<?> addressFamily) {
    this.resolver = resolver;
    InetSocketAddress ownAddress = config.getAdvertisedAddress();
    this.addressFamily = addressFamily;
    hasNames = config.getSeeds().stream().anyMatch(SettingParser::hasHostName);
    List<InetSocketAddress> configured =
        config.getSeeds().isEmpty() ? List.of(ownAddress) : config.getSeeds();
    seeds =
        configured.stream()
            .map(seed -> new Seed(seed, seed.isUnresolved() ? List.of() : List.of(seed)))
            .distinct()
            .toList();
    addresses = collectAddresses(seeds);
  }

  /** Returns the distinct addresses of all seeds, lowest first; the same list until they change. */
  public List<InetSocketAddress> getAddresses() {
    refreshNames();
    return addresses;
  }

  /** Returns whether the addresses can change. */
  boolean hasNames() {
    return hasNames;
  }

  /** Returns the seeds whose names have no address yet. */
  List<InetSocketAddress> getUnresolvedNames() {
    refreshNames();
    return seeds.stream().filter(seed -> seed.addresses().isEmpty()).map(Seed::configured).toList();
  }

  /** Lists the first of {@code addresses} for a message. */
  static String describeAddresses(Collection<InetSocketAddress> addresses) {
    int omittedCount = addresses.size() - MAX_DESCRIBED_COUNT;
    return addresses.stream()
        .limit(MAX_DESCRIBED_COUNT)
        .map(SettingParser::formatAddress)
        .collect(joining(", ", "[", omittedCount > 0 ? " and " + omittedCount + " more]" : "]"));
  }

  /** Lists the seeds as they are configured. */
  @Override
  public String toString() {
    return describeAddresses(seeds.stream().map(Seed::configured).toList());
  }

  private void refreshNames() {
    if (!hasNames) {
      return;
    }
    List<Seed> current = new ArrayList<>(seeds.size());
    for (Seed seed : seeds) {
      current.add(SettingParser.hasHostName(seed.configured()) ? resolveSeed(seed) : seed);
    }
    if (!current.equals(seeds)) {
      seeds = current;
      addresses = collectAddresses(current);
    }
  }

  /** A socket has one address family, so the other family's addresses of a name do not count. */
  private Seed resolveSeed(Seed seed) {
    List<InetSocketAddress> all = resolver.getAddresses(seed.configured());
    List<InetSocketAddress> ofFamily =
        all.stream().filter(address -> addressFamily.isInstance(address.getAddress())).toList();
    return all.isEmpty()
        ? seed
        : new Seed(
            seed.configured(),
            (ofFamily.isEmpty() ? all : ofFamily).stream().sorted(ADDRESS_ORDER).toList());
  }

  private static List<InetSocketAddress> collectAddresses(List<Seed> seeds) {
    return seeds.stream()
        .flatMap(seed -> seed.addresses().stream())
        .distinct()
        .sorted(ADDRESS_ORDER)
        .toList();
  }
}
