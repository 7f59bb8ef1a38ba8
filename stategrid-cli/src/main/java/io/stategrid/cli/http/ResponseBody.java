package io.stategrid.cli.http;

import com.sun.net.httpserver.HttpExchange;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.HttpURLConnection;

/**
 * Sends the headers of a success with the first bytes, so that an earlier error has its status.
 * HTTP/1.0 has no last chunk, so there it holds the body until {@link #finishResponse}, and sends
 * its length.
 */
final class ResponseBody extends OutputStream {
  private static final int MAX_HELD_LENGTH = 1 << 20;

  private final ByteArrayOutputStream heldBytes = new ByteArrayOutputStream();
  private final HttpExchange exchange;
  private final String mediaType;

  ResponseBody(HttpExchange exchange, String mediaType) {
    this.exchange = exchange;
    this.mediaType = mediaType;
  }

  static boolean hasStarted(HttpExchange exchange) {
    return exchange.getResponseCode() != -1;
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    if (exchange.getProtocol().equalsIgnoreCase("HTTP/1.0")) {
      if (heldBytes.size() + length > MAX_HELD_LENGTH) {
        throw new HttpError(
            HttpURLConnection.HTTP_VERSION,
            "a response of over 1 MiB needs HTTP/1.1; for nginx, set 'proxy_http_version 1.1'");
      }
      heldBytes.write(bytes, offset, length);
      return;
    }
    if (!hasStarted(exchange)) {
      sendHeaders(0);
    }
    exchange.getResponseBody().write(bytes, offset, length);
  }

  /** Completes a successful response. After an error, it must not be called. */
  void finishResponse() throws IOException {
    if (!hasStarted(exchange)) {
      sendHeaders(heldBytes.size());
      heldBytes.writeTo(exchange.getResponseBody());
    }
  }

  /** A {@code length} of 0 selects chunks. */
  private void sendHeaders(int length) throws IOException {
    exchange.getResponseHeaders().set("Content-Type", mediaType + "; charset=utf-8");
    exchange.sendResponseHeaders(HttpURLConnection.HTTP_OK, length);
  }
}
