package io.stategrid.cli.operator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.stategrid.TerminationCause;
import io.stategrid.risk.AmountArguments;
import io.stategrid.risk.MarkArguments;
import io.stategrid.risk.OrderArguments;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.RiskStatus;
import io.stategrid.risk.TradeArguments;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the steps of "Backup and restore" in docs/operations/operations.md. */
@Timeout(180)
final class BackupRestoreTest {
  private static final int MEMBER_COUNT = 3;

  @TempDir Path directory;

  @Test
  void restoresPositionsOrdersAndExecutionIds() throws IOException, InterruptedException {
    try (OperatedCluster cluster = new OperatedCluster(directory, MEMBER_COUNT)) {
      cluster.members.getMember(0).update(RiskModel.CREATE_BOOK, 1, new AmountArguments(1000_0000));
      cluster.members.getMember(0).update(RiskModel.MARK, 1, new MarkArguments(7, 1_0000, 1));
      cluster
          .members
          .getMember(0)
          .update(RiskModel.RESERVE_ORDER, 1, new OrderArguments(7, 50, 1_0000, "order"));
      assertEquals(RiskStatus.APPLIED, bookTrade(cluster, "before"));

      stopCluster(cluster);
      for (int index = 0; index < MEMBER_COUNT; index++) {
        copyDirectory(
            cluster.members.getConfig(index).getDataDirectory(),
            directory.resolve("backup-" + index));
      }
      cluster.members.restartStoppedMembers();
      assertEquals(RiskStatus.APPLIED, bookTrade(cluster, "after"));

      stopCluster(cluster);
      for (int index = 0; index < MEMBER_COUNT; index++) {
        Path dataDirectory = cluster.members.getConfig(index).getDataDirectory();
        FileTrees.deleteTree(dataDirectory);
        copyDirectory(directory.resolve("backup-" + index), dataDirectory);
      }
      CompletableFuture<Void> restart =
          CompletableFuture.runAsync(
              cluster.members::restartStoppedMembers, Thread.ofPlatform()::start);
      String preview = cluster.waitForOutput("nothing in them is lost", "accept-loss").text();
      assertFalse(restart.isDone());
      String code = preview.substring(preview.lastIndexOf(' ')).strip();
      cluster.runCommand("accept-loss", "--confirm", code).assertMatches(0, "available again");
      restart.join();

      cluster.runCommand("status").assertMatches(0);
      cluster.runCommand("get", 1, 7).assertMatches(0, "quantity=10 ", "open_buys=40.0000");
      assertEquals(RiskStatus.DUPLICATE, bookTrade(cluster, "before"));
      assertEquals(RiskStatus.APPLIED, bookTrade(cluster, "after"));

      assertEquals(RiskStatus.UNRECONCILED, reserveAmount(cluster));
      cluster.runCommand("reconcile").assertMatches(1, "book=1: ", "--confirm-loss");
      cluster.runCommand("reconcile", "--confirm-loss").assertMatches(0);
      assertEquals(RiskStatus.APPLIED, reserveAmount(cluster));
    }
  }

  private static RiskStatus reserveAmount(OperatedCluster cluster) {
    return cluster
        .members
        .getMember(0)
        .update(RiskModel.RESERVE, 1, new AmountArguments(1))
        .value()
        .status();
  }

  private static RiskStatus bookTrade(OperatedCluster cluster, String executionId) {
    TradeArguments trade = new TradeArguments(7, 10, 1_0000, executionId, "order");
    return cluster
        .members
        .getMember(0)
        .update(OperatedCluster.MODEL.getTradeProcessor(), 1, trade)
        .value()
        .status();
  }

  private static void stopCluster(OperatedCluster cluster) {
    cluster.runCommand("stop").assertMatches(0);
    for (int index = 0; index < MEMBER_COUNT; index++) {
      assertEquals(
          TerminationCause.CLUSTER_STOPPED,
          cluster.members.getMember(index).getTermination().join());
      cluster.members.leave(index);
    }
  }

  private static void copyDirectory(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(
            path, target.resolve(source.relativize(path)), StandardCopyOption.COPY_ATTRIBUTES);
      }
    }
  }
}
