package io.stategrid.cli.operator;

import io.stategrid.MemberInfo;
import io.stategrid.MemberProblem.Severity;
import io.stategrid.cli.operator.MemberPoll.Answer;
import io.stategrid.cli.operator.SurveyedMember.Contact;
import io.stategrid.internal.cluster.OperatorView;
import io.stategrid.internal.node.MemberReply;
import io.stategrid.internal.node.MemberReply.RemovedMember;
import io.stategrid.internal.partition.WritableLog;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checks the cluster state against the members themselves. A seed's state may be old, or come from
 * its disk, so the newest state of any member is used, and a partition counts as served only if a
 * primary says so.
 *
 * <p>A healthy cluster takes one or two rounds. Otherwise the rounds continue for {@link
 * #DURATION}, so that a failover or a lost packet is not reported as a failure.
 */
final class ClusterSurveyor {
  static final Duration DURATION = Duration.ofSeconds(2);

  private static final Duration ROUND_TIMEOUT = Duration.ofMillis(500);
  private static final Duration ROUND_INTERVAL = Duration.ofMillis(50);

  private final ClusterConnection connection;
  private final Map<InetSocketAddress, Answer> answers = new HashMap<>();
  private final Map<InetSocketAddress, RemovedMember> removedMembers = new HashMap<>();
  private final Map<Integer, Long> firstCommitIndexes = new HashMap<>();
  private final Set<Integer> servedPartitionIds = new HashSet<>();

  /** For each partition, the backups that lagged in every answer of its primary. */
  private final Map<Integer, Set<Long>> laggingBackupIds = new HashMap<>();

  private final Set<Long> exitedMemberIds = new HashSet<>();
  private final Set<InetSocketAddress> foreignAddresses = new HashSet<>();
  private List<InetSocketAddress> polledAddresses = List.of();
  private Map<InetSocketAddress, Answer> roundAnswers = Map.of();
  private OperatorView view;

  private ClusterSurveyor(ClusterConnection connection) {
    this.connection = connection;
    view = connection.fetchView();
  }

  static ClusterSurvey surveyCluster(ClusterConnection connection) throws InterruptedException {
    ClusterSurveyor surveyor = new ClusterSurveyor(connection);
    long startNs = System.nanoTime();
    while (!surveyor.runRound()) {
      if (System.nanoTime() - startNs >= DURATION.toNanos()) {
        surveyor.finishRounds();
        break;
      }
      Thread.sleep(ROUND_INTERVAL);
    }
    return surveyor.createSurvey();
  }

  /** Returns whether a further round could not improve the result. */
  private boolean runRound() {
    pollMembers();
    roundAnswers.entrySet().stream()
        .max(
            Map.Entry.comparingByValue(
                Comparator.comparingLong((Answer answer) -> answer.reply().stateVersion())
                    .thenComparing(answer -> answer.reply().coordinatorMemberId() != 0)))
        .ifPresent(newest -> refreshView(newest.getKey(), newest.getValue().reply()));
    return view.status().members().isEmpty()
        || (view.hasCoordinator()
            && servedPartitionIds.size() == view.status().partitions().size()
            && laggingBackupIds.values().stream().allMatch(Set::isEmpty)
            && view.status().getUnavailablePartitions().isEmpty()
            && view.status().members().stream()
                .allMatch(member ->
                    member.isUp() && isHealthy(member, roundAnswers.get(member.address())))
            && listRemovedMembers().stream()
                .allMatch(member ->
                    polledAddresses.contains(member.address())
                        && !roundAnswers.containsKey(member.address())));
  }

  /** The last round may have fetched a state that is newer than the answers. */
  private void finishRounds() {
    Set<Integer> earlierIds = Set.copyOf(firstCommitIndexes.keySet());
    pollMembers();
    // A primary that has only just opened has committed its first entry.
    firstCommitIndexes.keySet().stream()
        .filter(id -> !earlierIds.contains(id))
        .forEach(servedPartitionIds::add);
  }

  private static boolean isHealthy(MemberInfo member, @Nullable Answer answer) {
    return answer != null
        && answer.memberId() == member.memberId()
        && answer.reply().coordinatorMemberId() != 0
        && answer.reply().statistics().problems().stream()
            .noneMatch(problem -> problem.severity() == Severity.UPDATES_FAIL);
  }

  private List<InetSocketAddress> listAddresses() {
    List<InetSocketAddress> addresses = new ArrayList<>();
    view.status().members().forEach(member -> addresses.add(member.address()));
    listRemovedMembers().forEach(member -> addresses.add(member.address()));
    return addresses.stream().distinct().toList();
  }

  private void pollMembers() {
    polledAddresses = listAddresses();
    roundAnswers =
        MemberPoll.fetchAnswers(connection.getTransport(), polledAddresses, ROUND_TIMEOUT);
    roundAnswers.forEach((address, answer) -> {
      if (answer.reply().clusterId() != 0 && answer.reply().clusterId() != view.clusterId()) {
        foreignAddresses.add(address);
      }
    });
    roundAnswers.keySet().removeAll(foreignAddresses);
    answers.putAll(roundAnswers);
    for (Answer answer : roundAnswers.values()) {
      exitedMemberIds.addAll(answer.reply().exitedMemberIds());
      answer.reply().writableLogs().forEach(this::recordProgress);
      answer
          .reply()
          .removedMembers()
          .forEach(member -> removedMembers.put(member.address(), member));
    }
  }

  private void recordProgress(WritableLog log) {
    laggingBackupIds
        .computeIfAbsent(log.partitionId(), _ -> new HashSet<>(log.laggingBackupIds()))
        .retainAll(log.laggingBackupIds());
    long firstIndex = firstCommitIndexes.computeIfAbsent(log.partitionId(), _ -> log.commitIndex());
    if (!log.hasUncommittedEntries() || log.commitIndex() > firstIndex) {
      servedPartitionIds.add(log.partitionId());
    }
  }

  private void refreshView(InetSocketAddress address, MemberReply reply) {
    if (reply.stateVersion() > view.version()
        || (reply.stateVersion() == view.version()
            && reply.coordinatorMemberId() != view.status().coordinatorMemberId())) {
      view = Objects.requireNonNullElse(connection.findView(address, ROUND_TIMEOUT), view);
    }
  }

  private List<RemovedMember> listRemovedMembers() {
    return removedMembers.values().stream()
        .filter(removed -> !removed.hostName().startsWith(ClusterConnection.HOST_NAME_PREFIX))
        .filter(removed ->
            view.status().members().stream()
                .noneMatch(member -> member.address().equals(removed.address())))
        .toList();
  }

  private ClusterSurvey createSurvey() {
    // A member that answered earlier, and has been marked down since, failed during the survey.
    view.status().members().stream()
        .filter(member -> !member.isUp() && !roundAnswers.containsKey(member.address()))
        .forEach(member -> answers.remove(member.address()));
    Set<InetSocketAddress> closedAddresses =
        MemberPoll.findClosedPorts(
            listAddresses().stream().filter(address -> !answers.containsKey(address)).toList());
    List<SurveyedMember> members = new ArrayList<>();
    for (MemberInfo member : view.status().members()) {
      members.add(
          describeMember(
              member.memberId(),
              member.hostName(),
              member.address(),
              member,
              Duration.ZERO,
              closedAddresses));
    }
    List<SurveyedMember> closedClients = new ArrayList<>();
    for (RemovedMember member : listRemovedMembers()) {
      boolean isClosedClient =
          !member.ownPartitions() && closedAddresses.contains(member.address());
      (isClosedClient ? closedClients : members)
          .add(
              describeMember(
                  member.memberId(),
                  member.hostName(),
                  member.address(),
                  null,
                  Duration.ofNanos(member.elapsedNs()),
                  closedAddresses));
    }
    members.sort(Comparator.comparing(SurveyedMember::hostName));
    return ClusterSurvey.createSurvey(
        view, members, closedClients, servedPartitionIds, laggingBackupIds);
  }

  private boolean isListed(long memberId) {
    return view.status().members().stream().anyMatch(member -> member.memberId() == memberId);
  }

  private SurveyedMember describeMember(
      long memberId,
      String hostName,
      InetSocketAddress address,
      @Nullable MemberInfo info,
      Duration timeSinceRemoval,
      Set<InetSocketAddress> closedAddresses) {
    Answer answer = answers.get(address);
    Contact contact;
    if (answer != null && answer.memberId() != memberId && isListed(answer.memberId())) {
      // A member with another data directory has been admitted at this address.
      contact = Contact.EXITED;
      answer = null;
    } else if (answer == null
        && (foreignAddresses.contains(address) || exitedMemberIds.contains(memberId))) {
      contact = Contact.EXITED;
    } else if (answer == null) {
      contact = closedAddresses.contains(address) ? Contact.PORT_CLOSED : Contact.SILENT;
    } else {
      contact = answer.memberId() == memberId ? Contact.ANSWERS : Contact.RESTARTED;
    }
    return new SurveyedMember(
        memberId,
        hostName,
        address,
        info,
        timeSinceRemoval,
        contact,
        answer == null ? List.of() : answer.reply().faultyLinkHostNames(),
        answer == null ? null : answer.reply().statistics());
  }
}
