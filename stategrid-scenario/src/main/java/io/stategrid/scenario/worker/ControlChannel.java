package io.stategrid.scenario.worker;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.ObjectInputFilter;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;

/**
 * The connection between a launcher and one of its workers: serialized records over a Unix socket
 * in a private directory. Both ends run the same build. Standard output is not used for it, because
 * the JVM and profilers write there. Any thread may send, and one may receive.
 */
public final class ControlChannel implements AutoCloseable {
  private static final ObjectInputFilter MESSAGE_FILTER =
      ObjectInputFilter.Config.createFilter("io.stategrid.scenario.**;java.base/*;!*");

  private final SocketChannel socket;
  private final ObjectOutputStream output;
  private final ObjectInputStream input;

  /** Wraps a connected socket, and waits for the other end to do the same. */
  public ControlChannel(SocketChannel socket) throws IOException {
    this.socket = socket;
    output = new ObjectOutputStream(new BufferedOutputStream(Channels.newOutputStream(socket)));
    output.flush();
    input = new ObjectInputStream(new BufferedInputStream(Channels.newInputStream(socket)));
    input.setObjectInputFilter(MESSAGE_FILTER);
  }

  /** Sends a message. If the other end has gone it is lost, which {@link #receive} reports. */
  public synchronized void send(Serializable message) {
    try {
      output.writeObject(message);
      output.reset();
      output.flush();
    } catch (IOException e) {
      System.getLogger(ControlChannel.class.getName())
          .log(System.Logger.Level.DEBUG, "cannot send " + message.getClass().getSimpleName(), e);
    }
  }

  /** Waits for the next message. Throws if the other end has gone. */
  public <T> T receive(Class<T> messageType) throws IOException {
    try {
      return messageType.cast(input.readObject());
    } catch (ClassNotFoundException e) {
      throw new IOException("the launcher and the worker run different builds", e);
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
