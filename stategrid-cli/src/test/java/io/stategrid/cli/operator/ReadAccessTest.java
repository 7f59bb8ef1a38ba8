package io.stategrid.cli.operator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.DecimalPlaces;
import io.stategrid.Grid;
import io.stategrid.Outcome;
import io.stategrid.Processor;
import io.stategrid.Table;
import io.stategrid.cli.http.AccessPolicy;
import io.stategrid.cli.http.ReadEndpoint;
import io.stategrid.cli.operator.OperatedCluster.Result;
import io.stategrid.cli.query.RowWriter;
import io.stategrid.internal.node.EmbeddedGrid;
import java.io.IOException;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** HTTP, the live page, {@code scan} and {@code call}, on one cluster with the risk model. */
@Timeout(180)
@SuppressWarnings("NullAway.Init") // startCluster sets the fields.
class ReadAccessTest {
  public enum Color {
    RED,
    GREEN
  }

  /** The commands know it only from the catalog. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Sample(
      @DecimalPlaces(2) long cost,
      String text,
      Color color,
      boolean isSet,
      double ratio,
      byte[] bytes,
      short count) {}

  public record Note(String text) {}

  private static final String MARKUP = "=1+1,\"<img src=x onerror=\"document.body.remove()\">";
  private static final String TOKEN = "a-token-for-tests-only";
  private static final Table<Sample> SAMPLES = Table.of("samples", Sample.class);
  private static final Table<Note> NOTES = Table.ofReplicasOnly("notes", Note.class);
  private static final Table<Note> LONG_NOTES = Table.ofReplicasOnly("long_notes", Note.class);
  private static final Processor<Sample, Sample> STORE =
      Processor.of(
          "store",
          1,
          Sample.class,
          Sample.class,
          (context, arguments, result) -> {
            context.getRow(SAMPLES, "key").set(arguments.get());
            result.set(arguments.get());
            if (arguments.get().cost() < 0) {
              context.reject();
            }
          });
  private static final InetSocketAddress ANY_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  @TempDir static Path directory;
  private static OperatedCluster cluster;
  private static MemberClusterAccess access;
  private static ReadEndpoint endpoint;
  private static ReadEndpoint tokenEndpoint;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster =
        new OperatedCluster(
            directory,
            2,
            builder ->
                OperatedCluster.MODEL
                    .registerWith(builder)
                    .addTable(SAMPLES)
                    .addTable(NOTES)
                    .addTable(LONG_NOTES)
                    .addProcessor(STORE));
    Path file =
        Files.writeString(
            directory.resolve("positions.csv"),
            """
            book,instrument,quantity,mark_price,multiplier,limit
            Macro/EU,ESH7,-2,5912.25,50,1000000
            Macro/EU,BTC,0.125,97000.5,1,1000000
            Rates,BTC,0.5,97000.5,1,50000
            """);
    cluster.runCommand("import", file).assertMatches(0);
    cluster.runCommand("halt", "--book=Rates", "--reason", MARKUP).assertMatches(0);
    Grid grid = cluster.members.getMember(0);
    grid.put(NOTES, 5, MARKUP, new Note("zürich"));
    grid.put(NOTES, 6, 1, new Note("other"));
    access = new MemberClusterAccess(grid.getConfig());
    endpoint = new ReadEndpoint((EmbeddedGrid) grid, access, new AccessPolicy(ANY_PORT, null));
    tokenEndpoint =
        new ReadEndpoint((EmbeddedGrid) grid, access, new AccessPolicy(ANY_PORT, TOKEN));
  }

  @AfterAll
  static void stopCluster() {
    endpoint.close();
    tokenEndpoint.close();
    access.close();
    cluster.close();
  }

  @Test
  void servesBooksWithNamesAndDecimalNumbers() throws IOException {
    assertEquals(
        new Result(
            200,
            """
            instrument,quantity,mark_price,multiplier,currency,value
            BTC,0.125,97000.5000,1,,12125.0625
            ESH7,-2,5912.2500,50,,-591225.0000
            """),
        requestPath("/books/Macro%2FEU.csv"));
    JsonNode rates = parseJson(requestPath("/books.json")).get(1);
    assertEquals("Rates", rates.get("book").asString());
    assertEquals(0.970005, rates.get("usage").asDouble(), 1e-9);
    assertEquals(MARKUP, rates.get("halts").asString());
    requestPath("/books.csv").assertMatches(200, ",\"'" + MARKUP.replace("\"", "\"\"") + "\"\n");
  }

  @Test
  void servesAndScansReplicasOnlyTable() throws IOException {
    JsonNode rows = parseJson(requestPath("/tables/notes/5.json"));
    assertEquals(1, rows.size());
    assertEquals(MARKUP, rows.get(0).get("row_key").asString());
    assertEquals("zürich", rows.get(0).get("text").asString());
    Result scan = cluster.runCommand("scan", "notes");
    scan.assertMatches(0, "routing_key,row_key,row_version,text\n", "\n5,\"'=1+1,", ",other\n");
    requestPath("/tables.csv").assertMatches(200, "\nnotes,false,,(String text)\n");
  }

  @Test
  void callsProcessorAndScansItsRowWithoutTheirClasses() throws IOException {
    String json =
        "{\"cost\":12.50,\"text\":\"é\\n\",\"color\":\"GREEN\",\"isSet\":true,\"ratio\":0.5,\"bytes\":\"AQI=\",\"count\":-3}";
    cluster.runCommand("call", "store", 7, json).assertMatches(0, json);
    assertEquals(
        1250, cluster.members.getMember(1).get(SAMPLES, 7, "key").getValueOrThrow().cost());
    cluster
        .runCommand("call", "store@1", 7, "{\"cost\":-1}")
        .assertMatches(1, "\"cost\":-1.00,\"text\":\"\"");

    Result scan = cluster.runCommand("scan", "samples", "--json");
    scan.assertMatches(
        0, "[\n{\"routing_key\":7,\"row_key\":\"key\",", json.substring(1) + "\n]\n");
    assertEquals(parseJson(scan), parseJson(requestPath("/tables/samples.json")));
    // A price of the risk model has its instrument's decimal places, not the layout's four.
    requestPath("/tables/risk.positions/Rates.json")
        .assertMatches(200, "\"markPrice\":9700050000000,");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          store   | {"cost":0.001}        | does not fit the argument '@DecimalPlaces(2) long cost'
          store   | {"cost":1e999999999}  | does not fit
          store   | {"ratio":1e999}       | does not fit
          store   | {"ratio":1e-999}      | does not fit
          store   | {"ratio":9007199254740993} | does not fit
          store   | {"text":"\\ud800"}     | does not fit
          store   | {"count":40000}       | does not fit
          store   | {"color":"BLUE"}      | enum {RED, GREEN}
          store   | {"Cost":1}            | argument=Cost is not among [cost,
          store   | {cost:1}              | not JSON
          store@2 | {}                    | store@1
          """)
  void refusesInvalidCall(String processor, String json, String expectedError) {
    cluster.runCommand("call", processor, 8, json).assertMatches(2, expectedError);
    assertEquals(null, cluster.members.getMember(0).get(SAMPLES, 8, "key").value());
  }

  @Test
  void csvKeepsBytesAndDistinguishesEscapedText() throws IOException {
    StringWriter csv = new StringWriter();
    RowWriter writer = RowWriter.Format.CSV.createWriter(csv, List.of("bytes", "a", "b"));
    writer.writeRow(List.of(new byte[] {-8}, "=x", "'=x"));
    writer.finishRows();
    assertEquals("bytes,a,b\n+A==,'=x,''=x\n", csv.toString());
  }

  @Test
  void sendsLengthOrRefusesOverHttp10() throws IOException {
    Grid grid = cluster.members.getMember(0);
    Note note = new Note("x".repeat(2000));
    IntStream.range(0, 10).forEach(key -> grid.put(LONG_NOTES, 1, key, note));
    try (Socket socket = openRequest("GET /tables/long_notes/1.csv HTTP/1.0")) {
      String[] parts = new String(socket.getInputStream().readAllBytes(), UTF_8).split("\r\n\r\n");
      assertTrue(parts[0].contains("Content-length: " + parts[1].length()), parts[0]);
    }
    putLongNotes();
    requestPath("/tables/long_notes/2.csv").assertMatches(505, "proxy_http_version 1.1");
  }

  @Test
  void servesReplicasOnlyTableBesideClientThatStopsReading() throws IOException {
    putLongNotes();
    try (Socket stalled = openRequest("GET /tables/long_notes/2.csv HTTP/1.1")) {
      assertEquals("HTTP/1.1 200", new String(stalled.getInputStream().readNBytes(12), UTF_8));
      requestPath("/tables/notes/6.csv").assertMatches(200, ",other\n");
    }
  }

  @Test
  void namesTheCauseOfEachRefusal() throws IOException {
    requestPath("/books/Absent.csv").assertMatches(404, "book=Absent is not a registered name");
    requestPath("/books/99.csv").assertMatches(404, "book=99 has no limit and no position");
    requestPath("/tables/absent.csv").assertMatches(404, "table=absent", "samples");
    requestPath("/books").assertMatches(404, "/books/BOOK.csv");
    requestPath("/books.csv?book=Rates").assertMatches(400, "no path takes a query");
    sendRequest(endpoint, "POST /books.csv", "Host: localhost").assertMatches(405, "read-only");
    for (String host :
        List.of("example.test", "localhost.example.test:80", "127.0.0.1.example.test")) {
      sendRequest(endpoint, "GET /books.csv", "Host: " + host).assertMatches(403, "Host header");
    }
    sendRequest(endpoint, "GET /books.csv", "Host: localhost", "Sec-Fetch-Site: cross-site")
        .assertMatches(403, "another site");
  }

  @Test
  void requiresTheTokenIfItHasOne() throws IOException {
    String basic = "Basic " + Base64.getEncoder().encodeToString(("any:" + TOKEN).getBytes(UTF_8));
    for (String authorization : List.of("", "Bearer " + TOKEN + "x", "Basic ?", TOKEN)) {
      sendRequest(
              tokenEndpoint, "GET /books.csv", "Host: localhost", "Authorization: " + authorization)
          .assertMatches(401);
    }
    for (String authorization : List.of("Bearer " + TOKEN, basic)) {
      sendRequest(
              tokenEndpoint,
              "GET /books.csv",
              "Host: example.test",
              "Authorization: " + authorization)
          .assertMatches(200, "Rates");
    }
    String dataDirectory = "--set=data_directory=" + directory.resolve("unused");
    OperatedCluster.executeCommand(Stream.of("member", dataDirectory, "--http-address=0.0.0.0:1"))
        .assertMatches(2, "not a loopback address, so it needs --http-token-file");
    cluster
        .runCommand("member", dataDirectory, "--http-address=1")
        .assertMatches(2, "the cluster has a secret");
    Path weakToken = Files.writeString(directory.resolve("token"), "short\n");
    cluster
        .runCommand("member", dataDirectory, "--http-address=1", "--http-token-file", weakToken)
        .assertMatches(2, "must be 16");
    assertFalse(Files.exists(directory.resolve("unused")));
  }

  @Test
  void showsTheLivePageInChromium() throws IOException, InterruptedException {
    Path page = directory.resolve("page.html");
    Process chromium =
        new ProcessBuilder(
                "chromium",
                "--headless",
                "--no-sandbox",
                "--disable-gpu",
                "--disable-dev-shm-usage",
                "--no-proxy-server",
                "--disable-background-networking",
                "--disable-component-update",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                "--user-data-dir=" + directory.resolve("chromium"),
                "--virtual-time-budget=1500",
                "--dump-dom",
                endpoint.getUri().toString())
            .redirectOutput(page.toFile())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    try {
      assertTrue(chromium.waitFor(120, TimeUnit.SECONDS));
    } finally {
      chromium.destroyForcibly();
    }

    String html = Files.readString(page);
    new Result(chromium.exitValue(), html)
        .assertMatches(
            0,
            ">test-cluster<",
            ">host-1<",
            "Book</th>",
            ">97%<",
            ">57%<",
            ">book Rates<",
            MARKUP.replace("<", "&lt;").replace(">", "&gt;"));
    assertTrue(html.indexOf(">Rates<") < html.indexOf(">Macro/EU<"), html);
    assertFalse(html.contains("<img"), html);
  }

  /** Stores 16 MB under routing key 2, which exceeds the buffers of a socket. */
  private static void putLongNotes() {
    Grid grid = cluster.members.getMember(0);
    Note note = new Note("x".repeat(8000));
    IntStream.range(0, 2000)
        .mapToObj(key -> grid.putAsync(LONG_NOTES, 2, key, note))
        .gather(Gatherers.windowFixed(20))
        .flatMap(List::stream)
        .forEach(result -> assertEquals(Outcome.APPLIED, result.join().outcome()));
  }

  private static Socket openRequest(String requestLine) throws IOException {
    Socket socket = new Socket(ANY_PORT.getAddress(), endpoint.getUri().getPort());
    socket.getOutputStream().write((requestLine + "\r\nHost: localhost\r\n\r\n").getBytes(UTF_8));
    return socket;
  }

  /** Skips the progress lines of a slow command. */
  private static JsonNode parseJson(Result result) {
    return JsonMapper.shared().readTree(result.text().substring(result.text().indexOf('[')));
  }

  private static Result requestPath(String path) throws IOException {
    return sendRequest(endpoint, "GET " + path, "Host: localhost:1");
  }

  /** Returns the status code and the body. The JDK's clients do not let a test set Host. */
  private static Result sendRequest(ReadEndpoint target, String request, String... headers)
      throws IOException {
    try (Socket socket = new Socket(ANY_PORT.getAddress(), target.getUri().getPort())) {
      socket
          .getOutputStream()
          .write(
              (request + " HTTP/1.0\r\n" + String.join("\r\n", headers) + "\r\n\r\n")
                  .getBytes(UTF_8));
      String[] parts =
          new String(socket.getInputStream().readAllBytes(), UTF_8).split("\r\n\r\n", 2);
      return new Result(Integer.parseInt(parts[0].substring(9, 12)), parts[1]);
    }
  }
}
