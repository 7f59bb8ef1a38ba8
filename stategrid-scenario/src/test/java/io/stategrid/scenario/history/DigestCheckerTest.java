package io.stategrid.scenario.history;

import static io.stategrid.scenario.history.TestUpdate.createFill;
import static io.stategrid.scenario.history.TestUpdate.createMark;
import static io.stategrid.scenario.history.ViolationAssertions.assertKinds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.scenario.history.DigestChecker.Machine;
import io.stategrid.scenario.history.RandomRun.Defect;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class DigestCheckerTest {
  private static final long CLOCK_STEP_NS = 7_000_000_000L;
  private static final UniformState RANDOM_STATE = new UniformState(40, 4);

  private final UniformState state = new UniformState(1, 3);
  private final ReferenceBook book = new ReferenceBook(state);
  private final List<MemoryHistory> machines =
      List.of(new MemoryHistory(state), new MemoryHistory(state));
  private long nowNs;
  private final TestCaller first = openCaller(0);
  private final TestCaller second = openCaller(1);

  @ParameterizedTest
  @ValueSource(ints = {0, 300, DigestBuilder.MAX_SAMPLE_COUNT})
  void acceptsValidRunsWithAndWithoutOneMachine(int sampleCount) throws IOException {
    for (int seed = 0; seed < 20; seed++) {
      RandomRun run =
          new RandomRun(seed, RANDOM_STATE, seed % 2 * 0.02, CLOCK_STEP_NS)
              .run(10_000, Defect.NONE);
      List<Machine> digests = buildDigests(RANDOM_STATE, run.machines, sampleCount, 100_000);
      CheckResult result = DigestChecker.check(RANDOM_STATE, digests, CheckOptions.DEFAULT);
      assertKinds(result);
      assertEquals(200_000, result.clockErrorNs());
      assertKinds(
          DigestChecker.check(
              RANDOM_STATE, digests.subList(0, 2), CheckOptions.DEFAULT.withMissingCallers()));
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"DOUBLE_EFFECT", "DISCARDED_UPDATE"})
  void findsSingleDefectWithoutAnySample(Defect defect) throws IOException {
    for (int seed = 0; seed < 20; seed++) {
      RandomRun run = new RandomRun(seed, RANDOM_STATE, 0, CLOCK_STEP_NS).run(10_000, defect);
      List<Machine> digests = buildDigests(RANDOM_STATE, run.machines, 0, 0);
      assertTrue(
          DigestChecker.check(RANDOM_STATE, digests, CheckOptions.DEFAULT).hasViolations(),
          "seed=" + seed);
    }
  }

  @Test
  void reportsSplitBrainWhenDoubledCounterHidesAGap() throws IOException {
    second.runUpdate(new ReferenceBook(book), createMark(1, 7));
    first.runUpdate(book, createMark(0, 7));
    book.applyUpdate(createMark(0, 8));
    first.runUpdate(book, createMark(0, 9));
    assertKinds(checkDigests(0, 0), ViolationKind.SPLIT_BRAIN);
  }

  @Test
  void reportsDuplicatedWhenGapsExceedUnknownOutcomes() throws IOException {
    second.beginUpdate(createMark(0, 8));
    book.applyUpdate(createMark(0, 8));
    first.runUpdate(book, createMark(0, 9));
    assertKinds(checkDigests(0, 0));
    book.applyUpdate(createMark(0, 8));
    first.runUpdate(book, createMark(0, 9));
    assertKinds(checkDigests(0, 0), ViolationKind.DUPLICATED);
  }

  @Test
  void reportsLostWhenFinalCounterIsBelowAnAcknowledgedOne() throws IOException {
    second.runUpdate(book, createFill(0, 5, 1));
    first.runFinalCheck(List.of(new ReferenceBook(state)));
    assertKinds(checkDigests(0, 0), ViolationKind.LOST, ViolationKind.SPLIT_BRAIN);
  }

  @Test
  void reportsStaleAcrossMachinesOnlyBeyondTheClockError() throws IOException {
    first.runUpdate(book, createFill(0, 5, 1));
    nowNs += 2_000_000;
    second.runRead(new ReferenceBook(state), ReadKind.POSITION, 0);
    assertKinds(checkDigests(100, 400_000), ViolationKind.STALE);
    assertKinds(checkDigests(100, 600_000));
  }

  @Test
  void reportsUnavailableWhenNoMachineRanTheFinalCheck() throws IOException {
    CheckResult result =
        DigestChecker.check(state, buildDigests(state, machines, 0, 0), CheckOptions.DEFAULT);
    assertKinds(result, ViolationKind.UNAVAILABLE);
  }

  private TestCaller openCaller(int machine) {
    return new TestCaller(
        state,
        machines.get(machine).openRecorder(machine, () -> nowNs++ + machine * CLOCK_STEP_NS));
  }

  private CheckResult checkDigests(int sampleCount, long clockErrorNs) throws IOException {
    return DigestChecker.check(
        state,
        buildDigests(state, machines, sampleCount, clockErrorNs),
        CheckOptions.DEFAULT.withoutFinalCheck());
  }

  /** Builds each machine's digest, and passes it through its encoding. */
  private static List<Machine> buildDigests(
      InitialState state, List<MemoryHistory> histories, int sampleCount, long clockErrorNs)
      throws IOException {
    List<Machine> digests = new ArrayList<>();
    for (MemoryHistory history : histories) {
      ByteArrayOutputStream bytes = new ByteArrayOutputStream();
      new DigestBuilder(state, history.getHistories(), CheckOptions.DEFAULT, _ -> false)
          .build(sampleCount)
          .writeTo(new DataOutputStream(bytes));
      digests.add(
          new Machine(
              MachineDigest.readFrom(
                  new DataInputStream(new ByteArrayInputStream(bytes.toByteArray()))),
              new ClockMapping(0, -digests.size() * CLOCK_STEP_NS, 0, clockErrorNs)));
    }
    return digests;
  }
}
