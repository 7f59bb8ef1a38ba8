package io.stategrid.benchmarks.transport;

import io.stategrid.internal.transport.HostTransport;
import io.stategrid.internal.transport.MessageHandler;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.UnsafeBuffer;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.TearDown;

/**
 * The CPU time of one tick of a whole cluster of 6 hosts with 2 processes each. One thread runs all
 * transports, on loopback sockets and ring files.
 */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.MICROSECONDS)
public class TransportBenchmark {
  private static final int PROCESS_COUNT = 12;
  private static final int SMALL_MESSAGE_LENGTH = 48;

  /** The length of each relay's broadcast, and of all small messages of each process together. */
  @Param({"96", "4800", "48000"})
  public int byteCount;

  @Param({"false", "true"})
  public boolean hasSecret;

  @Param("65535")
  public int mtu;

  private HostTransport[] transports = {};
  private final UnsafeBuffer message = new UnsafeBuffer(new byte[HostTransport.MAX_MESSAGE_LENGTH]);
  private long receivedByteCount;
  private final MessageHandler handler = (_, _, _, length) -> receivedByteCount += length;

  @Setup
  public void startTransports() {
    transports = LoopbackTransports.startTransports(PROCESS_COUNT / 2, 2, hasSecret, mtu);
  }

  @TearDown
  public void closeTransports() {
    for (HostTransport transport : transports) {
      transport.close();
    }
  }

  /** Each relay broadcasts one message. */
  @Benchmark
  public long runBroadcastTick() {
    for (int index = 0; index < PROCESS_COUNT; index++) {
      transports[index].poll(handler);
      if (index % 2 == 0) {
        transports[index].broadcast(message, 0, byteCount);
      }
      transports[index].flush();
    }
    return receivedByteCount;
  }

  /** Each process sends small messages to all processes in turn. */
  @Benchmark
  public long runUnicastTick() {
    for (int index = 0; index < PROCESS_COUNT; index++) {
      transports[index].poll(handler);
      for (int step = 1; step <= byteCount / SMALL_MESSAGE_LENGTH; step++) {
        transports[index].send(
            (index + step) % PROCESS_COUNT + 1, message, 0, SMALL_MESSAGE_LENGTH);
      }
      transports[index].flush();
    }
    return receivedByteCount;
  }
}
