package io.stategrid.fix;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.UnaryOperator;

/**
 * The session layer of a venue on a plain socket, which can send what QuickFIX/J would not. Fields
 * are written as {@code 35=8|17=a}. Callbacks run with this object's lock.
 */
final class SocketVenue implements AutoCloseable {
  private record StoredMessage(String type, String body, UnaryOperator<String> editor) {}

  static final DateTimeFormatter TIME_FORMAT = DateTimeFormatter.ofPattern("yyyyMMdd-HH:mm:ss.SSS");

  /** The gateway's messages, in the order of their numbers. */
  final List<Map<Integer, String>> receivedMessages = new CopyOnWriteArrayList<>();

  volatile boolean isAccepting = true;
  volatile boolean isAnsweringLogon = true;
  volatile boolean isResettingAtLogon;
  volatile int logonRequestCount;
  volatile int connectionCount;
  volatile String numberFormat = "%d";
  volatile Duration sendingDelay = Duration.ZERO;
  volatile Runnable logonHandler = () -> {};
  volatile Consumer<Map<Integer, String>> orderHandler = _ -> {};
  volatile Consumer<Map<Integer, String>> requestHandler = _ -> {};
  volatile IntConsumer resendHandler = number -> resendMessages(number, Integer.MAX_VALUE);

  private final String name;
  private final ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
  private final Map<Integer, StoredMessage> store = new HashMap<>();
  private final TreeMap<Integer, Map<Integer, String>> queue = new TreeMap<>();
  private volatile Socket connection;
  private volatile boolean isLoggedOn;
  private Map<Integer, String> logonRequest;
  private int nextNumber = 1;
  private int expectedNumber = 1;
  private int testRequestCount;

  SocketVenue(String name) throws IOException {
    this.name = name;
    Thread.ofPlatform().daemon().start(this::acceptConnections);
  }

  static Map<Integer, String> parseFields(String text) {
    Map<Integer, String> fields = new LinkedHashMap<>();
    text.replace('\u0001', '|')
        .lines()
        .flatMap(line -> List.of(line.split("\\|", -1)).stream())
        .filter(field -> !field.isEmpty())
        .forEach(field ->
            fields.put(
                Integer.valueOf(field.substring(0, field.indexOf('='))),
                field.substring(field.indexOf('=') + 1)));
    return fields;
  }

  /** Adds BeginString, BodyLength and CheckSum to fields that end with a separator. */
  static String frameMessage(String fields, int lengthError, int checksumError) {
    String text =
        ("8=FIX.4.4|9=" + (fields.length() + lengthError) + "|" + fields).replace('|', '\u0001');
    return text + "10=%03d\u0001".formatted((text.chars().sum() + checksumError) % 256);
  }

  static String frameMessage(String fields) {
    return frameMessage(fields, 0, 0);
  }

  /** Returns the example's settings, with this venue's address and files in {@code directory}. */
  String formatSettings(Path directory) throws IOException {
    return Files.readString(Path.of("config", "session.cfg"))
        .replace("Port=9878", "Port=" + server.getLocalPort())
        .replace("=VENUE", "=" + name)
        .replace("Path=fix/", "Path=" + directory + "/fix/");
  }

  int getPort() {
    return server.getLocalPort();
  }

  boolean isLoggedOn() {
    return isLoggedOn;
  }

  synchronized int getNextNumber() {
    return nextNumber;
  }

  void sendMessage(String type, String body) {
    sendMessage(type, body, SocketVenue::frameMessage);
  }

  /** {@code editor} frames each transmission of the message. */
  synchronized void sendMessage(String type, String body, UnaryOperator<String> editor) {
    if (!"01245A".contains(type)) {
      store.put(nextNumber, new StoredMessage(type, body, editor));
    }
    String fields = formatFields(type, nextNumber++, false, body);
    if (isLoggedOn) {
      writeText(editor.apply(fields));
    }
  }

  String formatFields(String type, int number, boolean isResent, String body) {
    return "35=%s|49=%s|56=GATEWAY|34=%s|%s52=%s|%s"
        .formatted(
            type,
            name,
            numberFormat.formatted(number),
            isResent ? "43=Y|" : "",
            TIME_FORMAT.format(LocalDateTime.now(ZoneOffset.UTC).minus(sendingDelay)),
            body.isEmpty() ? "" : body + "|");
  }

  synchronized void resendMessages(int firstNumber, int maxCount) {
    int endNumber = (int) Math.min(nextNumber, (long) firstNumber + maxCount);
    for (int number = firstNumber; number < endNumber; ) {
      StoredMessage message = store.get(number);
      int startNumber = number++;
      if (message != null) {
        writeText(
            message.editor.apply(formatFields(message.type, startNumber, true, message.body)));
        continue;
      }
      while (number < endNumber && !store.containsKey(number)) {
        number++;
      }
      writeText(frameMessage(formatFields("4", startNumber, true, "123=Y|36=" + number)));
    }
  }

  synchronized void clearStore() {
    store.clear();
  }

  synchronized void resetSequence() {
    expectedNumber = 1;
    resetOwnSequence(1);
  }

  /** The gateway's numbers continue. */
  synchronized void resetOwnSequence(int firstNumber) {
    nextNumber = firstNumber;
    store.clear();
  }

  synchronized void requestResend(int firstNumber) {
    expectedNumber = firstNumber;
    sendMessage("2", "7=" + firstNumber + "|16=0");
  }

  synchronized void answerLogon() {
    boolean isReset = logonRequest.containsKey(141);
    if (isReset || isResettingAtLogon) {
      resetSequence();
    }
    isLoggedOn = true;
    sendMessage("A", "98=0|108=30" + (isReset ? "|141=Y" : ""));
    logonHandler.run();
    queueMessage(logonRequest);
  }

  /** Refuses connections from then on. */
  void logOut() throws InterruptedException {
    synchronized (this) {
      isAccepting = false;
      sendMessage("5", "");
      isLoggedOn = false;
    }
    TradingFixture.waitUntil(() -> connection == null);
  }

  /** Returns once the gateway has processed every earlier message, and the replies to its own. */
  void awaitProcessing() throws InterruptedException {
    for (int previousCount = -1; previousCount != countRequests(); ) {
      previousCount = countRequests();
      exchangeHeartbeat();
    }
  }

  synchronized void closeConnection() {
    isLoggedOn = false;
    try {
      if (connection != null) {
        connection.close();
      }
    } catch (IOException exception) {
      throw new AssertionError(exception);
    }
  }

  synchronized void writeText(String text) {
    try {
      if (connection != null) {
        connection.getOutputStream().write(text.getBytes(ISO_8859_1));
      }
    } catch (IOException _) {
      isLoggedOn = false;
    }
  }

  @Override
  public void close() throws IOException {
    server.close();
    closeConnection();
  }

  private int countRequests() {
    return (int) receivedMessages.stream().filter(message -> !message.get(35).equals("0")).count();
  }

  /** A gap fill or a disconnection can discard a TestRequest or its answer, so it is repeated. */
  private void exchangeHeartbeat() throws InterruptedException {
    int startIndex = receivedMessages.size();
    String id = "test" + testRequestCount++;
    for (int pollCount = 0;
        receivedMessages.stream()
            .skip(startIndex)
            .noneMatch(message -> id.equals(message.get(112)));
        pollCount++) {
      if (pollCount % 200 == 0 && isLoggedOn) {
        sendMessage("1", "112=" + id);
      }
      Thread.sleep(1);
    }
  }

  private void acceptConnections() {
    while (!server.isClosed()) {
      try (Socket socket = server.accept()) {
        if (isAccepting) {
          socket.setTcpNoDelay(true);
          connection = socket;
          connectionCount++;
          readMessages(socket);
        }
      } catch (IOException _) {
        // The connection or the server is closed.
      }
      synchronized (this) {
        isLoggedOn = false;
        connection = null;
        queue.clear();
      }
    }
  }

  private void readMessages(Socket socket) throws IOException {
    InputStream input = new BufferedInputStream(socket.getInputStream());
    StringBuilder text = new StringBuilder();
    for (int value; (value = input.read()) >= 0; ) {
      text.append((char) value);
      if (value == 1 && text.indexOf("\u000110=", text.length() - 8) >= 0) {
        receiveMessage(socket, parseFields(text.toString()));
        text.setLength(0);
      }
    }
  }

  private synchronized void receiveMessage(Socket socket, Map<Integer, String> message) {
    if (socket.isClosed()) {
      return;
    }
    int number = Integer.parseInt(message.get(34));
    switch (message.get(35)) {
      case "A" -> {
        logonRequest = message;
        logonRequestCount++;
        if (isAnsweringLogon) {
          answerLogon();
        }
        return;
      }
      case "5" -> {
        if (isLoggedOn) {
          sendMessage("5", "");
        }
        expectedNumber += number == expectedNumber ? 1 : 0;
        closeConnection();
        return;
      }
      case "2" -> resendHandler.accept(Integer.parseInt(message.get(7)));
      default -> {}
    }
    queueMessage(message);
  }

  private void queueMessage(Map<Integer, String> message) {
    int number = Integer.parseInt(message.get(34));
    if (number > expectedNumber && queue.isEmpty()) {
      requestResend(expectedNumber);
    }
    queue.put(number, message);
    for (Map<Integer, String> next; (next = queue.remove(expectedNumber)) != null; ) {
      expectedNumber++;
      receivedMessages.add(next);
      switch (next.get(35)) {
        case "4" -> expectedNumber = Integer.parseInt(next.get(36));
        case "1" -> sendMessage("0", "112=" + next.get(112));
        case "D" -> orderHandler.accept(next);
        case "AF", "AD" -> requestHandler.accept(next);
        default -> {}
      }
    }
    queue.headMap(expectedNumber).clear();
  }
}
