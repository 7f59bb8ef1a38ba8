package io.stategrid.cli.operator;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.stategrid.Grid;
import io.stategrid.risk.Allowance;
import io.stategrid.risk.AllowanceControls;
import io.stategrid.risk.AmountArguments;
import io.stategrid.risk.Firm;
import io.stategrid.risk.OrderChecker;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.RiskStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Commands for many books, while a member without a backup is down. */
@Timeout(180)
class OutageCommandsTest {
  private static final int MEMBER_COUNT = 5;

  private OperatedCluster cluster;
  private Grid grid;
  private int crashedIndex;
  private long unavailableBook;
  private long availableBook;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    cluster =
        new OperatedCluster(
            directory,
            MEMBER_COUNT,
            builder -> OperatedCluster.MODEL.registerWith(builder).setRequiredBackups(0));
    int firmIndex = cluster.members.findPrimaryIndex(Firm.KEY);
    grid = cluster.members.getMember(firmIndex);
    crashedIndex = (firmIndex + 1) % MEMBER_COUNT;
    unavailableBook = createBook(crashedIndex);
    availableBook = createBook(firmIndex);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void commandsServeAvailableBooksAndNameTheRest() throws InterruptedException {
    runCommand("set-limit --desk Rates --net 7 --add-books " + unavailableBook).assertMatches(0);
    runCommand("set-limit --desk Equities --add-books " + availableBook).assertMatches(0);
    long id = new OrderChecker(grid).openAllowance(availableBook, "gateway-1", 1_0000);
    cluster.waitForOutput("state=active", "allowances");
    crashMember();

    runCommand("limits")
        .assertMatches(
            2,
            "desk=Rates net_limit=7 gross_limit=none worst_long=unknown",
            "desk=Equities net_limit=none gross_limit=none worst_long=1 ",
            "partitionIds=");
    runCommand("orders").assertMatches(2, "0 orders are reserved", "partitionIds=");
    runCommand("allowances --revoke gateway-1").assertMatches(2, "state=revoked", "partitionIds=");
    Allowance allowance = new AllowanceControls(grid).listAllowances(availableBook).get(id);
    assertEquals(false, allowance != null && allowance.state() == Allowance.State.ACTIVE);
  }

  @Test
  void firmHaltBindsBookWhosePartitionReturns() throws InterruptedException {
    crashMember();
    runCommand("halt --firm --reason incident").assertMatches(2, "halt is set", "partitionIds=");
    cluster.members.restartStoppedMembers();
    assertEquals(RiskStatus.HALTED, reserveAmount());
  }

  @Test
  void repeatedResumptionNeedsNoReason() throws InterruptedException {
    runCommand("halt --firm --reason incident").assertMatches(0);
    crashMember();
    runCommand("resume --firm").assertMatches(2, "halt is cleared", "partitionIds=");
    cluster.members.restartStoppedMembers();
    runCommand("resume --firm").assertMatches(0, "had been missed");
    assertEquals(RiskStatus.APPLIED, reserveAmount());
  }

  private long createBook(int primaryIndex) {
    long book =
        LongStream.range(1, 1000)
            .filter(key -> cluster.members.findPrimaryIndex(key) == primaryIndex)
            .findFirst()
            .orElseThrow();
    grid.update(RiskModel.CREATE_BOOK, book, new AmountArguments(1000_0000)).getValueOrThrow();
    return book;
  }

  private void crashMember() throws InterruptedException {
    cluster.members.crash(crashedIndex);
    while (grid.getClusterStatus()
            .partitions()
            .get(grid.getPartitionId(unavailableBook))
            .unavailableReason()
        == null) {
      Thread.sleep(20);
    }
  }

  private RiskStatus reserveAmount() {
    return grid.update(RiskModel.RESERVE, unavailableBook, new AmountArguments(1)).value().status();
  }

  private OperatedCluster.Result runCommand(String line) {
    return cluster.runCommand((Object[]) line.split(" "));
  }
}
