package io.stategrid.internal.transfer;

import io.stategrid.internal.platform.StreamSocket;
import io.stategrid.internal.platform.StreamWorker;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One end of a member's connection to itself, which depends on no network. */
final class MemorySocket implements StreamSocket {
  /** One direction. Its buffer is in the mode for writing, and guards the fields. */
  private static final class Direction {
    final ByteBuffer bytes = ByteBuffer.allocate(2 * Transfer.MAX_RECORD_LENGTH);
    @Nullable StreamWorker waitingWorker;
    boolean isClosed;

    /** Lets {@code worker} wait if it has moved no byte, and else wakes the other end. */
    int completeCall(int length, StreamWorker worker) throws IOException {
      if (length > 0) {
        wakeWorker();
      } else if (isClosed) {
        throw new EOFException("the peer closed the connection");
      } else {
        waitingWorker = worker;
      }
      return length;
    }

    void wakeWorker() {
      if (waitingWorker != null) {
        waitingWorker.wake();
        waitingWorker = null;
      }
    }
  }

  private final Direction input;
  private final Direction output;

  MemorySocket() {
    this(new Direction(), new Direction());
  }

  private MemorySocket(Direction input, Direction output) {
    this.input = input;
    this.output = output;
  }

  MemorySocket createOtherEnd() {
    return new MemorySocket(output, input);
  }

  @Override
  public InetAddress getRemoteAddress() {
    return InetAddress.getLoopbackAddress();
  }

  @Override
  public int read(ByteBuffer destination, StreamWorker worker) throws IOException {
    synchronized (input.bytes) {
      int length = moveBytes(input.bytes.flip(), destination);
      input.bytes.compact();
      return input.completeCall(length, worker);
    }
  }

  @Override
  public int write(ByteBuffer source, StreamWorker worker) throws IOException {
    synchronized (output.bytes) {
      return output.completeCall(moveBytes(source, output.bytes), worker);
    }
  }

  @Override
  public void close() {
    for (Direction direction : List.of(input, output)) {
      synchronized (direction.bytes) {
        direction.isClosed = true;
        direction.wakeWorker();
      }
    }
  }

  private static int moveBytes(ByteBuffer source, ByteBuffer destination) {
    int length = Math.min(source.remaining(), destination.remaining());
    destination.put(source.array(), source.position(), length);
    source.position(source.position() + length);
    return length;
  }
}
