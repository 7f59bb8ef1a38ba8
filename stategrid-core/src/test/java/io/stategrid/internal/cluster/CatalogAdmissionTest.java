package io.stategrid.internal.cluster;

import static io.stategrid.ErrorAssertions.assertInvalidArgument;
import static io.stategrid.internal.catalog.Declarations.createIds;
import static io.stategrid.internal.catalog.Declarations.createOrders;
import static io.stategrid.internal.catalog.Declarations.createProcessor;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.GridConfig;
import io.stategrid.MemberProblem;
import io.stategrid.Table;
import io.stategrid.internal.catalog.Catalog;
import io.stategrid.internal.catalog.CatalogChange;
import io.stategrid.internal.catalog.Declarations;
import io.stategrid.internal.catalog.Declarations.Order;
import io.stategrid.internal.cluster.ControlChannel.MessageType;
import io.stategrid.internal.cluster.FakeCluster.Node;
import io.stategrid.internal.cluster.FakeTransport.Datagram;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Admissions against the catalog, and the ways in which an operator changes it (I17). */
final class CatalogAdmissionTest {
  private static final Duration RETENTION = Duration.ofHours(24);
  private static final int IDS_TABLE_ID = createIds(RETENTION).getId();
  private static final Consumer<GridConfig.Builder> ORIGINAL =
      declareOrders(Order.class, RETENTION);

  private final CatalogFixture fixture = new CatalogFixture(1, 3, ORIGINAL);
  private final FakeCluster cluster = fixture.cluster;

  @ParameterizedTest
  @CsvSource({
    "durability, process_crash, fsync",
    "max_staleness, 500ms, 1ms",
    "max_read_lead, 5ms, 0s",
    "owners_per_host, 2, 1"
  })
  void refusesAnotherSettingUntilEveryOwnerStartsWithIt(
      String name, String value, String original) {
    cluster.startAll();
    Consumer<GridConfig.Builder> changed = ORIGINAL.andThen(builder -> builder.set(name, value));
    Node client =
        fixture.startOnNewHost(changed.andThen(builder -> builder.setOwnPartitions(false)));
    fixture.assertRefused(List.of(client), name + "=" + value, name + "=" + original);

    fixture.stopCluster();
    client.start(); // It waits for the owners' decision, although it is first.
    cluster.runFor(500);
    cluster.processes.subList(0, 3).forEach(process -> process.settings = changed);
    cluster.startAll();

    assertEquals(value, getCatalog().getSettings().get(name));
    assertEquals(4, cluster.getState().members().size());
    fixture.assertRefused(List.of(fixture.startOnNewHost(ORIGINAL)), name + "=" + original);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void restartAfterACrashChangesASettingUnlessAnOldMemberStillRuns(boolean isClientAlive) {
    cluster.startAll();
    List<Node> owners = List.copyOf(cluster.processes);
    Node client =
        fixture.startOnNewHost(ORIGINAL.andThen(builder -> builder.setOwnPartitions(false)));
    cluster.waitUntilStable();
    (isClientAlive ? owners : cluster.processes).forEach(Node::kill);
    owners.forEach(
        owner -> owner.settings = ORIGINAL.andThen(builder -> builder.set("max_staleness", "5ms")));
    owners.forEach(Node::start);

    if (isClientAlive) {
      fixture.assertRefused(owners, "max_staleness=5ms", "max_staleness=1ms");
    } else {
      cluster.waitUntilStable();
      client.start();
      fixture.assertRefused(List.of(client), "max_staleness=1ms", "max_staleness=5ms");
    }
  }

  /** The wrong process is the coordinator for one of the indexes, and a necessary voter for all. */
  @ParameterizedTest
  @CsvSource({"0, true", "1, true", "2, true", "0, false", "1, false", "2, false"})
  void startsWithoutTheOneVoterWhoseSettingDiffers(int wrongIndex, boolean isCleanStop) {
    cluster.startAll();
    Catalog original = getCatalog();
    if (isCleanStop) {
      fixture.stopCluster();
    }
    cluster.processes.forEach(Node::kill);
    Node wrong = cluster.processes.get(wrongIndex);
    wrong.settings = ORIGINAL.andThen(builder -> builder.set("durability", "process_crash"));
    cluster.processes.forEach(Node::start);

    fixture.assertRefused(List.of(wrong), "durability=process_crash", "durability=fsync");
    cluster.getRunning().forEach(fixture::waitForAdmission);
    assertEquals(original, getCatalog());
    wrong.settings = ORIGINAL;
    cluster.startAll();
  }

  @Test
  void fullStopLengthensARetentionButNeitherShortensItNorChangesALayout() {
    cluster.startAll();
    fixture.stopCluster();
    fixture.setDeclarations(declareOrders(Order.class, Duration.ofHours(1)));
    cluster.processes.forEach(Node::start);
    fixture.assertRefused(cluster.processes, "retention=3600s", "retention=86400s");
    fixture.setDeclarations(declareOrders(Declarations.Inserted.class, RETENTION));
    cluster.processes.forEach(Node::start);
    fixture.assertRefused(
        cluster.processes, "long quantity, long filled", "long quantity, @Decimal");

    fixture.setDeclarations(declareOrders(Order.class, Duration.ofDays(7)));
    cluster.startAll();
    assertEquals(Duration.ofDays(7), getCatalog().getRetentions().get(IDS_TABLE_ID));
  }

  @Test
  void restartDoesNotLengthenRetentionAgainstOwnersThatAreReadmitted() {
    CatalogFixture large =
        new CatalogFixture(1, 5, declareOrders(Order.class, Duration.ofHours(1)));
    large.cluster.startAll();
    List<Node> expired = large.cluster.processes.subList(3, 5);
    List<Node> restarted = large.cluster.processes.subList(0, 3);
    large.cluster.isCut = (source, target) -> expired.contains(source) || expired.contains(target);
    large.cluster.runFor(8_000);
    restarted.getFirst().agent.requestClusterStop();
    large.cluster.waitUntil(() -> large.cluster.getRunning().size() == 2, 5_000);
    large.setDeclarations(ORIGINAL);
    restarted.forEach(Node::start);
    large.cluster.runFor(1_000);

    large.cluster.isCut = (_, _) -> false;
    large.cluster.runFor(5_000);

    assertEquals(
        Duration.ofHours(1), large.cluster.getState().catalog().getRetentions().get(IDS_TABLE_ID));
    large.assertRefused(restarted, "retention=86400s", "retention=3600s");
  }

  @Test
  void settingDoesNotChangeWhileOwnerIsAbsent() {
    CatalogFixture large = new CatalogFixture(1, 5, ORIGINAL);
    large.cluster.startAll();
    large.stopCluster();
    List<Node> early = large.cluster.processes.subList(0, 4);
    early.forEach(process ->
        process.settings = ORIGINAL.andThen(builder -> builder.set("durability", "process_crash")));
    early.forEach(Node::start);
    large.cluster.runFor(10_000);
    assertTrue(early.stream().allMatch(process -> process.dataPlane.state == null));

    large.cluster.processes.getLast().start();

    large.assertRefused(early, "durability=process_crash", "durability=fsync");
  }

  @Test
  void changedRetentionBindsNewMembersButNotOneThatWasPaused() {
    cluster.startAll();
    Node paused = fixture.startOnNewHost(ORIGINAL);
    cluster.waitUntilStable();
    paused.pauseEndMs = cluster.nowMs + 8_000;
    fixture.changeCatalog(CatalogChange.setRetention("ids", Duration.ofHours(1)));
    cluster.waitUntil(() -> cluster.getState().findMember(paused.memberId) == null, 8_000);

    cluster.waitUntil(() -> cluster.getState().findMember(paused.memberId) != null, 8_000);
    fixture.assertRefused(
        List.of(fixture.startOnNewHost(ORIGINAL)), "retention=86400s", "retention=3600s");
    fixture.waitForAdmission(
        fixture.startOnNewHost(declareOrders(Order.class, Duration.ofHours(1))));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void admitsOneOfTwoConflictingExtensionsInTheCommitThatRecordsIt(int seed) {
    CatalogFixture lossy = new CatalogFixture(seed, 3, ORIGINAL);
    lossy.cluster.startAll();
    lossy.cluster.lossRate = 0.1;
    Node first = lossy.startOnNewHost(declareOrders(Declarations.Appended.class, RETENTION));
    Node second = lossy.startOnNewHost(declareOrders(Declarations.OtherAppended.class, RETENTION));
    lossy.cluster.waitUntil(
        () -> first.dataPlane.state != null || second.dataPlane.state != null, 5_000);

    boolean isFirstAdmitted = first.dataPlane.state != null;
    String catalog = (isFirstAdmitted ? first : second).dataPlane.state.catalog().toString();
    assertTrue(catalog.contains(isFirstAdmitted ? "String venue" : "long time"), catalog);
    lossy.assertRefused(List.of(isFirstAdmitted ? second : first), "String venue", "long time");
  }

  @Test
  void refusedMemberAddsNoneOfItsDeclarations() {
    cluster.startAll();
    ClusterState before = cluster.getState();
    Node process =
        fixture.startOnNewHost(
            declareOrders(Declarations.Rescaled.class, RETENTION)
                .andThen(builder -> builder.addProcessor(createProcessor("other", 1))));

    fixture.assertRefused(List.of(process), "@DecimalPlaces(6)", "@DecimalPlaces(4)");
    assertEquals(before, cluster.getState());
  }

  @Test
  void memberThatStartsAloneNamesItsConflictWithTheSavedCatalog() {
    cluster.startAll();
    fixture.stopCluster();
    Node process = cluster.processes.getFirst();
    process.settings = declareOrders(Declarations.InsertedConstant.class, RETENTION);
    process.start();
    cluster.runFor(100);

    String progress = process.agent.describeJoinProgress();
    assertTrue(progress.contains("{BUY, BUY_TO_COVER, SELL}"), progress);
    assertTrue(progress.contains("{BUY, SELL}"), progress);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void firstCatalogIsNotDecidedByOneOwner(int wrongIndex) {
    Node wrong = cluster.processes.get(wrongIndex);
    wrong.settings = declareOrders(Declarations.Inserted.class, RETENTION);
    cluster.processes.forEach(Node::start);
    fixture.assertRefused(
        cluster.processes, "on host host" + wrongIndex, "long filled", "long quantity, @Decimal");

    wrong.settings = ORIGINAL;
    cluster.startAll();
    assertFalse(getCatalog().toString().contains("filled"), getCatalog().toString());
  }

  @Test
  void firstCatalogWaitsUntilEveryOwnerDeclaresEachStoredTable() {
    int misspeltTableId = 1000;
    cluster.processes.getFirst().storedTableIds = List.of(misspeltTableId, IDS_TABLE_ID);
    Node incomplete = cluster.processes.getLast();
    incomplete.settings = builder -> builder.addTable(createOrders(Order.class));
    cluster.processes.forEach(Node::start);
    cluster.runFor(5_000);
    assertAllWait("[" + misspeltTableId + "]");

    fixture.changeCatalog(CatalogChange.ignoreTable(misspeltTableId));
    cluster.runFor(5_000);
    assertAllWait("[" + IDS_TABLE_ID + "] (see Table.getId), which the member at 127.0.0.1:3");

    incomplete.kill();
    incomplete.settings = ORIGINAL;
    cluster.startAll();
  }

  @Test
  void lateOwnerWaitsUntilItsStoredTableIsDeclared() {
    cluster.startAll();
    Node late = cluster.addProcess(3);
    late.settings = ORIGINAL;
    Table<?> desks = Table.of("desks", Order.class);
    late.storedTableIds = List.of(desks.getId());
    late.start();
    cluster.runFor(2_000);
    assertNull(late.dataPlane.state);

    fixture.startOnNewHost(builder -> builder.addTable(desks).setOwnPartitions(false));
    fixture.waitForAdmission(late);
  }

  @Test
  void delayedOperatorRequestDoesNotUndoALaterOne() {
    cluster.startAll();
    List<Datagram> datagrams = new ArrayList<>();
    cluster.datagramListener = datagrams::add;
    fixture.changeCatalog(CatalogChange.setRetired("book", OptionalInt.of(1), true));
    cluster.datagramListener = _ -> {};
    assertTrue(getCatalog().getProcessors().iterator().next().isRetired());
    fixture.changeCatalog(CatalogChange.setRetired("book", OptionalInt.of(1), false));

    datagrams.stream()
        .filter(datagram -> getType(datagram) == MessageType.CATALOG_REQUEST)
        .forEach(cluster.getCoordinator().transport::receive);
    cluster.waitUntilStable();
    assertFalse(getCatalog().getProcessors().iterator().next().isRetired());
    assertInvalidArgument(
        "book version 2 is not in the catalog, which has [book version 1]",
        () -> fixture.changeCatalog(CatalogChange.setRetired("book", OptionalInt.of(2), true)));
  }

  @Test
  void failoverSendsTheCatalogOnlyToVoters() {
    CatalogFixture large = new CatalogFixture(1, 8, ORIGINAL);
    large.cluster.startAll();
    Set<MessageType> allTypes = EnumSet.noneOf(MessageType.class);
    Set<MessageType> catalogTypes = EnumSet.noneOf(MessageType.class);
    large.cluster.datagramListener =
        datagram -> {
          allTypes.add(getType(datagram));
          if (new String(datagram.bytes().byteArray(), ISO_8859_1).contains("quantity")) {
            catalogTypes.add(getType(datagram));
          }
        };
    List<Node> voters = large.cluster.getVoters();
    large.cluster.processes.stream()
        .filter(each -> !voters.contains(each))
        .findFirst()
        .orElseThrow()
        .kill();
    large.cluster.runFor(10_000);

    assertEquals(7, large.cluster.getState().members().size());
    assertTrue(allTypes.containsAll(Set.of(MessageType.HEARTBEAT, MessageType.STATE)));
    assertEquals(Set.of(MessageType.CONSENSUS), catalogTypes);
  }

  private void assertAllWait(String expectedPart) {
    for (Node process : cluster.processes) {
      assertNull(process.dataPlane.state);
      assertNull(process.agent.getJoinError());
      String progress = process.agent.describeJoinProgress();
      assertTrue(progress.contains(expectedPart), progress);
      List<MemberProblem> problems = new ArrayList<>();
      process.agent.collectProblems(problems::add);
      assertEquals(MemberProblem.Kind.NOT_ADMITTED, problems.getFirst().kind());
      assertTrue(problems.getFirst().message().contains(expectedPart), problems.toString());
    }
  }

  private Catalog getCatalog() {
    cluster.runFor(10);
    return cluster.getState().catalog();
  }

  private static MessageType getType(Datagram datagram) {
    return new ControlChannel(null)
        .decode(1, datagram.bytes(), 0, datagram.bytes().capacity())
        .type();
  }

  private static Consumer<GridConfig.Builder> declareOrders(
      Class<? extends Record> orderType, Duration retention) {
    return builder ->
        builder
            .addTable(createOrders(orderType))
            .addTable(createIds(retention))
            .addProcessor(createProcessor("book", 1));
  }
}
