package io.stategrid.micrometer;

/** The help text of each meter. */
final class MeterDescriptions {
  private MeterDescriptions() {}

  /** Returns the text for a meter's name without its prefix. */
  static String getDescription(String name) {
    return switch (name) {
      case "member.running" -> "1 while the member runs and its agent thread is not blocked";
      case "coordinator.known" ->
          "1 while the member knows a coordinator; at 0 the cluster's meters may be stale";
      case "members.up" -> "Members whose heartbeats the coordinator receives";
      case "members.down" -> "Members of a host that are down, until their removal";
      case "partitions.primary" -> "Partitions that this member serves as primary";
      case "partitions.readable" -> "Partitions of which this member has a copy";
      case "partitions.unavailable" -> "Partitions that wait for a host or an operator";
      case "partitions.without.backup" -> "Partitions with no backup on a member that is up";
      case "partitions.missing.backups" ->
          "Partitions with fewer loaded backups than the hosts allow";
      case "partitions.fewest.backups" -> "The least number of backups of any partition";
      case "partition.unavailable.reason" -> "1 for each unavailable partition, with the reason";
      case "copy.lag.seconds" -> "How far the most delayed local copy may be behind its primary";
      case "release.delay.seconds" ->
          "The delay that this primary adds to each update, to keep copies fresh";
      case "reads.attempted" -> "Reads that tried the local copy, estimated from a sample";
      case "reads.forwarded" -> "Reads that were sent to a primary";
      case "reads.refused" -> "Reads that ended as UNAVAILABLE";
      case "reads.stale" ->
          "Calls of tryRead, and routing keys of tryReadBatch, that returned STALE";
      case "update.latency" ->
          "Time from the submission of this member's updates to their completion";
      case "slow.read.latency" ->
          "Duration of the reads that were forwarded, or waited for the copy";
      case "row.memory.bytes" -> "Memory that counts towards max_row_memory";
      case "row.memory.limit.bytes" -> "The value of max_row_memory";
      case "hot.key.updates.per.second" -> "Update rate of this primary's busiest routing keys";
      case "processor.slow.calls" -> "Processor calls that took 10 ms or longer";
      case "problems" -> "Number of this member's current problems";
      case "problem" -> "1 for each kind of problem that this member has";
      case "statistic" -> "Internal counters and gauges, whose names may change";
      default -> throw new IllegalArgumentException("meter name=" + name + " has no description");
    };
  }
}
