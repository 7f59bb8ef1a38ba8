package io.stategrid.cli.http;

import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.io.OutputStream;
import java.net.HttpURLConnection;

/** Sends the headers of a success with the first bytes, so that an earlier error has its status. */
final class ResponseBody extends OutputStream {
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
    if (!hasStarted(exchange)) {
      exchange.getResponseHeaders().set("Content-Type", mediaType + "; charset=utf-8");
      exchange.sendResponseHeaders(HttpURLConnection.HTTP_OK, 0);
    }
    exchange.getResponseBody().write(bytes, offset, length);
  }
}
