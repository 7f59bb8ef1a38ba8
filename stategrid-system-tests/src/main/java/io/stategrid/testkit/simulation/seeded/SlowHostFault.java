package io.stategrid.testkit.simulation.seeded;

import static io.stategrid.testkit.simulation.seeded.RandomSource.MILLISECOND_NS;
import static io.stategrid.testkit.simulation.seeded.RandomSource.SECOND_NS;

import io.stategrid.testkit.simulation.Packet;
import io.stategrid.testkit.simulation.SimulatedHost;
import io.stategrid.testkit.simulation.SimulatedNetwork;
import io.stategrid.testkit.simulation.SimulatedProcess;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;

/** Makes one host slow but not dead, and bounds the latency of the other hosts' updates (I21). */
final class SlowHostFault {
  private static final long WARM_UP_NS = 750 * MILLISECOND_NS;
  private static final long DURATION_NS = 2 * SECOND_NS;
  private static final long MAX_LATENCY_NS = 500 * MILLISECOND_NS;

  private enum Kind {
    LOSS,
    DELAY,
    JITTER,
    BANDWIDTH,
    DISK,
    STALLS
  }

  private final FaultContext context;
  private final RandomSource random;
  private final SimulatedNetwork network;

  SlowHostFault(FaultContext context) {
    this.context = context;
    random = context.random;
    network = context.cluster.getNetwork();
  }

  /**
   * Runs the fault to its end. The bound holds if the other hosts have every committed update, and
   * can commit.
   */
  void runFault(Workload workload) {
    context.scheduler.runFor(WARM_UP_NS);
    SimulatedProcess observer = context.cluster.getProcesses().getFirst();
    SimulatedProcess target =
        random.drawBoolean(0.3)
            ? context.cluster.findProcess(observer.getClusterStatus().coordinatorMemberId())
            : context.cluster.findPrimary(
                observer.getNode().getPartitionId(workload.getRoutingKeys().getFirst()));
    SimulatedHost host = Objects.requireNonNull(target).getHost();
    Kind kind = random.drawElement(List.of(Kind.values()));
    context.recordFault("slow_host_" + kind, host);
    int requiredBackups = context.parameters.requiredBackups();
    if (requiredBackups > 0 && context.parameters.processCounts().size() > requiredBackups + 1) {
      workload.setLatencyListener((caller, latencyNs) -> {
        if (latencyNs > MAX_LATENCY_NS && !caller.getHost().equals(host)) {
          throw context.scheduler.recordFailure(
              "slow host: an update of %s took latencyNs=%d after %s on %s"
                  .formatted(caller, latencyNs, kind, host),
              null);
        }
      });
    }
    Runnable repair = injectFault(kind, host);
    context.scheduler.runFor(DURATION_NS);
    context.scheduler.trace("END slow_host");
    repair.run();
  }

  /** Returns the repair. */
  private Runnable injectFault(Kind kind, SimulatedHost host) {
    boolean isOutbound = random.drawBoolean(0.7);
    boolean isInbound = !isOutbound || random.drawBoolean(0.5);
    Predicate<Packet> isAffected =
        packet ->
            packet.crossesBoundaryOf(host)
                && (packet.source().getHost().equals(host) ? isOutbound : isInbound);
    long delayNs = random.drawLogUniform(10 * MILLISECOND_NS, 150 * MILLISECOND_NS);
    double lossRate = random.drawInt(5, 50) / 100.0;
    long bitsPerSecond = random.drawLogUniform(1_000_000, 30_000_000);
    context.scheduler.trace(
        "isOutbound=%b isInbound=%b delayNs=%d lossRate=%.2f bitsPerSecond=%d"
            .formatted(isOutbound, isInbound, delayNs, lossRate, bitsPerSecond));
    return switch (kind) {
      case LOSS -> network.dropPackets(isAffected.and(_ -> random.drawBoolean(lossRate)))::remove;
      case DELAY -> network.delayPackets(isAffected, delayNs)::remove;
      case JITTER -> network.addJitter(isAffected, delayNs)::remove;
      case BANDWIDTH -> network.limitBandwidth(isAffected, bitsPerSecond)::remove;
      case DISK -> {
        host.getProcesses().forEach(each -> each.getDisk().setLatency(5 * delayNs, 10 * delayNs));
        yield () ->
            host.getProcesses().forEach(each -> context.cluster.resetDiskLatency(each.getDisk()));
      }
      case STALLS -> {
        host.getProcesses().forEach(each -> each.setCycleDelayNs(delayNs / 2));
        yield () -> host.getProcesses().forEach(each -> each.setCycleDelayNs(0));
      }
    };
  }
}
