package io.stategrid.internal.partition;

import java.util.ArrayList;
import java.util.List;

/**
 * The partitions that a duty cycle visits: those that got a message, and those that wait for
 * something that no message announces, such as a sync. Between ticks, the others cost nothing.
 */
final class BusyPartitions {
  private final List<Partition> partitions = new ArrayList<>();
  private final boolean[] isListed;

  BusyPartitions(int partitionCount) {
    isListed = new boolean[partitionCount];
  }

  List<Partition> getPartitions() {
    return partitions;
  }

  /** Adds {@code partition}, if it is assigned. */
  void add(Partition partition) {
    if (!isListed[partition.getId()] && partition.isAssigned()) {
      isListed[partition.getId()] = true;
      partitions.add(partition);
    }
  }

  /** Replaces the partitions with {@code assignedPartitions}, in their order. */
  void replaceAll(Partition[] assignedPartitions) {
    while (!partitions.isEmpty()) {
      isListed[partitions.removeLast().getId()] = false;
    }
    for (Partition partition : assignedPartitions) {
      add(partition);
    }
  }

  /** Keeps only the partitions that need another visit without a further message. */
  void removeIdle() {
    int keptCount = 0;
    for (int index = 0; index < partitions.size(); index++) {
      Partition partition = partitions.get(index);
      if (partition.hasPendingWork()) {
        partitions.set(keptCount++, partition);
      } else {
        isListed[partition.getId()] = false;
      }
    }
    while (partitions.size() > keptCount) {
      partitions.removeLast();
    }
  }
}
