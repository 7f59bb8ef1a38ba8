package io.stategrid.internal.node;

import io.stategrid.internal.transport.Transport;
import java.net.InetSocketAddress;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.agrona.concurrent.UnsafeBuffer;

/** Sends the {@link ExitReport} to the commands that have most recently polled this member. */
final class ExitReporter {
  private static final int MAX_COMMAND_COUNT = 16;

  /** Nothing acknowledges the report. */
  private static final int SEND_COUNT = 3;

  private final Transport transport;
  private final SequencedSet<InetSocketAddress> addresses = new LinkedHashSet<>();

  ExitReporter(Transport transport) {
    this.transport = transport;
  }

  /** Records the source of the request that the transport is delivering. */
  void addRequestSource() {
    InetSocketAddress address = transport.getSourceAddress();
    if (address != null) {
      addresses.addLast(address);
      if (addresses.size() > MAX_COMMAND_COUNT) {
        addresses.removeFirst();
      }
    }
  }

  void sendReport(ExitReport report) {
    UnsafeBuffer message = new UnsafeBuffer(report.encode());
    for (int count = 0; count < SEND_COUNT; count++) {
      addresses.forEach(
          address -> transport.sendToAddress(address, message, 0, message.capacity()));
      transport.flush();
    }
  }
}
