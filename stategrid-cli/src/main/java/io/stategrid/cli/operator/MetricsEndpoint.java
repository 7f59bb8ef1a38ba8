package io.stategrid.cli.operator;

import com.sun.net.httpserver.HttpExchange;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.stategrid.Grid;
import io.stategrid.cli.http.HttpListener;
import io.stategrid.micrometer.GridMetrics;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.URI;

/** Serves one member's meters to Prometheus over HTTP, without authentication. */
public final class MetricsEndpoint implements AutoCloseable {
  private static final String PATH = "/metrics";

  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final HttpListener listener;
  private final GridMetrics metrics;

  /** Starts to listen on the TCP address {@code address}. */
  public MetricsEndpoint(Grid grid, InetSocketAddress address) {
    listener = new HttpListener(address, PATH, this::sendMeters);
    metrics = GridMetrics.register(grid, registry);
  }

  public URI getUri() {
    return listener.getUri(PATH);
  }

  @Override
  public void close() {
    listener.close();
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
