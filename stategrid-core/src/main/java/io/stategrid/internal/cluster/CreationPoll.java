package io.stategrid.internal.cluster;

import static io.stategrid.internal.cluster.SeedList.describeAddresses;

import io.stategrid.internal.cluster.CreationMessages.SeedAddresses;
import io.stategrid.internal.cluster.CreationMessages.SeedReport;
import io.stategrid.internal.consensus.Voter;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The creator's recent reports from other members, and whether they permit a new cluster. */
final class CreationPoll {
  /**
   * Either {@code obstacle} is null, or {@code voters} is empty. The creator is the first voter.
   */
  record Verdict(List<Voter> voters, @Nullable CreationStatus obstacle) {
    Verdict(CreationStatus obstacle) {
      this(List.of(), obstacle);
    }
  }

  /** A seed may have been contacted or replaced since an older report. */
  private static final long REPORT_LIFETIME_NS = 1_000_000_000;

  private final Map<InetSocketAddress, SeedReport> reports = new HashMap<>();

  static CreationStatus describeSilence(List<InetSocketAddress> addresses) {
    return CreationStatus.createWaiting(
        "waiting for a member to run at each of " + describeAddresses(addresses));
  }

  void addReport(SeedReport report) {
    reports.merge(
        report.query().target(),
        report,
        (earlier, later) -> later.query().timeNs() >= earlier.query().timeNs() ? later : earlier);
  }

  void removeExpiredReports(long nowNs) {
    reports.values().removeIf(report -> nowNs - report.query().timeNs() > REPORT_LIFETIME_NS);
  }

  @Nullable SeedReport findReport(InetSocketAddress address) {
    return reports.get(address);
  }

  /**
   * Returns the voters of the new cluster, or why there can be none now.
   *
   * @param own the creator's report
   * @param candidates members that are not seeds; one of them joins a sole seed as a voter
   */
  Verdict createVerdict(SeedReport own, List<InetSocketAddress> candidates, long minUptimeNs) {
    List<SeedReport> seedReports = new ArrayList<>(List.of(own));
    List<InetSocketAddress> silentSeeds = new ArrayList<>();
    for (InetSocketAddress address : own.seeds().addresses()) {
      SeedReport report = reports.get(address);
      if (report == null) {
        silentSeeds.add(address);
      } else {
        seedReports.add(report);
      }
    }
    CreationStatus obstacle = silentSeeds.isEmpty() ? null : describeSilence(silentSeeds);
    Map<Long, SeedReport> reportsByNodeId = new LinkedHashMap<>();
    for (SeedReport report : seedReports) {
      SeedReport twin = reportsByNodeId.putIfAbsent(report.voter().nodeId(), report);
      CreationStatus problem =
          twin != null && twin.voter().memberId() != report.voter().memberId()
              ? describeCopy(twin, report)
              : checkReport(report, own, minUptimeNs);
      if (problem != null && (obstacle == null || (problem.isFinal() && !obstacle.isFinal()))) {
        obstacle = problem;
      }
    }
    if (obstacle != null) {
      return new Verdict(obstacle);
    }
    List<Voter> voters = reportsByNodeId.values().stream().map(SeedReport::voter).toList();
    return voters.size() > 1 || own.requiredBackups() == 0
        ? new Verdict(voters, null)
        : addSecondVoter(own, candidates);
  }

  /** An old copy of a sole voter's directory could start a second history. */
  private Verdict addSecondVoter(SeedReport own, List<InetSocketAddress> candidates) {
    for (InetSocketAddress address : candidates) {
      SeedReport report = reports.get(address);
      if (report != null
          && report.voter().nodeId() != own.voter().nodeId()
          && checkReport(report, own, 0) == null) {
        return new Verdict(List.of(own.voter(), report.voter()), null);
      }
    }
    return new Verdict(
        CreationStatus.createWaiting(
            ("waiting for a member on a second host, with own_partitions=true and seeds=%s, because"
                    + " required_backups=%d. A cluster on one host needs required_backups=0, and"
                    + " processes on one machine are one host unless they set different values of"
                    + " host_name")
                .formatted(describeAddresses(own.seeds().addresses()), own.requiredBackups())));
  }

  private static @Nullable CreationStatus checkReport(
      SeedReport report, SeedReport own, long minUptimeNs) {
    if (!report.evidence().isEmpty()) {
      return describeEvidence(report);
    }
    if (report.partitionCount() != own.partitionCount()
        || report.requiredBackups() != own.requiredBackups()) {
      return CreationStatus.createRefusal(
          describeSettings(report) + ", but " + describeSettings(own));
    }
    SeedAddresses seeds = own.seeds();
    CreationStatus mismatch = seeds.findMismatch(report.seeds(), report.query().target());
    if (mismatch == null && report.uptimeNs() < minUptimeNs) {
      return CreationStatus.createWaiting("listening for members of an existing cluster");
    }
    return mismatch;
  }

  static CreationStatus describeEvidence(SeedReport report) {
    return new CreationStatus(
        CreationStatus.Kind.EXISTS,
        "a cluster exists already: " + report.describeSender() + " " + report.evidence());
  }

  private static String describeSettings(SeedReport report) {
    return "%s has partition_count=%d and required_backups=%d"
        .formatted(report.describeSender(), report.partitionCount(), report.requiredBackups());
  }

  /** Two reports of one seed also differ in this way for a moment after its restart. */
  private static CreationStatus describeCopy(SeedReport first, SeedReport second) {
    return CreationStatus.createWaiting(
        "%s and %s run on copies of one data directory; each needs its own empty one"
            .formatted(first.describeSender(), second.describeSender()));
  }
}
