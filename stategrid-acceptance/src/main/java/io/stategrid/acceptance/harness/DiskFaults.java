package io.stategrid.acceptance.harness;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Saves, replaces and deletes the directories of processes. */
record DiskFaults(ProcessCluster cluster) {
  void saveDisks(List<Integer> indexes) throws IOException {
    for (int index : indexes) {
      Directories.deleteDirectory(getSavedDisk(index));
      Directories.copyDirectory(cluster.getDataDirectory(index), getSavedDisk(index));
    }
  }

  boolean hasSavedDisks(List<Integer> indexes) {
    return indexes.stream().allMatch(index -> Files.exists(getSavedDisk(index)));
  }

  /** Replaces the directories with the saved ones if {@code isOld}, else with empty ones. */
  void restoreDisks(List<Integer> indexes, boolean isOld) throws IOException {
    deleteSharedMemory(indexes);
    for (int index : indexes) {
      Directories.deleteDirectory(cluster.getDataDirectory(index));
      if (isOld) {
        Directories.copyDirectory(getSavedDisk(index), cluster.getDataDirectory(index));
      }
    }
  }

  void deleteSharedMemory(List<Integer> indexes) throws IOException {
    for (int index : indexes) {
      Directories.deleteDirectory(cluster.getSharedMemoryDirectory(index));
    }
  }

  private Path getSavedDisk(int index) {
    return cluster.getDataDirectory(index).resolveSibling(index + "-old");
  }
}
