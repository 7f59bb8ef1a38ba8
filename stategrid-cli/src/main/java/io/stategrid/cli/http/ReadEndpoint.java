package io.stategrid.cli.http;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import io.stategrid.ClusterCatalog;
import io.stategrid.GridException;
import io.stategrid.cli.query.BookQueries;
import io.stategrid.cli.query.RowWriter;
import io.stategrid.cli.query.RowWriter.Format;
import io.stategrid.cli.query.TableQuery;
import io.stategrid.internal.backup.PartitionReader;
import io.stategrid.internal.catalog.Catalog;
import io.stategrid.internal.catalog.TableDeclaration;
import io.stategrid.internal.cluster.ClusterState;
import io.stategrid.internal.node.EmbeddedGrid;
import io.stategrid.internal.protocol.TableFilter;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Serves the live page, and books and tables as JSON and CSV. docs/operations/http.md has the
 * paths.
 */
public final class ReadEndpoint implements AutoCloseable {
  /** Each query keeps one partition's rows on the heap. */
  private static final int MAX_QUERY_COUNT = 4;

  private static final int QUERY_WAIT_SECONDS = 10;
  private static final int BUFFER_LENGTH = 64 << 10;
  private static final Pattern QUERY_PATH =
      Pattern.compile("/(books|tables)(?:/(.+))?\\.(json|csv)");
  private static final String PATH_LIST =
      "/, /books.csv, /books/BOOK.csv, /tables.csv, /tables/TABLE.csv and"
          + " /tables/TABLE/ROUTING_KEY.csv, or .json";

  private final EmbeddedGrid grid;
  private final ClusterAccess cluster;
  private final AccessPolicy policy;
  private final BookQueries books;
  private final OverviewSource overview;
  private final Semaphore queryPermits = new Semaphore(MAX_QUERY_COUNT, true);
  private final HttpListener listener;

  /** Starts to listen. */
  public ReadEndpoint(EmbeddedGrid grid, ClusterAccess cluster, AccessPolicy policy) {
    this.grid = grid;
    this.cluster = cluster;
    this.policy = policy;
    books = new BookQueries(grid);
    overview = new OverviewSource(grid, books, cluster);
    listener = new HttpListener(policy.getAddress(), "/", this::handleRequest);
  }

  public URI getUri() {
    return listener.getUri("/");
  }

  @Override
  public void close() {
    listener.close();
  }

  /** An exception leaves the exchange open, so that the server drops the connection instead. */
  private void handleRequest(HttpExchange exchange) throws IOException {
    Headers headers = exchange.getResponseHeaders();
    headers.set(
        "Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'");
    headers.set("X-Content-Type-Options", "nosniff");
    headers.set("Cache-Control", "no-store");
    try {
      policy.checkRequest(exchange);
      sendResponse(exchange);
    } catch (HttpError e) {
      sendError(exchange, e.getStatusCode(), e);
    } catch (IllegalArgumentException e) {
      sendError(exchange, HTTP_NOT_FOUND, e);
    } catch (GridException | PartitionReader.StallException | InterruptedException e) {
      sendError(exchange, HTTP_UNAVAILABLE, e);
    }
    exchange.close();
  }

  private void sendResponse(HttpExchange exchange) throws IOException, InterruptedException {
    String path = exchange.getRequestURI().getPath();
    if (exchange.getRequestURI().getRawQuery() != null) {
      throw new HttpError(HTTP_BAD_REQUEST, "no path takes a query; the paths are " + PATH_LIST);
    }
    switch (path) {
      case "/" -> sendResource(exchange, "page.html", "text/html");
      case "/page.css" -> sendResource(exchange, "page.css", "text/css");
      case "/page.js" -> sendResource(exchange, "page.js", "text/javascript");
      case "/overview.json" -> {
        getCatalog();
        sendBytes(exchange, overview.getJson().getBytes(UTF_8), "application/json");
      }
      default -> runQuery(exchange, path);
    }
  }

  private void runQuery(HttpExchange exchange, String path)
      throws IOException, InterruptedException {
    Matcher matcher = QUERY_PATH.matcher(path);
    if (!matcher.matches()) {
      throw new HttpError(HTTP_NOT_FOUND, "path=" + path + " is not one of " + PATH_LIST);
    }
    Catalog catalog = getCatalog();
    String name = matcher.group(2);
    Format format = matcher.group(3).equals("csv") ? Format.CSV : Format.JSON;
    ResponseBody body =
        new ResponseBody(exchange, format == Format.CSV ? "text/csv" : "application/json");
    Writer output = new BufferedWriter(new OutputStreamWriter(body, UTF_8), BUFFER_LENGTH);
    if (!queryPermits.tryAcquire(QUERY_WAIT_SECONDS, TimeUnit.SECONDS)) {
      throw new HttpError(
          HTTP_UNAVAILABLE, MAX_QUERY_COUNT + " other queries are running; try again");
    }
    try {
      if (matcher.group(1).equals("tables")) {
        writeTables(catalog, name, format, output);
      } else if (name == null) {
        books.writeBooks(format, output);
      } else {
        books.writePositions(name, format, output);
      }
    } finally {
      queryPermits.release();
    }
    body.finishResponse();
  }

  /**
   * Writes the rows that {@code selection}, TABLE or TABLE/ROUTING_KEY, names, or else the list.
   */
  private void writeTables(
      Catalog catalog, @Nullable String selection, Format format, Writer output)
      throws IOException, InterruptedException {
    if (selection == null) {
      RowWriter writer =
          format.createWriter(output, List.of("table", "copied", "retention_seconds", "layout"));
      for (ClusterCatalog.TableEntry table : catalog.toClusterCatalog().tables()) {
        Duration retention = table.retention();
        writer.writeRow(
            Arrays.<@Nullable Object>asList(
                table.name(),
                table.isCopied(),
                retention == null ? null : retention.toMillis() / 1000.0,
                table.layout()));
      }
      writer.finishRows();
      return;
    }
    String[] parts = selection.split("/", 2);
    TableDeclaration table = TableQuery.findTable(catalog, parts[0]);
    OptionalLong routingKey =
        parts.length == 1 ? OptionalLong.empty() : OptionalLong.of(books.parseRoutingKey(parts[1]));
    TableQuery query = new TableQuery(table, routingKey, format, output);
    if (TableFilter.of(grid.getConfig()).isCopied(table.computeId())) {
      query.scanCopy(grid);
    } else {
      cluster.scanReplicas(query);
    }
  }

  /** Throws unless the cluster is open, because a part of a restore is no state that ever was. */
  private Catalog getCatalog() {
    ClusterState state =
        grid.callAgent(grid.getNode().getHostCopy().getPrimaries()::getClusterState);
    if (state == null || !state.catalog().isEstablished()) {
      throw new HttpError(HTTP_UNAVAILABLE, "this member has not joined a cluster yet");
    }
    if (state.catalog().getRestoreId() != 0) {
      throw new HttpError(HTTP_UNAVAILABLE, "the cluster is being restored from a backup");
    }
    return state.catalog();
  }

  private static void sendResource(HttpExchange exchange, String name, String mediaType)
      throws IOException {
    try (InputStream resource =
        Objects.requireNonNull(ReadEndpoint.class.getResourceAsStream(name))) {
      sendBytes(exchange, resource.readAllBytes(), mediaType);
    }
  }

  private static void sendBytes(HttpExchange exchange, byte[] bytes, String mediaType)
      throws IOException {
    ResponseBody body = new ResponseBody(exchange, mediaType);
    body.write(bytes);
    body.finishResponse();
  }

  private static void sendError(HttpExchange exchange, int statusCode, Exception error)
      throws IOException {
    if (ResponseBody.hasStarted(exchange)) {
      // Without its last chunk, no client takes the rows so far for the whole result.
      throw new IOException("the response is incomplete", error);
    }
    byte[] text = (error.getMessage() + "\n").getBytes(UTF_8);
    exchange.getResponseHeaders().set("Content-Type", "text/plain; charset=utf-8");
    boolean hasBody = !exchange.getRequestMethod().equals("HEAD");
    exchange.sendResponseHeaders(statusCode, hasBody ? text.length : -1);
    if (hasBody) {
      exchange.getResponseBody().write(text);
    }
  }
}
