package io.stategrid.scenario.launcher;

import io.stategrid.scenario.fault.FaultPlan;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;

/**
 * Where the processes of a run are. Host {@code h} is on machine {@code h % machineCount}.
 *
 * @param machineIndex the machine of this launcher
 * @param addresses the address of every process, by process index
 */
record MachineLayout(
    FaultPlan plan, int machineIndex, int machineCount, List<InetSocketAddress> addresses) {

  /** Gives the processes of each machine the ports that follow the one in its address. */
  static MachineLayout createForMachines(
      FaultPlan plan, List<InetSocketAddress> machineAddresses, int machineIndex) {
    return new MachineLayout(
        plan, machineIndex, machineAddresses.size(), assignPorts(plan, machineAddresses));
  }

  /** Puts all hosts on this machine, each on the ports that follow the one in its address. */
  static MachineLayout createPacked(FaultPlan plan, List<InetSocketAddress> hostAddresses) {
    return new MachineLayout(plan, 0, 1, assignPorts(plan, hostAddresses));
  }

  int getMachineIndex(int processIndex) {
    return plan.getHostIndex(processIndex) % machineCount;
  }

  /** Returns the processes of this machine, including those that join. */
  List<Integer> getLocalProcesses() {
    return plan.getProcesses().stream()
        .filter(process -> getMachineIndex(process) == machineIndex)
        .toList();
  }

  private static List<InetSocketAddress> assignPorts(
      FaultPlan plan, List<InetSocketAddress> baseAddresses) {
    int[] usedPortCounts = new int[baseAddresses.size()];
    List<InetSocketAddress> addresses = new ArrayList<>();
    for (int process : plan.getProcesses()) {
      int index = plan.getHostIndex(process) % baseAddresses.size();
      InetSocketAddress base = baseAddresses.get(index);
      addresses.add(
          new InetSocketAddress(base.getAddress(), base.getPort() + ++usedPortCounts[index]));
    }
    return List.copyOf(addresses);
  }
}
