package io.stategrid.internal.transport;

import io.stategrid.FanOut;
import io.stategrid.GridConfig;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** Transports on virtual time, which advances in ticks in which each process polls and flushes. */
final class TestNetwork {
  static final long TICK_NS = 1_000_000;

  final List<TestProcess> processes = new ArrayList<>();
  final SplittableRandom random = new SplittableRandom(1);
  final List<Datagram> sentDatagrams = new ArrayList<>();
  BiPredicate<TestProcess, TestProcess> isCut = (_, _) -> false;
  boolean isRecording;
  long maxExtraDelayNs;
  double lossRate;
  double duplicationRate;
  long timeNs;
  long packetCount;

  private final UnaryOperator<GridConfig.Builder> settings;

  @SuppressWarnings("ArrayRecordComponent")
  record Datagram(TestProcess source, TestProcess target, byte[] bytes, long arrivalNs) {}

  TestNetwork(UnaryOperator<GridConfig.Builder> settings) {
    this.settings = settings;
  }

  /** Returns a settled cluster in which the first process of each host is the preferred relay. */
  static TestNetwork createCluster(int hostCount, int processesPerHost, FanOut fanOut) {
    return new TestNetwork(builder -> builder.setFanOut(fanOut))
        .startHosts(hostCount, processesPerHost);
  }

  TestNetwork startHosts(int hostCount, int processesPerHost) {
    for (int hostIndex = 0; hostIndex < hostCount; hostIndex++) {
      TestHost host = createHost(hostIndex + 1);
      for (int index = 0; index < processesPerHost; index++) {
        addProcess(host).transport.setRelayPreferred(index == 0);
      }
    }
    publishPeers();
    runTicks(40);
    return this;
  }

  TestHost createHost(long hostInstanceId) {
    long offsetNs = random.nextLong(1, 1L << 55);
    double rate = random.nextBoolean() ? 1 + 100e-6 : 1 - 100e-6;
    return new TestHost(hostInstanceId, () -> offsetNs + (long) (timeNs * rate));
  }

  TestProcess addProcess(TestHost host) {
    return addProcess(host, 10_000 + processes.size(), settings);
  }

  TestProcess addProcess(TestHost host, int port, UnaryOperator<GridConfig.Builder> settings) {
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
    GridConfig.Builder builder =
        GridConfig.builder()
            .setClusterName("test")
            .setHostName("host")
            .setBindAddress(address)
            .setDataDirectory(Path.of("unused"));
    TestProcess process = new TestProcess(this, host, settings.apply(builder).build());
    processes.add(process);
    return process;
  }

  void publishPeers() {
    List<Peer> peers = processes.stream().map(process -> process.peer).toList();
    processes.forEach(process -> process.transport.setPeers(peers));
  }

  List<TestProcess> getRunningProcesses() {
    return processes.stream().filter(process -> !process.isPaused).toList();
  }

  void runTicks(int tickCount) {
    runTicks(tickCount, _ -> {});
  }

  /** Runs {@code action} in each process in each tick, between its poll and its flush. */
  void runTicks(int tickCount, Consumer<TestProcess> action) {
    for (int tick = 0; tick < tickCount; tick++) {
      int firstIndex = random.nextInt(processes.size());
      for (int step = 0; step < processes.size(); step++) {
        timeNs += TICK_NS / processes.size();
        TestProcess process = processes.get((firstIndex + step) % processes.size());
        if (!process.isPaused) {
          process.transport.poll(process);
          action.accept(process);
          process.transport.flush();
        }
      }
    }
  }

  void transmit(TestProcess source, InetSocketAddress address, byte[] bytes) {
    packetCount++;
    for (TestProcess target : processes) {
      if (target.peer.address().equals(address) && !isCut.test(source, target)) {
        int copyCount = random.nextDouble() < duplicationRate ? 2 : 1;
        for (int copy = 0; copy < copyCount && random.nextDouble() >= lossRate; copy++) {
          long arrivalNs = timeNs + random.nextLong(maxExtraDelayNs + 1);
          Datagram datagram = new Datagram(source, target, bytes, arrivalNs);
          target.socketQueue.add(datagram);
          if (isRecording) {
            sentDatagrams.add(datagram);
          }
        }
      }
    }
  }
}
