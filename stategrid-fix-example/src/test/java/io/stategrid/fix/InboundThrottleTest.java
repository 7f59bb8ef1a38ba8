package io.stategrid.fix;

import static io.stategrid.fix.TradingFixture.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.mina.core.buffer.IoBuffer;
import org.apache.mina.core.filterchain.IoFilterAdapter;
import org.apache.mina.core.service.IoHandlerAdapter;
import org.apache.mina.core.session.IoSession;
import org.apache.mina.core.write.WriteRequest;
import org.apache.mina.transport.socket.nio.NioSocketConnector;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class InboundThrottleTest {
  @Test
  void resumesReadsWhileLaterFilterHoldsBackWrites() throws Exception {
    AtomicInteger queueSize = new AtomicInteger(InboundThrottle.MAX_QUEUE_SIZE);
    AtomicInteger byteCount = new AtomicInteger();
    InboundThrottle throttle = new InboundThrottle();
    throttle.bindQueue(queueSize::get);
    NioSocketConnector connector = new NioSocketConnector(1);
    connector.setFilterChainBuilder(chain -> {
      chain.addLast(
          "handshake",
          new IoFilterAdapter() {
            @Override
            public void filterWrite(NextFilter next, IoSession session, WriteRequest request) {
              // As TLS does until the peer's answer has been read.
            }
          });
      throttle.addToChain(chain);
    });
    connector.setHandler(
        new IoHandlerAdapter() {
          @Override
          public void messageReceived(IoSession session, Object bytes) {
            byteCount.addAndGet(((IoBuffer) bytes).remaining());
          }
        });
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      connector.connect(server.getLocalSocketAddress()).await();
      try (Socket venue = server.accept()) {
        venue.getOutputStream().write(0);
        waitUntil(throttle::isSuspended);
        venue.getOutputStream().write(0);
        throttle.pollQueue();
        Thread.sleep(200);
        assertEquals(1, byteCount.get());

        queueSize.set(0);
        throttle.pollQueue();

        waitUntil(() -> byteCount.get() == 2);
        assertFalse(throttle.isSuspended());
      }
    } finally {
      connector.dispose();
    }
  }
}
