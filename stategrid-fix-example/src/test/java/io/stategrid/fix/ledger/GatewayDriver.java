package io.stategrid.fix.ledger;

import static java.util.stream.Collectors.joining;

import io.stategrid.fix.Order;
import io.stategrid.risk.RiskStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Runs one gateway after another on the same files. */
interface GatewayDriver {
  void startGateway() throws Exception;

  RiskStatus submitOrder(Order order) throws IOException;

  /** Has no effect unless a gateway is running. */
  void stopGateway() throws Exception;

  /** Ends the gateway without any cleanup, while it processes the messages of {@code traffic}. */
  void killGateway(int delayStepCount, Runnable traffic) throws Exception;

  /** Adapts the example's session settings to {@code session}. */
  static Path writeSessionFile(Path directory, FixAcceptor session, List<Long> books)
      throws IOException {
    return Files.write(
        directory.resolve("session.cfg"),
        List.of(
            Files.readString(Path.of("config/session.cfg")),
            "TargetCompID=" + session.getCompId(),
            "SocketConnectPort=" + session.getPort(),
            "FileLogPath=" + directory.resolve("fix/log"),
            "FileStorePath=" + directory.resolve("fix/store"),
            "Books=" + books.stream().map(String::valueOf).collect(joining(","))));
  }
}
