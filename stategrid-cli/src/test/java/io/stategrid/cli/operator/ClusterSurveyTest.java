package io.stategrid.cli.operator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.ClusterStatus;
import io.stategrid.MemberInfo;
import io.stategrid.MemberProblem;
import io.stategrid.MemberProblem.Kind;
import io.stategrid.MemberStatistics;
import io.stategrid.PartitionInfo;
import io.stategrid.cli.operator.ClusterProblems.Problem;
import io.stategrid.cli.operator.SurveyedMember.Contact;
import io.stategrid.internal.catalog.Catalog;
import io.stategrid.internal.cluster.OperatorView;
import io.stategrid.internal.cluster.SlowHost;
import io.stategrid.internal.cluster.Symptom;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Five hosts, and one partition whose primary is on h1 and whose backups are on h2 and h3. */
class ClusterSurveyTest {
  private final Map<Long, Contact> contacts = new HashMap<>();
  private final Map<Long, MemberProblem> problems = new HashMap<>();
  private final Map<Long, Duration> timesSinceRemoval = new HashMap<>();
  private List<List<Long>> voterGroups = List.of(List.of(1L, 2L, 3L, 4L, 5L));
  private @Nullable String unavailableReason;
  private Set<Long> laggingBackupIds = Set.of();
  private Map<String, Long> counters = Map.of();
  private List<String> faultyLinkHostNames = List.of();
  private List<SlowHost> slowHosts = List.of();
  private boolean isServed = true;
  private boolean isStopping;

  @Test
  void healthyClusterHasNoProblemAndCanLoseAnyHost() {
    assertEquals(List.of(), ClusterProblems.listProblems(createSurvey()));
    for (int index = 1; index <= 5; index++) {
      assertEquals(List.of(), findUnsafeReasons("h" + index));
    }
    assertEquals(List.of("no member has hostName=h9"), findUnsafeReasons("h9"));
  }

  @Test
  void slowHostIsNamedOnceAndMakesStatusNegative() {
    assertFalse(StatusReport.createReport("c", createSurvey()).hasFailingUpdatesOrSlowHost());
    SlowHost slowHost = new SlowHost("h4", Symptom.LINK_DELAY, 50, false);
    slowHosts = List.of(slowHost);
    problems.put(
        4L, MemberProblem.createWarning(MemberProblem.Kind.HOST_SLOW, slowHost.formatMessage()));

    StatusReport report = StatusReport.createReport("c", createSurvey());

    assertTrue(report.hasFailingUpdatesOrSlowHost());
    assertEquals(
        List.of(new Problem("host_slow", false, null, slowHost.formatMessage())),
        report.problems());
  }

  @Test
  void unavailablePartitionMakesEveryHostUnsafe() {
    unavailableReason = "its log is in doubt";
    assertEquals(List.of("partition 0: unavailable: its log is in doubt"), findUnsafeReasons("h5"));
    assertEquals(List.of("partition 0: its log is in doubt"), listFailures());
  }

  @Test
  void omitsLogPositionSoThatPartitionsShareOneLine() {
    for (String loss : List.of("updates after epoch=2 index=17", "the latest updates of epoch=3")) {
      unavailableReason = loss + " may be missing";
      assertEquals(List.of("partition 0: the latest updates may be missing"), listFailures());
    }
  }

  @Test
  void partitionThatCommitsNothingIsUnavailable() {
    isServed = false;
    String reason =
        "the primary h1 127.0.0.1:7401 has committed nothing for 2 s: its disk or its backups do"
            + " not acknowledge";
    assertEquals(List.of("partition 0: " + reason), listFailures());
    assertEquals(List.of("partition 0: unavailable: " + reason), findUnsafeReasons("h5"));
  }

  @Test
  void namesTooFewHostsForRequiredBackups() {
    isServed = false;
    contacts.put(2L, Contact.EXITED);
    contacts.put(3L, Contact.EXITED);
    assertEquals(
        List.of(
            "only 1 hosts with replicas run, but required_backups=1 needs 2",
            "partition 0: fewer than required_backups=1 backups are running"),
        listFailures());
  }

  @Test
  void stateOfStoppedClusterIsNeverSafe() {
    isStopping = true;
    isServed = false;
    assertEquals("the cluster is stopping", findUnsafeReasons("h5").getFirst());
    assertEquals(
        List.of("partition 0: the cluster has been stopped, and has not started again"),
        listFailures());
  }

  @Test
  void replicaCountsOnlyIfItsRecordedProcessAnswers() {
    for (Contact contact :
        List.of(Contact.RESTARTED, Contact.EXITED, Contact.PORT_CLOSED, Contact.SILENT)) {
      contacts.put(3L, contact);
      assertEquals(
          List.of(
              "partition 0: would keep replicaCount=1 with requiredBackups=1",
              "h3 127.0.0.1:7403 does not answer"),
          findUnsafeReasons("h1"));
      assertEquals(List.of(), findUnsafeReasons("h3"));
    }
  }

  @Test
  void votersOutsideTheMemberListAndPreviousVotersCount() {
    voterGroups = List.of(List.of(1L, 2L, 3L, 98L, 99L));
    assertEquals(
        List.of("survivingVoterCount=2 is no majority of voterCount=5"), findUnsafeReasons("h1"));
    voterGroups = List.of(List.of(1L, 2L, 3L), List.of(1L, 2L, 99L));
    assertEquals(
        List.of("survivingVoterCount=1 is no majority of voterCount=3"), findUnsafeReasons("h1"));
    assertEquals(List.of(), findUnsafeReasons("h3"));
  }

  @Test
  void memberWithFailingDiskIsNoSurvivorButMayBeStopped() {
    problems.put(2L, MemberProblem.createFailure(Kind.DISK_FULL, "the disk is full"));
    assertEquals(List.of("h2 127.0.0.1:7402: the disk is full"), listFailures());
    assertEquals("h2 127.0.0.1:7402 reports: the disk is full", findUnsafeReasons("h1").getLast());
    assertEquals(List.of(), findUnsafeReasons("h2"));
    assertEquals(listFailures(), ClusterProblems.listBlockingCauses(createSurvey(), _ -> true));
  }

  @Test
  void idleMemberWithoutDiskSpaceIsNoSurvivor() {
    counters = Map.of("storage_replica_bytes", 1000L, "storage_spare_bytes", 1L);
    assertEquals(List.of(), findUnsafeReasons("h1"));
    counters = Map.of("storage_replica_bytes", 1000L, "storage_spare_bytes", 0L);
    assertEquals(
        "h2 127.0.0.1:7402 has no disk space for further updates",
        findUnsafeReasons("h1").getLast());
    assertEquals(List.of(), findUnsafeReasons("h2"));
  }

  @Test
  void laggingBackupIsNoSurvivorButMayBeStopped() {
    laggingBackupIds = Set.of(3L);
    assertEquals(
        List.of(
            "partition 0: would keep replicaCount=1 with requiredBackups=1, because a backup does"
                + " not keep up"),
        findUnsafeReasons("h2"));
    assertEquals(List.of(), findUnsafeReasons("h3"));
    assertEquals("backup_lagging", ClusterProblems.listProblems(createSurvey()).getFirst().kind());
  }

  @Test
  void hostThatCarriesTheOnlyDetourIsUnsafeToStop() {
    faultyLinkHostNames = List.of("h3");
    assertEquals(
        List.of(
            "the link from h2 127.0.0.1:7402 to h3 loses long messages, and survivingHostCount=2"
                + " cannot avoid it"),
        findUnsafeReasons("h1"));
    for (String hostName : List.of("h2", "h3", "h4")) {
      assertEquals(List.of(), findUnsafeReasons(hostName));
    }
  }

  @Test
  void waitForTheFirstCatalogIsNotReportedAsALoss() {
    unavailableReason = OperatorView.POSSIBLE_LOSS_PREFIX;
    problems.put(2L, MemberProblem.createFailure(Kind.NOT_ADMITTED, "a table is undeclared"));
    assertEquals(List.of("h2 127.0.0.1:7402: a table is undeclared"), listFailures());
  }

  @Test
  void warningIsListedButIsNoFailure() {
    problems.put(2L, MemberProblem.createWarning(Kind.NETWORK_TOO_SLOW, "set max_read_lead"));
    assertEquals(
        List.of(new Problem("network_too_slow", false, "h2 127.0.0.1:7402", "set max_read_lead")),
        ClusterProblems.listProblems(createSurvey()));
  }

  @Test
  void removedMemberIsFailureWhileItMayStillRun() {
    timesSinceRemoval.put(5L, Duration.ofMinutes(1));
    assertEquals(
        List.of("h5 127.0.0.1:7405: the process runs, but no coordinator hears it"),
        listFailures());
    contacts.put(5L, Contact.SILENT);
    assertEquals(1, listFailures().size());
    timesSinceRemoval.put(5L, Duration.ofHours(2));
    assertEquals(List.of(), listFailures());
  }

  private List<String> findUnsafeReasons(String hostName) {
    return StopSafety.findUnsafeReasons(createSurvey(), hostName);
  }

  private List<String> listFailures() {
    return ClusterProblems.listProblems(createSurvey()).stream()
        .filter(Problem::updatesFail)
        .map(Problem::formatLine)
        .toList();
  }

  private ClusterSurvey createSurvey() {
    PartitionInfo partition =
        new PartitionInfo(0, 1, 1, List.of(2L, 3L), true, true, unavailableReason);
    OperatorView view =
        new OperatorView(
            new ClusterStatus(1, 1, List.of(), List.of(partition)),
            1,
            5,
            7,
            isStopping,
            voterGroups,
            Catalog.EMPTY,
            List.of(),
            slowHosts);
    return ClusterSurvey.createSurvey(
        view,
        LongStream.rangeClosed(1, 5).mapToObj(this::createMember).toList(),
        List.of(),
        isServed ? Set.of(0) : Set.of(),
        Map.of(0, laggingBackupIds));
  }

  private SurveyedMember createMember(long id) {
    InetSocketAddress address =
        new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 7400 + (int) id);
    List<MemberProblem> memberProblems =
        problems.containsKey(id) ? List.of(problems.get(id)) : List.of();
    return new SurveyedMember(
        id,
        "h" + id,
        address,
        timesSinceRemoval.containsKey(id)
            ? null
            : new MemberInfo(id, "h" + id, address, true, true, false),
        timesSinceRemoval.getOrDefault(id, Duration.ZERO),
        contacts.getOrDefault(id, Contact.ANSWERS),
        id == 2 ? faultyLinkHostNames : List.of(),
        new MemberStatistics(
            -1, 0, 0, 0, List.of(), id == 2 ? counters : Map.of(), memberProblems));
  }
}
