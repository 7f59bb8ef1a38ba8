package io.stategrid.internal.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Durability;
import io.stategrid.GridConfig;
import io.stategrid.GridException;
import io.stategrid.MemberProblem;
import java.nio.ByteBuffer;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DirectoryStampTest {
  private final GridConfig config = StorageProcess.createConfig(Durability.FSYNC);
  private SimulatedMachine machine = new SimulatedMachine(1);

  /** Ends two successive processes at any file operation, and then cuts the power. */
  @ParameterizedTest
  @ValueSource(strings = {"new", "original", "restored"})
  void crashesDoNotChangeWhetherDirectoryIsCopy(String kind) {
    for (int seed = 0; seed < 1000; seed++) {
      machine = new SimulatedMachine(seed);
      if (!kind.equals("new")) {
        machine.startProcess(config).close();
      }
      if (kind.equals("restored")) {
        Map<String, ByteBuffer> backup = machine.readFiles();
        machine.startProcess(config);
        overwriteFiles(backup);
      }
      for (int operationCount : new int[] {seed % 125, machine.random.nextInt(125)}) {
        machine.disk.killProcessAfter(operationCount);
        try {
          machine.startProcess(config).close();
        } catch (GridException e) {
          assertFalse(machine.disk.isKillPending(), e::toString);
        }
      }
      machine.disk.killProcessAfter(-1);
      machine.disk.losePower();

      assertEquals(kind.equals("restored"), startsAsCopy(), "seed=" + seed);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void detectsLiveCopyThatIsWrittenOverTheOriginal(boolean isClosed) {
    StorageProcess process = machine.startProcess(config);
    Map<String, ByteBuffer> backup = machine.copyMachine().readFiles();
    if (isClosed) {
      process.close();
    } else {
      runThreeSeconds(process);
    }
    overwriteFiles(backup);

    assertTrue(startsAsCopy());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fullOrFailingDiskKeepsValidStamp(boolean isFull) {
    StorageProcess process = machine.startProcess(config);
    machine.disk.setFull(isFull);
    machine.disk.setSyncFailing(!isFull);
    runThreeSeconds(process);
    machine.disk.losePower();
    machine.disk.setSyncFailing(false);

    assertFalse(startsAsCopy());
    assertFalse(startsAsCopy());
  }

  /** A restore reaches the files one at a time, while the process may still run. */
  @ParameterizedTest
  @CsvSource({"false, 0", "false, 1", "true, 0", "true, 1"})
  void runningProcessDoesNotRenewStampsThatRestoreHasChanged(boolean isDeleted, int firstIndex) {
    StorageProcess process = machine.startProcess(config);
    for (int index : new int[] {firstIndex, 1 - firstIndex}) {
      if (isDeleted) {
        machine.disk.deleteFile("stamp-" + index);
      } else {
        machine.disk.corruptFile("stamp-" + index);
      }
      runThreeSeconds(process);
    }
    machine.disk.killProcess();

    assertTrue(startsAsCopy());
  }

  @Test
  void renewsStampsAfterFullDisk() {
    StorageProcess process = machine.startProcess(config);
    machine.disk.setFull(true);
    runThreeSeconds(process);
    Map<String, ByteBuffer> backup = machine.copyMachine().readFiles();
    machine.disk.setFull(false);
    runThreeSeconds(process);
    machine.disk.killProcess();

    assertNotEquals(backup.get("stamp-0"), machine.readFile("stamp-0"));
    assertNotEquals(backup.get("stamp-1"), machine.readFile("stamp-1"));
  }

  @Test
  void unreadableStampRefusesStartOnlyIfNoneIsValid() {
    machine.startProcess(config).close();
    machine.disk.setUnreadable("stamp-0", true);
    machine.disk.setUnreadable("stamp-1", true);
    machine.assertRefused(config, "Input/output error");
    machine.disk.setUnreadable("stamp-1", false);

    assertFalse(startsAsCopy());
  }

  @Test
  void reportsFileSystemWithoutBirthTimes() {
    machine.disk.disableBirthTimes();
    try (StorageProcess process = machine.startProcess(config)) {
      MemberProblem problem = process.waitForProblem(MemberProblem.Kind.RESTORE_UNDETECTABLE);
      assertTrue(problem.message().contains("no birth times"), problem::message);
    }

    assertFalse(startsAsCopy());
  }

  private void overwriteFiles(Map<String, ByteBuffer> backup) {
    machine.disk.killProcess();
    backup.forEach((name, content) ->
        machine.editFile(
            name,
            file -> {
              file.write(0, content);
              file.sync();
            }));
  }

  private boolean startsAsCopy() {
    try (StorageProcess process = machine.startProcess(config)) {
      return process.directory.getClusterRegister().isFromCopy();
    }
  }

  private static void runThreeSeconds(StorageProcess process) {
    for (int cycle = 0; cycle < 12_000; cycle++) {
      process.runCycle();
    }
  }
}
