package io.stategrid.cli.operator;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.stategrid.Grid;
import io.stategrid.internal.config.SettingParser;
import io.stategrid.micrometer.GridMetrics;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.URI;

/** Serves one member's meters to Prometheus over HTTP, without authentication. */
public final class MetricsEndpoint implements AutoCloseable {
  private static final String PATH = "/metrics";

  static {
    // The JDK's server has no limits by default, so stalled clients could take every descriptor.
    System.getProperties().putIfAbsent("jdk.httpserver.maxConnections", "64");
    System.getProperties().putIfAbsent("sun.net.httpserver.maxReqTime", "5");
    System.getProperties().putIfAbsent("sun.net.httpserver.maxRspTime", "30");
  }

  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final HttpServer server;
  private final GridMetrics metrics;

  /** Starts to listen on the TCP address {@code address}. */
  public MetricsEndpoint(Grid grid, InetSocketAddress address) {
    try {
      server = HttpServer.create(address, 0, PATH, this::sendMeters);
    } catch (IOException e) {
      throw new UncheckedIOException(
          "cannot serve metrics at address=" + SettingParser.formatAddress(address), e);
    }
    metrics = GridMetrics.register(grid, registry);
    // With the default executor, one client that stalls would block every scrape.
    server.setExecutor(Thread::startVirtualThread);
    server.start();
  }

  public URI getUri() {
    return URI.create("http://" + SettingParser.formatAddress(server.getAddress()) + PATH);
  }

  @Override
  public void close() {
    server.stop(0);
    metrics.close();
  }

  private void sendMeters(HttpExchange exchange) throws IOException {
    try (exchange) {
      exchange.getResponseHeaders().set("Content-Type", "text/plain; version=0.0.4; charset=utf-8");
      exchange.sendResponseHeaders(HttpURLConnection.HTTP_OK, 0);
      registry.scrape(exchange.getResponseBody());
    }
  }
}
