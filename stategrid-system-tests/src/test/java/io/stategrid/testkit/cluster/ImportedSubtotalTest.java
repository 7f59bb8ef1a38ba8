package io.stategrid.testkit.cluster;

import static org.junit.jupiter.api.Assertions.assertFalse;

import io.stategrid.cli.Main;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

@Timeout(60)
class ImportedSubtotalTest {
  @TempDir Path directory;

  @Test
  void subtotalOfRowsThatAreNotAdjacentIsNoPosition() throws IOException {
    assertSubtotalIsNoPosition("Equities", "");
  }

  @Test
  void subtotalWithQuantityOfRowsThatAreNotAdjacentIsNoPosition() throws IOException {
    assertSubtotalIsNoPosition("Equities", "300");
  }

  @Test
  @ExpectedToFail(
      value = "Rest of bug 230: with such a label, the subtotal equals a position without a price.",
      withExceptions = AssertionFailedError.class)
  void subtotalWithArbitraryLabelIsNoPosition() throws IOException {
    assertSubtotalIsNoPosition("Alpha", "300");
  }

  private void assertSubtotalIsNoPosition(String label, String quantity) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("positions.csv"),
            """
            book,instrument,quantity,mark_price,market value
            1,SHARE A,100,10,1000
            1,BOND B,70,1,70
            1,SHARE C,200,10,2000
            1,%s,%s,,3000
            """
                .formatted(label, quantity));
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output, true);
    Main.createCommandLine()
        .setOut(writer)
        .setErr(writer)
        .execute("import", file.toString(), "--derive-prices", "--dry-run");
    assertFalse(output.toString().contains("total exposure 6070"), output::toString);
  }
}
