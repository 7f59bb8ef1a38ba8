package io.stategrid.testkit.simulation.seeded;

import io.stategrid.GridConfig;
import io.stategrid.testkit.simulation.SimulatedHost;
import io.stategrid.testkit.simulation.SimulatedProcess;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Which processes of a run are its seeds, how the members name them, and faults of those names. */
final class SeedLayout {
  private enum Naming {
    LITERALS,
    NAME_PER_SEED,
    SHARED_NAME
  }

  private static final int EVERY_HOST = Integer.MAX_VALUE;
  private static final InetAddress UNUSED_ADDRESS = InetAddress.ofLiteral("127.0.0.9");

  private final FaultContext context;
  private final Predicate<SimulatedProcess> isRetired;
  private final int seedCount;
  private final Naming naming;

  SeedLayout(FaultContext context, Predicate<SimulatedProcess> isRetired) {
    this.context = context;
    this.isRetired = isRetired;
    // One seed without required backups would make a development cluster, of one host.
    int minCount = context.parameters.requiredBackups() == 0 ? 2 : 1;
    seedCount = context.random.drawElement(List.of(minCount, 2, 2, 3, EVERY_HOST, EVERY_HOST));
    naming =
        seedCount == EVERY_HOST
            ? Naming.LITERALS
            : context.random.drawElement(List.of(Naming.values()));
  }

  /** Returns the first process of each of the first hosts. */
  List<SimulatedProcess> getSeeds() {
    return context.cluster.getHosts().stream()
        .limit(seedCount)
        .map(SimulatedHost::getProcesses)
        .flatMap(processes -> processes.stream().limit(1))
        .filter(isRetired.negate())
        .toList();
  }

  /** Returns whether running members rely on a process at the address of {@code process}. */
  boolean isPermanentSeed(SimulatedProcess process) {
    return seedCount != EVERY_HOST && getSeeds().contains(process);
  }

  boolean needsCommonPort() {
    return naming == Naming.SHARED_NAME;
  }

  void configureProcess(GridConfig.Builder builder) {
    builder.setSeeds(getSeeds().stream().map(this::getConfiguredAddress).distinct().toList());
  }

  /** Makes every name resolve to the addresses of its seeds. */
  void publishNames() {
    getSeeds().forEach(seed -> setAddresses(seed, getTrueAddresses(seed)));
  }

  /**
   * Makes a seed's name fail, or resolve to an unused address instead of its own or beside them.
   */
  void disturbName() {
    if (naming == Naming.LITERALS) {
      return;
    }
    SimulatedProcess seed = context.random.drawElement(getSeeds());
    List<InetAddress> addresses = new ArrayList<>();
    if (context.random.drawBoolean(0.67)) {
      addresses.add(UNUSED_ADDRESS);
      if (context.random.drawBoolean(0.5)) {
        addresses.addAll(getTrueAddresses(seed));
      }
    }
    setAddresses(seed, addresses);
    context.beginFault(
        "changed_seed_name",
        getConfiguredAddress(seed).getHostString() + " to " + addresses,
        this::publishNames);
  }

  @Override
  public String toString() {
    return "seeds=" + getSeeds() + " naming=" + naming;
  }

  private void setAddresses(SimulatedProcess seed, List<InetAddress> addresses) {
    String name = getConfiguredAddress(seed).getHostString();
    context.cluster.getNameServer().setAddresses(name, addresses);
  }

  private List<InetAddress> getTrueAddresses(SimulatedProcess seed) {
    return (naming == Naming.SHARED_NAME ? getSeeds() : List.of(seed))
        .stream().map(process -> process.getAddress().getAddress()).toList();
  }

  private InetSocketAddress getConfiguredAddress(SimulatedProcess seed) {
    int port = seed.getAddress().getPort();
    return switch (naming) {
      case LITERALS -> seed.getAddress();
      case NAME_PER_SEED -> InetSocketAddress.createUnresolved(seed.getHost() + ".test", port);
      case SHARED_NAME -> InetSocketAddress.createUnresolved("seeds.test", port);
    };
  }
}
