package io.stategrid.fix;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import quickfix.ApplicationAdapter;
import quickfix.ConfigError;
import quickfix.FieldNotFound;
import quickfix.MemoryStoreFactory;
import quickfix.Message;
import quickfix.ScreenLogFactory;
import quickfix.Session;
import quickfix.SessionID;
import quickfix.SessionSettings;
import quickfix.SocketAcceptor;
import quickfix.field.ClOrdID;
import quickfix.field.MsgType;
import quickfix.fix44.MessageFactory;
import quickfix.fix44.NewOrderSingle;

/** A QuickFIX/J acceptor on loopback that queues requests, and sends the test's reports. */
final class TestVenue extends ApplicationAdapter implements AutoCloseable {
  private final SessionID sessionId;
  private final BlockingQueue<Message> requests = new LinkedBlockingQueue<>();
  private final SocketAcceptor acceptor;

  /** Changes each message after QuickFIX/J has written its header. */
  volatile Consumer<Message> messageEditor = _ -> {};

  TestVenue(String name) throws ConfigError {
    sessionId = new SessionID("FIX.4.4", name, "GATEWAY");
    SessionSettings settings = new SessionSettings();
    settings.setString(sessionId, "ConnectionType", "acceptor");
    settings.setString(sessionId, "SocketAcceptAddress", "127.0.0.1");
    settings.setLong(sessionId, "SocketAcceptPort", 0);
    settings.setBool(sessionId, "NonStopSession", true);
    acceptor =
        new SocketAcceptor(
            this,
            new MemoryStoreFactory(),
            settings,
            new ScreenLogFactory(false, false, false),
            new MessageFactory());
    acceptor.setIoFilterChainBuilder(SerialWriteFilter::addToChain);
    acceptor.start();
  }

  /**
   * Writes the example's session settings, with this venue's port and files in {@code directory}.
   */
  Path writeSessionFile(Path directory) throws IOException {
    int port =
        ((InetSocketAddress) acceptor.getEndpoints().iterator().next().getLocalAddress()).getPort();
    return Files.writeString(
        directory.resolve("session.cfg"),
        Files.readString(Path.of("config", "session.cfg"))
            .replace("Port=9878", "Port=" + port)
            .replace("=VENUE", "=" + sessionId.getSenderCompID())
            .replace("Path=fix/", "Path=" + directory + "/fix/"));
  }

  Session getSession() {
    return Session.lookupSession(sessionId);
  }

  SessionID getGatewaySessionId() {
    return new SessionID("FIX.4.4", "GATEWAY", sessionId.getSenderCompID());
  }

  @Override
  public void fromApp(Message message, SessionID sessionId) {
    requests.add(message);
  }

  @Override
  public void toApp(Message message, SessionID sessionId) {
    messageEditor.accept(message);
  }

  @Override
  public void toAdmin(Message message, SessionID sessionId) {
    messageEditor.accept(message);
  }

  Message takeRequest() throws InterruptedException {
    return requests.take();
  }

  /** Waits for the next order, skipping status requests, and asserts its ClOrdID. */
  VenueOrder takeOrder(String expectedId) throws InterruptedException, FieldNotFound {
    Message request = takeRequest();
    while (!(request instanceof NewOrderSingle)) {
      request = takeRequest();
    }
    assertEquals(expectedId, request.getString(ClOrdID.FIELD));
    return new VenueOrder(request);
  }

  /** Waits for the next request, and asserts that it asks for the status of {@code expectedId}. */
  Message takeStatusRequest(String expectedId) throws InterruptedException, FieldNotFound {
    Message request = takeRequest();
    assertEquals(
        List.of(MsgType.ORDER_STATUS_REQUEST, expectedId),
        List.of(request.getHeader().getString(MsgType.FIELD), request.getString(ClOrdID.FIELD)));
    return request;
  }

  void sendMessages(Message... messages) {
    for (Message message : messages) {
      getSession().send(message);
    }
  }

  @Override
  public void close() {
    acceptor.stop(true);
  }
}
