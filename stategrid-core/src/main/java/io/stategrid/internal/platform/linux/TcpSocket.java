package io.stategrid.internal.platform.linux;

import io.stategrid.internal.platform.StreamSocket;
import io.stategrid.internal.platform.StreamWorker;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import org.agrona.CloseHelper;

/** One connection of a {@link TcpEndpoint}. */
final class TcpSocket implements StreamSocket {
  private final SocketChannel channel;
  private final InetAddress remoteAddress;

  TcpSocket(SocketChannel channel, InetAddress remoteAddress) {
    this.channel = channel;
    this.remoteAddress = remoteAddress;
  }

  @Override
  public InetAddress getRemoteAddress() {
    return remoteAddress;
  }

  @Override
  public int read(ByteBuffer destination, StreamWorker worker) throws IOException {
    int length = channel.finishConnect() ? channel.read(destination) : 0;
    if (length < 0) {
      throw new EOFException("the peer closed the connection");
    }
    return watchIfIdle(length, SelectionKey.OP_READ, worker);
  }

  @Override
  public int write(ByteBuffer source, StreamWorker worker) throws IOException {
    int length = channel.finishConnect() ? channel.write(source) : 0;
    return watchIfIdle(length, SelectionKey.OP_WRITE, worker);
  }

  @Override
  public void close() {
    CloseHelper.quietClose(channel);
  }

  private int watchIfIdle(int length, int operation, StreamWorker worker) throws IOException {
    if (length == 0) {
      ((SelectorWorker) worker)
          .watchChannel(channel, channel.isConnected() ? operation : SelectionKey.OP_CONNECT);
    }
    return length;
  }
}
