package io.stategrid.fix;

import static io.stategrid.fix.TradingFixture.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.Semaphore;
import org.apache.mina.core.filterchain.IoFilterAdapter;
import org.apache.mina.core.service.IoHandlerAdapter;
import org.apache.mina.core.session.IoSession;
import org.apache.mina.transport.socket.nio.NioSocketConnector;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quickfix.SessionID;
import quickfix.SessionSettings;
import quickfix.mina.message.FIXProtocolCodecFactory;

/** A session on a real socket, whose handler waits for a permit after each read. */
@Timeout(120)
class SocketBacklogTest {
  private static final int READ_LENGTH = 64;

  private final FixSession session = new FixSession();
  private final NioSocketConnector connector = new NioSocketConnector(1);
  private final Semaphore opened = new Semaphore(0);
  private final Semaphore startedReads = new Semaphore(0);
  private final Semaphore permits = new Semaphore(0);
  private IoSession connection;
  private Socket venue;

  @BeforeEach
  void connectSession() throws IOException, InterruptedException {
    connector.getSessionConfig().setReadBufferSize(READ_LENGTH);
    connector.getSessionConfig().setMaxReadBufferSize(READ_LENGTH);
    connector.setFilterChainBuilder(chain -> {
      chain.addLast(FIXProtocolCodecFactory.FILTER_NAME, new IoFilterAdapter());
      session.addToChain(chain);
    });
    connector.setHandler(
        new IoHandlerAdapter() {
          @Override
          public void sessionOpened(IoSession ignored) {
            opened.release();
          }

          @Override
          public void messageReceived(IoSession ignored, Object bytes) {
            startedReads.release();
            permits.acquireUninterruptibly();
          }
        });
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      connection = connector.connect(server.getLocalSocketAddress()).await().getSession();
      venue = server.accept();
    }
    opened.acquire();
  }

  @AfterEach
  void closeSession() throws IOException {
    permits.release(1000);
    venue.close();
    connector.dispose();
  }

  @Test
  void backlogLastsUntilSlowHandlerHasTakenTheLastByte() throws Exception {
    assertFalse(session.pollBacklog());
    venue.getOutputStream().write(new byte[10 * READ_LENGTH]);
    for (int index = 0; index < 10; index++) {
      startedReads.acquire();
      assertTrue(session.pollBacklog(), "index=" + index);
      permits.release();
    }
    waitUntil(() -> !session.pollBacklog());
  }

  @ParameterizedTest
  @CsvSource({"2048, 131072", "1000000, 1000000"})
  void receiveBufferIsAtLeastTheDefault(long length, long expectedLength) throws Exception {
    SessionID sessionId = new SessionID("FIX.4.4", "GATEWAY", "VENUE");
    SessionSettings settings = new SessionSettings();
    settings.setLong("SocketReceiveBufferSize", length);
    new GatewaySettings(sessionId, Set.of(), Duration.ZERO, 0).applyRequiredSettings(settings);
    assertEquals(expectedLength, settings.getLong(sessionId, "SocketReceiveBufferSize"));
  }

  @Test
  void unreadBytesAreBacklogUntilConnectionCloses() throws Exception {
    permits.release(1000);
    connection.suspendRead();
    venue.getOutputStream().write(0);
    waitUntil(session::pollBacklog);
    connection.closeNow().await();
    assertFalse(session.pollBacklog());
  }
}
