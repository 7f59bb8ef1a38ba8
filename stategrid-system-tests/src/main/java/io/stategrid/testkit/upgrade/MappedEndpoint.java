package io.stategrid.testkit.upgrade;

import io.stategrid.internal.platform.DatagramEndpoint;
import io.stategrid.internal.platform.Waker;
import java.net.InetSocketAddress;
import java.util.Map;

/** A socket on a free port that appears to its member and its peers at a recorded address. */
final class MappedEndpoint implements DatagramEndpoint {
  private final DatagramEndpoint socket;
  private final InetSocketAddress recordedAddress;
  private final Map<InetSocketAddress, InetSocketAddress> boundAddresses;

  /** Adds the socket to {@code boundAddresses}, the concurrent map from the recorded addresses. */
  MappedEndpoint(
      DatagramEndpoint socket,
      InetSocketAddress recordedAddress,
      Map<InetSocketAddress, InetSocketAddress> boundAddresses) {
    this.socket = socket;
    this.recordedAddress = recordedAddress;
    this.boundAddresses = boundAddresses;
    boundAddresses.put(recordedAddress, socket.getLocalAddress());
  }

  @Override
  public InetSocketAddress getLocalAddress() {
    return recordedAddress;
  }

  @Override
  public void send(
      InetSocketAddress target, byte[] head, int headLength, byte[] body, int bodyLength) {
    boolean isRecorded = ReleasedDirectories.RECORDED_ADDRESSES.contains(target);
    InetSocketAddress boundTarget = isRecorded ? boundAddresses.get(target) : target;
    if (boundTarget != null) {
      socket.send(boundTarget, head, headLength, body, bodyLength);
    }
  }

  @Override
  public void flush() {
    socket.flush();
  }

  @Override
  public int receive(DatagramHandler handler, int limit) {
    return socket.receive(
        (source, buffer, length) -> handler.onDatagram(findRecordedAddress(source), buffer, length),
        limit);
  }

  @Override
  public Waker getWaker() {
    return socket.getWaker();
  }

  @Override
  public void close() {
    boundAddresses.remove(recordedAddress, socket.getLocalAddress());
    socket.close();
  }

  private InetSocketAddress findRecordedAddress(InetSocketAddress source) {
    return boundAddresses.entrySet().stream()
        .filter(entry -> entry.getValue().equals(source))
        .map(Map.Entry::getKey)
        .findFirst()
        .orElse(source);
  }
}
