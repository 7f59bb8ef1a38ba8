package io.stategrid.benchmarks.transport;

import io.stategrid.internal.transport.HostTransport;
import io.stategrid.internal.transport.MessageHandler;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.UnsafeBuffer;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.TearDown;

/** The CPU time of one encrypted packet at both ends, with one flush and one poll for it alone. */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.MICROSECONDS)
public class PacketBenchmark {
  @Param({"100", "6000", "60000"})
  public int messageLength;

  @Param({"1500", "65535"})
  public int mtu;

  private final UnsafeBuffer message = new UnsafeBuffer(new byte[HostTransport.MAX_MESSAGE_LENGTH]);
  private HostTransport[] transports = {};
  private long receivedCount;
  private final MessageHandler handler = (_, _, _, _) -> receivedCount++;

  @Setup
  public void startTransports() {
    transports = LoopbackTransports.startTransports(2, 1, true, mtu);
  }

  @TearDown
  public void closeTransports() {
    for (HostTransport transport : transports) {
      transport.close();
    }
  }

  @Benchmark
  @OperationsPerInvocation(2)
  public void exchangePackets() {
    transferPacket(0, 1);
    transferPacket(1, 0);
  }

  private void transferPacket(int sourceIndex, int targetIndex) {
    long expectedCount = receivedCount + 1;
    transports[sourceIndex].sendDirect(targetIndex + 1, message, 0, messageLength);
    transports[sourceIndex].flush();
    while (receivedCount < expectedCount) {
      transports[targetIndex].poll(handler);
    }
  }
}
