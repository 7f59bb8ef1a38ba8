package io.stategrid.cli.operator;

import static io.stategrid.internal.config.SettingParser.formatAddress;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Grid;
import io.stategrid.cli.operator.OperatedCluster.Result;
import io.stategrid.risk.AmountArguments;
import io.stategrid.risk.RiskModel;
import io.stategrid.testkit.cluster.TestProcesses;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class PortMappingTest {
  @TempDir Path directory;

  @Test
  void commandAdvertisesItsMappedAddressButNeverThatOfMember() throws IOException {
    Path file = directory.resolve("export.csv");
    try (OperatedCluster cluster = new OperatedCluster(directory)) {
      Grid grid = cluster.members.getMember(0);
      grid.update(RiskModel.CREATE_BOOK, 1, new AmountArguments(5_0000));
      List<InetSocketAddress> addresses = TestProcesses.findFreeAddresses(2);
      String bindOption = "--set=bind_address=" + formatAddress(addresses.get(0));
      String mappedAddress = formatAddress(addresses.get(1));
      String mappedOption = "--set=advertised_address=" + mappedAddress;

      try (UdpProxy proxy = new UdpProxy(addresses.get(1), addresses.get(0))) {
        cluster
            .runCommand("export", file, bindOption, mappedOption)
            .assertMatches(0, "total limit 5.0000");
        assertTrue(proxy.getPacketCount() > 0);
      }

      Result result = cluster.runCommand("export", file, bindOption, mappedOption, "--timeout=2s");
      result.assertMatches(2, "cannot send to this command at " + mappedAddress);
      assertFalse(
          result.text().contains("create") || result.text().contains("init"), result.text());

      long memberId = grid.getClusterStatus().localMemberId();
      String memberOption =
          "--set=advertised_address="
              + formatAddress(cluster.members.getConfig(0).getBindAddress());
      cluster.runCommand("export", file, bindOption, memberOption).assertMatches(0);
      assertEquals(
          1,
          grid.getClusterStatus().members().stream()
              .filter(member -> member.memberId() == memberId && member.isUp())
              .count());
    }
  }
}
