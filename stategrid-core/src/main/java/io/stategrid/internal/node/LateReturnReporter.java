package io.stategrid.internal.node;

import io.stategrid.GridConfig;
import io.stategrid.internal.execution.CallWatchdog;
import io.stategrid.internal.operator.SeedConnection;
import io.stategrid.internal.transport.Transport;
import java.util.concurrent.locks.LockSupport;

/**
 * Tells the cluster that a processor call has returned after the end of its member. It uses a free
 * port, because a successor may have bound the member's.
 */
final class LateReturnReporter {
  /** Nothing acknowledges the report, but one owner that receives it tells all others. */
  private static final int SEND_COUNT = 30;

  private static final long SEND_INTERVAL_NS = 100_000_000;

  private LateReturnReporter() {}

  /** Blocks the agent's thread, which has nothing else left to do, for 3 s. */
  static void reportReturn(GridConfig config, CallWatchdog watchdog) {
    try (SeedConnection connection = new SeedConnection(config, config.getLeaveTimeout());
        Transport transport = connection.openTransport(connection.findLocalAddress())) {
      for (int count = 0; count < SEND_COUNT; count++) {
        transport.poll((_, _, _, _) -> {}); // The transport learns the receivers' ids.
        watchdog.sendLateReturn(transport, connection.getSeedAddresses());
        LockSupport.parkNanos(SEND_INTERVAL_NS);
      }
    }
  }
}
