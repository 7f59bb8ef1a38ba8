package io.stategrid.cli.http;

import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.stategrid.internal.config.SettingParser;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.URI;

/** The JDK's HTTP server, with limits that keep stalled clients from blocking others. */
public final class HttpListener implements AutoCloseable {
  static {
    // It has no limits by default, so stalled clients could take every descriptor.
    System.getProperties().putIfAbsent("jdk.httpserver.maxConnections", "64");
    System.getProperties().putIfAbsent("sun.net.httpserver.maxReqTime", "5");
    System.getProperties().putIfAbsent("sun.net.httpserver.maxRspTime", "300");
  }

  private final HttpServer server;

  /** Serves the paths that start with {@code path} at the TCP address {@code address}. */
  public HttpListener(InetSocketAddress address, String path, HttpHandler handler) {
    try {
      server = HttpServer.create(address, 0, path, handler);
    } catch (IOException e) {
      throw new UncheckedIOException(
          "cannot serve HTTP at address=" + SettingParser.formatAddress(address), e);
    }
    // With the default executor, one client that stalls would block every other.
    server.setExecutor(Thread::startVirtualThread);
    server.start();
  }

  public URI getUri(String path) {
    return URI.create("http://" + SettingParser.formatAddress(server.getAddress()) + path);
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
