package io.stategrid.internal.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.GridConfig;
import io.stategrid.MemberProblem;
import io.stategrid.PartitionInfo;
import io.stategrid.internal.catalog.CatalogChange;
import io.stategrid.internal.catalog.Declarations;
import io.stategrid.internal.cluster.FakeCluster.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which members own partitions when their processors differ (I17). */
final class OwnerEligibilityTest {
  private final CatalogFixture fixture = new CatalogFixture(1, 4, registerVersions(1));
  private final FakeCluster cluster = fixture.cluster;

  @Test
  void memberWithoutTheSharedVersionOwnsNothingAndSaysWhy() {
    cluster.startAll();
    Node withoutProcessor = fixture.startOnNewHost(registerVersions());
    Node withNewVersionOnly = fixture.startOnNewHost(registerVersions(2));
    Node withBoth = fixture.startOnNewHost(registerVersions(1, 2));
    cluster.waitUntilStable();

    assertIneligible(withoutProcessor, "book version 1");
    assertIneligible(withNewVersionOnly, "book version 1");
    assertOwner(withBoth);
  }

  @Test
  void rollingDeployAddsAVersionAndThenRemovesTheOldOne() {
    cluster.startAll();
    for (Consumer<GridConfig.Builder> build :
        List.of(registerVersions(1, 2), registerVersions(2))) {
      for (Node process : cluster.processes) {
        fixture.restartProcess(process, build);
        assertOwner(process);
      }
    }
  }

  @Test
  void rollbackIsFreeUntilEveryOwnerHasTheNewVersionAndThenNeedsItsRetirement() {
    cluster.startAll();
    Node first = cluster.processes.getFirst();
    fixture.restartProcess(first, registerVersions(1, 2));
    fixture.restartProcess(first, registerVersions(1));
    assertOwner(first);

    cluster.processes.forEach(process -> fixture.restartProcess(process, registerVersions(1, 2)));
    fixture.restartProcess(first, registerVersions(1));
    assertIneligible(first, "book version 2");

    fixture.changeCatalog(CatalogChange.setRetired("book", OptionalInt.of(2), true));
    cluster.waitUntilStable();
    assertOwner(first);
    Node withoutProcessor = fixture.startOnNewHost(registerVersions());
    cluster.waitUntilStable();
    assertIneligible(withoutProcessor, "book version 1");

    fixture.changeCatalog(CatalogChange.setRetired("book", OptionalInt.empty(), true));
    cluster.waitUntilStable();
    assertOwner(withoutProcessor);
  }

  @Test
  void crashedOwnerThatRestartsWithoutItsProcessorLosesItsReplicas() {
    cluster.startAll();
    Node process = cluster.getPrimary(0);
    process.kill();
    process.settings = registerVersions();
    cluster.startAll();

    assertIneligible(process, "book version 1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void restartedClusterRemembersItsProcessorsWhicheverMemberStartsFirst(boolean isCleanStop) {
    cluster.startAll();
    if (isCleanStop) {
      fixture.stopCluster();
    }
    cluster.processes.forEach(Node::kill);
    Node stranger = fixture.startOnNewHost(registerVersions());
    Node formerOwner = cluster.processes.getFirst();
    formerOwner.settings = registerVersions();
    formerOwner.start();
    cluster.runFor(500);
    cluster.startAll();

    assertIneligible(stranger, "book version 1");
    assertIneligible(formerOwner, "book version 1");
    cluster.processes.subList(1, 4).forEach(this::assertOwner);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void restartOfTheOnlyOwnerWithTheProcessorPromotesNobody(int index) {
    cluster.startAll();
    Node owner = cluster.processes.get(index);
    fixture.setDeclarations(registerVersions());
    owner.settings = registerVersions(1);
    for (int startCount = 0; startCount < 2; startCount++) {
      cluster.processes.forEach(Node::kill);
      cluster.processes.forEach(Node::start);
      cluster.runFor(2_000);

      assertEquals(
          List.of(owner.memberId),
          cluster.getState().members().stream()
              .filter(Member::ownPartitions)
              .map(Member::memberId)
              .toList());
    }
  }

  @Test
  void oneNewBuildAtAFullRestartDisqualifiesNobody() {
    cluster.startAll();
    fixture.stopCluster();
    cluster.processes.getFirst().settings = registerVersions(1, 2);
    cluster.startAll();

    cluster.processes.forEach(this::assertOwner);
  }

  @Test
  void fullRestartOnABuildWithOnlyTheNextVersionNeedsNoOperator() {
    cluster.startAll();
    fixture.stopCluster();
    fixture.setDeclarations(registerVersions(2));
    cluster.startAll();

    cluster.processes.forEach(this::assertOwner);
  }

  @Test
  void fullRestartOnTheNextVersionNeedsNoAbsentOwner() {
    cluster.startAll();
    List<Node> started = cluster.getVoters();
    fixture.stopCluster();
    fixture.setDeclarations(registerVersions(2));
    started.forEach(Node::start);
    cluster.waitUntil(cluster::isServing, 15_000);

    started.forEach(this::assertOwner);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void statusReportsNoLossWhileRestartAwaitsAbsentOwner(int version) {
    cluster.startAll();
    List<Node> started = cluster.getVoters();
    fixture.stopCluster();
    fixture.setDeclarations(registerVersions(version));
    started.forEach(Node::start);
    cluster.waitUntil(
        () ->
            started.stream().allMatch(node -> cluster.getState().findMember(node.memberId) != null),
        5_000);

    cluster.waitUntil(
        () -> {
          for (PartitionInfo partition : cluster.getStatus().partitions()) {
            String reason = String.valueOf(partition.unavailableReason());
            assertFalse(reason.startsWith(OperatorView.POSSIBLE_LOSS_PREFIX), reason);
          }
          return cluster.isServing();
        },
        15_000);
  }

  @Test
  void statusReportsPossibleLossWhileRestartAwaitsOwnerOfUnsealedLog() {
    cluster.startAll();
    List<Node> started = cluster.getVoters();
    cluster.processes.forEach(Node::kill);
    started.forEach(Node::start);
    cluster.runFor(1_500);

    assertTrue(
        cluster.getStatus().getUnavailablePartitions().stream()
            .anyMatch(partition ->
                partition.unavailableReason().startsWith(OperatorView.POSSIBLE_LOSS_PREFIX)));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void memberWithoutProcessorsDoesNotBecomeAnOwnerOfANewCluster(int index) {
    cluster.initialHostCount = 3;
    Node withoutProcessor = cluster.processes.get(index);
    withoutProcessor.settings = registerVersions();
    cluster.startAll();

    assertIneligible(withoutProcessor, "book version 1");
  }

  private void assertOwner(Node process) {
    assertTrue(cluster.countReplicas(process) > 0);
    assertEquals(List.of(), collectProblems(process));
  }

  private void assertIneligible(Node process, String expectedProcessor) {
    assertTrue(cluster.getState().findMember(process.memberId).hasCallerId());
    assertEquals(0, cluster.countReplicas(process));
    assertFalse(cluster.getVoters().contains(process));
    MemberProblem problem = collectProblems(process).getFirst();
    assertEquals(MemberProblem.Kind.NOT_AN_OWNER, problem.kind());
    assertTrue(problem.message().contains("[" + expectedProcessor + "]"), problem.message());
  }

  private static List<MemberProblem> collectProblems(Node process) {
    List<MemberProblem> problems = new ArrayList<>();
    process.agent.collectProblems(problems::add);
    return problems;
  }

  private static Consumer<GridConfig.Builder> registerVersions(int... versions) {
    return builder -> {
      for (int version : versions) {
        builder.addProcessor(Declarations.createProcessor("book", version));
      }
    };
  }
}
