package io.stategrid.scenario.fault;

import java.io.Serializable;
import java.util.List;
import java.util.Set;

/**
 * The roles in the cluster as one member sees them, by process index.
 *
 * @param coordinator the coordinator's process, or -1 if none is known
 * @param hotKeyPrimary the primary of the first hot key, or -1 if none is known
 * @param upProcesses the processes whose heartbeats reach the coordinator
 * @param replicaProcesses the processes that hold a primary or a backup
 * @param hasAllBackups whether every partition is active with all its backups
 * @param epochSum the sum of all partitions' epochs, which rises with any change of a replica set
 */
public record ClusterView(
    int coordinator,
    int hotKeyPrimary,
    List<Integer> hotKeyBackups,
    Set<Integer> upProcesses,
    Set<Integer> replicaProcesses,
    boolean hasAllBackups,
    long epochSum)
    implements Serializable {

  /** The view before any member has reported. */
  public static final ClusterView UNKNOWN =
      new ClusterView(-1, -1, List.of(), Set.of(), Set.of(), false, 0);
}
