package io.stategrid.fix;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import quickfix.Responder;
import quickfix.Session;
import quickfix.SessionID;
import quickfix.SessionSettings;

class SerialWriteFilterTest extends VenueModelFixture {
  private static final int WRITE_COUNT = 100_000;

  @Test
  void losesNoMessageWhenTwoThreadsWrite() throws Exception {
    SessionID sessionId = getSessionId();
    SessionSettings settings = new SessionSettings(writeSettings(session).toString());
    try (ServerSocket server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      settings.setLong(sessionId, "SocketConnectPort", server.getLocalPort());
      settings.setLong(sessionId, "LogonTimeout", 600);
      try (var _ = new OrderGateway(grid, MODEL, settings);
          Socket socket = server.accept()) {
        Session fixSession = Session.lookupSession(sessionId);
        waitUntil(fixSession::hasResponder);
        Responder responder = fixSession.getResponder();
        Runnable writer =
            () -> {
              for (int count = 0; count < WRITE_COUNT; count++) {
                responder.send("\nmessage\n");
              }
            };
        Thread otherWriter = Thread.ofPlatform().start(writer);
        writer.run();
        otherWriter.join();
        responder.send("\nend\n");
        Stream<String> lines =
            new BufferedReader(
                    new InputStreamReader(socket.getInputStream(), StandardCharsets.US_ASCII))
                .lines();
        assertEquals(
            2 * WRITE_COUNT,
            lines.takeWhile(line -> !line.equals("end")).filter("message"::equals).count());
      }
    }
  }
}
