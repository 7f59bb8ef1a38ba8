package io.stategrid.fix;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;

/** The venue is behind a proxy that terminates TLS 1.3. */
class GatewayTlsTest extends VenueModelFixture {
  private static final String PASSWORD = "password";

  /** While {@code isBatching}, its TLS records stay in a buffer, and then form one write. */
  private static final class BatchingSocket extends Socket {
    volatile boolean isBatching;
    private OutputStream output;

    @Override
    public synchronized OutputStream getOutputStream() throws IOException {
      if (output == null) {
        output =
            new BufferedOutputStream(super.getOutputStream(), 1 << 16) {
              @Override
              public void flush() throws IOException {
                if (!isBatching) {
                  super.flush();
                }
              }
            };
      }
      return output;
    }
  }

  @Test
  void booksReportThatSharesReadWithKeyUpdate() throws Exception {
    SSLContext context = createContext();
    BatchingSocket connection = new BatchingSocket();
    try (ServerSocket proxy =
            new ServerSocket(0, 1, InetAddress.getLoopbackAddress()) {
              @Override
              public Socket accept() throws IOException {
                implAccept(connection);
                return connection;
              }
            };
        Socket venue = new Socket(InetAddress.getLoopbackAddress(), session.getPort())) {
      gateway =
          createGateway(
              grid,
              session,
              "SocketUseSSL=Y",
              "HeartBtInt=3600",
              "SocketConnectPort=" + proxy.getLocalPort());
      try (SSLSocket tls =
          (SSLSocket) context.getSocketFactory().createSocket(proxy.accept(), null, true)) {
        tls.startHandshake();
        assertEquals("TLSv1.3", tls.getSession().getProtocol());
        startForwarding(() -> tls.getInputStream().transferTo(venue.getOutputStream()));
        startForwarding(() -> {
          byte[] bytes = new byte[8192];
          for (int length; (length = venue.getInputStream().read(bytes)) > 0; ) {
            boolean isFill = new String(bytes, 0, length, ISO_8859_1).contains("150=F");
            if (isFill) {
              connection.isBatching = true;
              for (int count = 0; count < 3; count++) {
                tls.startHandshake(); // Sends a KeyUpdate.
              }
            }
            tls.getOutputStream().write(bytes, 0, length);
            connection.isBatching = false;
            connection.getOutputStream().flush();
          }
        });
        awaitReconciliation();

        model.fillOrder(placeOrder("a", 100), 1, "");

        // No later message may reveal the fill.
        waitUntil(() -> getQuantity(INSTRUMENT) == 1);
        assertUninterrupted(1, 99);
      }
    }
  }

  private interface Forwarder {
    void forwardBytes() throws IOException;
  }

  private static void startForwarding(Forwarder forwarder) {
    Thread.ofPlatform()
        .daemon()
        .start(() -> {
          try {
            forwarder.forwardBytes();
          } catch (IOException _) {
            // The test has closed the sockets.
          }
        });
  }

  private SSLContext createContext() throws Exception {
    Path file = directory.resolve("venue" + book + ".p12");
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    command.addAll(List.of("-genkeypair", "-keyalg", "EC", "-dname", "CN=localhost"));
    command.addAll(List.of("-keystore", file.toString(), "-storepass", PASSWORD));
    Process keytool =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start();
    assertEquals(0, keytool.waitFor());
    KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    keys.init(KeyStore.getInstance(file.toFile(), PASSWORD.toCharArray()), PASSWORD.toCharArray());
    SSLContext context = SSLContext.getInstance("TLSv1.3");
    context.init(keys.getKeyManagers(), null, null);
    return context;
  }
}
