package io.stategrid.scenario.history;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * Appends to a {@link HistoryRing}, which a background thread drains into the history file. The
 * recording thread waits only if the disk falls behind by the whole ring.
 */
final class FileSink implements HistorySink {
  private static final long DRAIN_INTERVAL_NS = 50_000_000;
  private static final long FULL_RING_WAIT_NS = 50_000;

  private final HistoryRing ring;
  private final IntFunction<HistorySink> readerSinkFactory;
  private final Thread drainThread;
  private final CompletableFuture<Path> drainResult = new CompletableFuture<>();
  private volatile boolean isClosed;

  FileSink(
      HistoryRing ring,
      Path ringFile,
      FileChannel file,
      IntFunction<HistorySink> readerSinkFactory) {
    this.ring = ring;
    this.readerSinkFactory = readerSinkFactory;
    drainThread =
        Thread.ofPlatform()
            .name("history-writer")
            .daemon()
            .unstarted(() -> drainUntilClosed(ringFile, file));
    drainThread.start();
  }

  @Override
  public MutableDirectBuffer getOpenUpdates() {
    return ring.getOpenUpdates();
  }

  @Override
  public void append(DirectBuffer record) {
    while (!ring.tryAppend(record)) {
      if (drainResult.isDone()) {
        throw new IllegalStateException("history file is closed: " + drainResult.join());
      }
      LockSupport.unpark(drainThread);
      LockSupport.parkNanos(FULL_RING_WAIT_NS);
    }
  }

  @Override
  public HistorySink openReaderSink(int readerIndex) {
    return readerSinkFactory.apply(readerIndex);
  }

  @Override
  public void close() {
    isClosed = true;
    LockSupport.unpark(drainThread);
    drainResult.join();
  }

  private void drainUntilClosed(Path ringFile, FileChannel file) {
    try (file) {
      while (!isClosed) {
        ring.drain(file);
        LockSupport.parkNanos(DRAIN_INTERVAL_NS);
      }
      ring.finish(file);
      Files.delete(ringFile);
      drainResult.complete(ringFile);
    } catch (IOException e) {
      drainResult.completeExceptionally(
          new UncheckedIOException("cannot write the history of ring " + ringFile, e));
    }
  }
}
