package io.stategrid.fix.ledger;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.Scanner;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * The venue's side of a FIX 4.4 session. Its own thread answers session messages. It only queues
 * application messages, so that a test decides when the venue acts on them.
 */
final class FixAcceptor implements AutoCloseable {
  /** The next sequence number in each direction. */
  record SequenceNumbers(int outgoing, int incoming) {}

  private static final Set<String> SESSION_TYPES = Set.of("0", "1", "2", "4", "5", "A");
  private static final long TEST_REQUEST_INTERVAL_NS = 300_000_000;

  private final String compId;
  private final LongSupplier clock;
  private final Trace trace;
  private final ServerSocket server = new ServerSocket(0, 4, InetAddress.getLoopbackAddress());
  private final TreeMap<Integer, FixMessage> resendStore = new TreeMap<>();
  private final TreeMap<Integer, FixMessage> earlyMessages = new TreeMap<>();
  private final Queue<FixMessage> requests = new ArrayDeque<>();
  private Socket connection;
  private boolean isAccepting = true;
  private boolean isLoggedOn;
  private boolean isDroppingMessages;
  private int outgoingNumber = 1;
  private int incomingNumber = 1;
  private int firstUnsentNumber;
  private int checksumError;
  private int sentTestId;
  private int answeredTestId;
  private long nextTestRequestNs;

  FixAcceptor(String compId, LongSupplier clock, Trace trace) throws IOException {
    this.compId = compId;
    this.clock = clock;
    this.trace = trace;
    Thread.ofPlatform().name("acceptor-" + compId).daemon().start(this::serveConnections);
  }

  String getCompId() {
    return compId;
  }

  int getPort() {
    return server.getLocalPort();
  }

  synchronized boolean isLoggedOn() {
    return isLoggedOn;
  }

  synchronized SequenceNumbers getSequenceNumbers() {
    return new SequenceNumbers(outgoingNumber, incomingNumber);
  }

  /** Also discards the messages that a ResendRequest could have recovered. */
  synchronized void setSequenceNumbers(SequenceNumbers numbers) {
    outgoingNumber = numbers.outgoing;
    incomingNumber = numbers.incoming;
    resendStore.clear();
  }

  /** Makes a gap fill replace each message that has been sent so far. */
  synchronized void clearResendStore() {
    resendStore.clear();
  }

  /** Drops all messages in both directions, until the connection ends. */
  synchronized void dropMessages() {
    isDroppingMessages = true;
  }

  /** Neither transmits nor stores a Heartbeat and the messages of {@code traffic}. */
  synchronized void discardMessages(Runnable traffic) {
    int firstNumber = outgoingNumber;
    isDroppingMessages = true;
    sendMessage(FixMessage.ofType("0"));
    traffic.run();
    isDroppingMessages = false;
    resendStore.tailMap(firstNumber).clear();
  }

  /** Returns the number after that of the last new message that was transmitted. */
  synchronized int getFirstUnsentNumber() {
    return firstUnsentNumber;
  }

  /** Gives the next transmission a wrong CheckSum. */
  synchronized void garbleNextMessage() {
    checksumError = 1;
  }

  synchronized void acceptConnections() {
    isAccepting = true;
  }

  /** Returns the gateway's oldest unprocessed application message, or null. */
  synchronized FixMessage pollRequest() {
    return requests.poll();
  }

  /** Without a logon, the message only takes a sequence number and is stored. */
  synchronized void sendMessage(FixMessage message) {
    int number = outgoingNumber++;
    if (!SESSION_TYPES.contains(message.getType())) {
      resendStore.put(number, message.withField(122, FixMessage.formatTime(clock.getAsLong())));
    }
    if (isLoggedOn && !isDroppingMessages) {
      firstUnsentNumber = outgoingNumber;
    }
    writeMessage(number, message);
  }

  /** Returns once the gateway is logged on and has processed every earlier message. */
  void exchangeHeartbeat() {
    int testId = beginTestRequest();
    Await.waitUntil("the Heartbeat with TestReqID=" + testId, () -> pollTestRequest(testId));
  }

  /** Exchanges Logout messages, and refuses connections from then on. */
  void logOut() {
    synchronized (this) {
      isAccepting = false;
      sendMessage(FixMessage.ofType("5"));
      isLoggedOn = false;
    }
    Await.waitUntil("the end of the connection", this::isDisconnected);
  }

  /** Closes the socket without a Logout, and refuses connections from then on. */
  synchronized void breakConnection() {
    isAccepting = false;
    closeConnection();
  }

  @Override
  public void close() throws IOException {
    server.close();
    breakConnection();
  }

  private synchronized boolean isDisconnected() {
    return connection == null;
  }

  private synchronized int beginTestRequest() {
    nextTestRequestNs = System.nanoTime();
    return ++sentTestId;
  }

  /** Repeats the TestRequest, because a gap fill can replace it or its reply. */
  private synchronized boolean pollTestRequest(int testId) {
    if (answeredTestId < testId && isLoggedOn && System.nanoTime() - nextTestRequestNs >= 0) {
      nextTestRequestNs = System.nanoTime() + TEST_REQUEST_INTERVAL_NS;
      sendMessage(FixMessage.ofType("1").withField(112, testId));
    }
    return answeredTestId >= testId;
  }

  private synchronized void closeConnection() {
    try (Socket _ = connection) {
      connection = null;
      isLoggedOn = false;
      isDroppingMessages = false;
      earlyMessages.clear();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private synchronized boolean openConnection(Socket socket) throws IOException {
    socket.setTcpNoDelay(true);
    connection = isAccepting ? socket : null;
    return isAccepting;
  }

  private void serveConnections() {
    while (!server.isClosed()) {
      try (Socket socket = server.accept();
          Scanner input = new Scanner(socket.getInputStream(), ISO_8859_1)) {
        if (openConnection(socket)) {
          for (String text;
              (text = input.findWithinHorizon("(?s).*?\00110=...\001", 0)) != null; ) {
            receiveMessage(socket, new FixMessage(text.replace('\001', '|')));
          }
        }
      } catch (IOException _) {
        // The test has closed the socket or the server.
      }
      closeConnection();
    }
  }

  private synchronized void receiveMessage(Socket socket, FixMessage message) {
    if (socket.isClosed()) {
      return;
    }
    trace.addMessage(isDroppingMessages ? "not received" : "received", message);
    if (isDroppingMessages) {
      return;
    }
    int number = message.getNumber(34);
    switch (message.getType()) {
      case "A" -> answerLogon(message);
      case "2" -> resendMessages(message.getNumber(7), message.getNumber(16));
      case "5" -> {
        incomingNumber += number == incomingNumber ? 1 : 0;
        if (isLoggedOn) {
          sendMessage(FixMessage.ofType("5"));
        }
        closeConnection();
        return;
      }
      default -> {}
    }
    if (number > incomingNumber && earlyMessages.isEmpty()) {
      sendMessage(FixMessage.ofType("2").withField(7, incomingNumber).withField(16, 0));
    }
    earlyMessages.put(number, message);
    while (earlyMessages.containsKey(incomingNumber)) {
      processMessage(earlyMessages.get(incomingNumber++));
    }
    earlyMessages.headMap(incomingNumber).clear();
  }

  private void processMessage(FixMessage message) {
    String testId = message.findValue(112);
    switch (message.getType()) {
      case "0" -> answeredTestId = testId == null ? answeredTestId : Integer.parseInt(testId);
      case "1" -> sendMessage(FixMessage.ofType("0").withField(112, testId));
      case "4" -> incomingNumber = message.getNumber(36);
      case "2", "3", "A" -> {}
      default -> requests.add(message);
    }
  }

  private void answerLogon(FixMessage logon) {
    String resetFlag = logon.findValue(141);
    if ("Y".equals(resetFlag)) {
      setSequenceNumbers(new SequenceNumbers(1, 1));
    }
    isLoggedOn = true;
    sendMessage(FixMessage.ofType("A").withFields("98=0|108=30|").withField(141, resetFlag));
  }

  private void resendMessages(int firstNumber, int lastNumber) {
    int endNumber = lastNumber == 0 ? outgoingNumber : Math.min(outgoingNumber, lastNumber + 1);
    for (int number = firstNumber; number < endNumber; ) {
      Map.Entry<Integer, FixMessage> stored = resendStore.ceilingEntry(number);
      if (stored != null && stored.getKey() == number) {
        writeMessage(number++, stored.getValue());
      } else {
        int newNumber = stored == null ? endNumber : Math.min(endNumber, stored.getKey());
        writeMessage(
            number,
            FixMessage.ofType("4")
                .withField(122, FixMessage.formatTime(clock.getAsLong()))
                .withField(123, "Y")
                .withField(36, newNumber));
        number = newNumber;
      }
    }
  }

  /** A message with an OrigSendingTime is a retransmission. */
  private void writeMessage(int number, FixMessage message) {
    String originalTime = message.findValue(122);
    FixMessage fields =
        FixMessage.ofType(message.getType())
            .withFields("34=%d|49=%s|56=GATEWAY|".formatted(number, compId))
            .withField(52, FixMessage.formatTime(clock.getAsLong()))
            .withField(43, originalTime == null ? null : "Y")
            .withField(122, originalTime)
            .withField(97, message.findValue(97))
            .withFields(
                message.withField(35, null).withField(122, null).withField(97, null).text());
    boolean isTransmitted = isLoggedOn && !isDroppingMessages;
    trace.addMessage(isTransmitted ? "sent" : "not sent", fields);
    if (!isTransmitted) {
      return;
    }
    String text = "8=FIX.4.4|9=%d|%s".formatted(fields.text().length(), fields.text());
    text = text.replace('|', '\001');
    text += "10=%03d\001".formatted((text.chars().sum() + checksumError) % 256);
    checksumError = 0;
    try {
      connection.getOutputStream().write(text.getBytes(ISO_8859_1));
    } catch (IOException _) {
      closeConnection();
    }
  }
}
