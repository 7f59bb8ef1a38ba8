package io.stategrid.cli.http;

import static java.net.HttpURLConnection.HTTP_BAD_METHOD;
import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_UNAUTHORIZED;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import io.stategrid.internal.config.SettingParser;
import java.net.InetSocketAddress;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Who may read: whoever has the token or, without one, the programs of this host. */
public final class AccessPolicy {
  private static final Pattern TOKEN_PATTERN = Pattern.compile("[!-~]{16,1024}");

  /** A web page that points its own DNS name at loopback sends that name. */
  private static final Pattern LOOPBACK_HOST =
      Pattern.compile("(?i)(localhost|127(\\.\\d{1,3}){3}|\\[(::1|(0:){7}1)])(:\\d+)?");

  private final InetSocketAddress address;
  private final @Nullable String token;

  /** Throws an IllegalArgumentException for a weak token, or none with a public address. */
  public AccessPolicy(InetSocketAddress address, @Nullable String token) {
    if (token != null && !TOKEN_PATTERN.matcher(token).matches()) {
      throw new IllegalArgumentException(
          "the token in --http-token-file must be 16 to 1024 ASCII characters without spaces;"
              + " 'openssl rand -hex 32' prints one");
    }
    if (token == null && (address.isUnresolved() || !address.getAddress().isLoopbackAddress())) {
      throw new IllegalArgumentException(
          "--http-address=%s is not a loopback address, so it needs --http-token-file"
              .formatted(SettingParser.formatAddress(address)));
    }
    this.address = address;
    this.token = token;
  }

  InetSocketAddress getAddress() {
    return address;
  }

  /** Throws an {@link HttpError} unless the request may be answered. */
  void checkRequest(HttpExchange exchange) {
    Headers headers = exchange.getRequestHeaders();
    if (token == null && !LOOPBACK_HOST.matcher(getHeader(headers, "Host")).matches()) {
      throw new HttpError(
          HTTP_FORBIDDEN,
          "without --http-token-file, the Host header must be localhost or a loopback address");
    }
    // Another site cannot read a response, but could make a browser start scans.
    if (getHeader(headers, "Sec-Fetch-Site").endsWith("-site")
        && !getHeader(headers, "Sec-Fetch-Dest").equals("document")) {
      throw new HttpError(HTTP_FORBIDDEN, "a page of another site may not request this");
    }
    if (token != null
        && !MessageDigest.isEqual(
            token.getBytes(UTF_8),
            findToken(getHeader(headers, "Authorization")).getBytes(UTF_8))) {
      exchange.getResponseHeaders().set("WWW-Authenticate", "Basic realm=\"StateGrid\"");
      throw new HttpError(
          HTTP_UNAUTHORIZED,
          "send the token as 'Authorization: Bearer TOKEN', or as the password of any user");
    }
    if (!exchange.getRequestMethod().equals("GET")) {
      exchange.getResponseHeaders().set("Allow", "GET");
      throw new HttpError(HTTP_BAD_METHOD, "this server is read-only, and answers only GET");
    }
  }

  private static String getHeader(Headers headers, String name) {
    return Objects.requireNonNullElse(headers.getFirst(name), "");
  }

  /** Returns a bearer token, the password of basic authentication, or an empty string. */
  private static String findToken(String authorization) {
    String[] parts = authorization.split(" +", 2);
    if (parts.length == 2 && parts[0].equalsIgnoreCase("Basic")) {
      try {
        String credentials = new String(Base64.getDecoder().decode(parts[1]), UTF_8);
        return credentials.substring(credentials.indexOf(':') + 1);
      } catch (IllegalArgumentException _) {
        return "";
      }
    }
    return parts.length == 2 && parts[0].equalsIgnoreCase("Bearer") ? parts[1] : "";
  }
}
