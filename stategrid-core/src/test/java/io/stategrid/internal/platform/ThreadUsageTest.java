package io.stategrid.internal.platform;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Pipe;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
final class ThreadUsageTest {
  @Test
  void computingThreadIsRunnableAndGainsCpuTime() {
    int threadId = ThreadScheduling.getCurrentThreadId();
    long startNs = ThreadUsage.readUsage(threadId).cpuTimeNs();
    long wallStartNs = System.nanoTime();

    while (ThreadUsage.readUsage(threadId).cpuTimeNs() < startNs + 60_000_000) {
      assertTrue(ThreadUsage.readUsage(threadId).isRunnable());
    }

    assertTrue(System.nanoTime() - wallStartNs >= 30_000_000);
  }

  @Test
  void threadInNativeReadIsNotRunnable() throws IOException, InterruptedException {
    Pipe pipe = Pipe.open();
    CompletableFuture<Integer> threadId = new CompletableFuture<>();
    try (var source = pipe.source();
        var _ = pipe.sink()) {
      Thread.ofPlatform()
          .start(
              new FutureTask<>(() -> {
                threadId.complete(ThreadScheduling.getCurrentThreadId());
                return source.read(ByteBuffer.allocate(1));
              }));

      while (ThreadUsage.readUsage(threadId.join()).isRunnable()) {
        Thread.sleep(1);
      }
    }
  }

  @Test
  void unknownThreadCountsAsBlocked() {
    assertEquals(ThreadUsage.BLOCKED, ThreadUsage.readUsage(0));
  }
}
