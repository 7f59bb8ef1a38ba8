package io.stategrid.internal.cluster;

import io.stategrid.MemberProblem;
import io.stategrid.internal.transport.LinkQuality;
import io.stategrid.internal.transport.Transport;
import java.util.List;
import java.util.function.Consumer;

/** Tells the coordinator and the operator how this member's links work. */
final class LinkReporter {
  private final Transport transport;
  private final LocalView view;
  private volatile LinkQuality quality = LinkQuality.PERFECT;

  LinkReporter(Transport transport, LocalView view) {
    this.transport = transport;
    this.view = view;
  }

  void collectReports(ReportSink sink) {
    LinkQuality current = transport.getLinkQuality();
    quality = current;
    Symptom.PACKET_LOSS.addReport(sink, current.lossPercent());
    Symptom.LINK_DELAY.addReport(sink, current.delayMs());
  }

  /** Returns the hosts whose links carry no long packets. Any thread may call it. */
  List<String> getFaultyLinkHostNames() {
    List<Long> hostIds = quality.faultyHostIds();
    ClusterRecord record = view.getRecord();
    return record == null
        ? List.of()
        : record.state().members().stream()
            .filter(member -> hostIds.contains(member.hostInstanceId()))
            .map(Member::hostName)
            .distinct()
            .sorted()
            .toList();
  }

  /** Names the loss that no verdict covers: of single links, or of all hosts. Any thread. */
  void collectProblems(Consumer<MemberProblem> consumer) {
    List<String> hostNames = getFaultyLinkHostNames();
    int lossPercent = hostNames.isEmpty() ? quality.lossPercent() : 100;
    if (lossPercent >= LinkQuality.HIGH_LOSS_PERCENT) {
      consumer.accept(
          MemberProblem.createWarning(
              MemberProblem.Kind.NETWORK_TOO_SLOW,
              "the links to %s lose %d%% of their packets, or of the long ones. Check them for packet loss, saturation and a wrong MTU"
                  .formatted(
                      hostNames.isEmpty() ? "other hosts" : "hostNames=" + hostNames,
                      lossPercent)));
    }
  }
}
