package io.stategrid.internal.platform.linux;

import io.stategrid.internal.platform.StreamTask;
import io.stategrid.internal.platform.StreamWorker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.SelectableChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import org.agrona.CloseHelper;

/** Runs a {@link StreamTask}, and sleeps between its steps until a channel is ready. */
final class SelectorWorker implements StreamWorker {
  private static final long MILLISECOND_NS = 1_000_000;

  private final StreamTask task;
  private final Selector selector;
  private volatile boolean isStopped;

  SelectorWorker(StreamTask task) throws IOException {
    this.task = task;
    selector = Selector.open();
  }

  /** Ends the next sleep once {@code channel} is ready for {@code operation}, and for no other. */
  void watchChannel(SelectableChannel channel, int operation) throws ClosedChannelException {
    channel.register(selector, operation, this);
  }

  @Override
  public void wake() {
    selector.wakeup();
  }

  void requestStop() {
    isStopped = true;
    wake();
  }

  void runSteps() {
    try {
      while (!isStopped) {
        var _ = Thread.interrupted(); // The flag would close the next channel that is used.
        long delayNs = task.runStep(this);
        if (delayNs == StreamTask.DONE) {
          return;
        } else if (delayNs > 0) {
          awaitEvent(delayNs);
        }
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    } finally {
      CloseHelper.quietClose(selector); // First: a registered channel would stay open.
      task.onStop();
    }
  }

  /** Releases a worker whose steps never run. */
  void discard() {
    isStopped = true;
    runSteps();
  }

  /** A channel that no step has watched may belong to another worker by now, and is dropped. */
  private void awaitEvent(long timeoutNs) throws IOException {
    for (SelectionKey key : selector.keys()) {
      if (key.attach(null) == null) {
        key.cancel();
      }
    }
    selector.select(
        _ -> {}, timeoutNs == StreamTask.UNTIL_WOKEN ? 0 : Math.ceilDiv(timeoutNs, MILLISECOND_NS));
  }
}
