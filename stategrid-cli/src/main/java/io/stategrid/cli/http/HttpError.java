package io.stategrid.cli.http;

/** Ends a request with a status code and a line of text. */
final class HttpError extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final int statusCode;

  HttpError(int statusCode, String message) {
    super(message);
    this.statusCode = statusCode;
  }

  int getStatusCode() {
    return statusCode;
  }
}
