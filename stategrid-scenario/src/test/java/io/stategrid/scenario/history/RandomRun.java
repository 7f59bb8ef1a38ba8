package io.stategrid.scenario.history;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A seeded run of concurrent callers against a correct store, with crashes, timeouts, lost
 * requests, resubmitted fills and reads that lag within the bound. A defect can be injected once.
 */
final class RandomRun {
  static final int MACHINE_COUNT = 3;
  private static final int PROCESS_COUNT = 6;
  private static final long MAX_LAG_NS = 900_000;

  /** A fault of the store that every complete history must reveal. */
  enum Defect {
    NONE,
    /** A fill changes the position twice under one counter. */
    DOUBLE_EFFECT,
    /** An acknowledged fill is applied to a state that is then discarded. */
    DISCARDED_UPDATE
  }

  private static final class Request {
    final TestUpdate update;
    final int slot;
    @Nullable TestCompletion completion;

    Request(TestUpdate update, int slot) {
      this.update = update;
      this.slot = slot;
    }
  }

  private final class Client {
    final TestCaller caller;
    final Deque<Request> unexecuted = new ArrayDeque<>();
    final Deque<Request> unanswered = new ArrayDeque<>();
    final List<ReferenceBook> copies = new ArrayList<>();
    final long[] copyTimesNs = new long[state.bookCount()];
    boolean hasCrashed;

    Client(int processIndex) {
      int machine = processIndex % MACHINE_COUNT;
      long offsetNs = machine * clockStepNs;
      caller =
          new TestCaller(
              state, machines.get(machine).openRecorder(processIndex, () -> nowNs + offsetNs));
      if (samplingInterval > 1) {
        caller.recorder.enableSampling(samplingInterval);
      }
      books.forEach(book -> copies.add(new ReferenceBook(book)));
      Arrays.fill(copyTimesNs, nowNs);
    }
  }

  final UniformState state;
  final List<MemoryHistory> machines;
  private final List<ReferenceBook> books;
  private final List<Client> clients = new ArrayList<>();
  private final SplittableRandom random;
  private final long clockStepNs;
  private final double failureRate;
  private final int samplingInterval;
  private Defect pendingDefect = Defect.NONE;
  private TestUpdate lastFill = TestUpdate.createFill(0, 1, 0);
  private long nowNs;

  /** Creates a run in which the clock of machine m is ahead by {@code m * clockStepNs}. */
  RandomRun(long seed, UniformState state, double failureRate, long clockStepNs) {
    this(seed, state, failureRate, clockStepNs, 1);
  }

  RandomRun(
      long seed, UniformState state, double failureRate, long clockStepNs, int samplingInterval) {
    this.samplingInterval = samplingInterval;
    this.state = state;
    this.failureRate = failureRate;
    this.clockStepNs = clockStepNs;
    random = new SplittableRandom(seed);
    machines = Stream.generate(() -> new MemoryHistory(state)).limit(MACHINE_COUNT).toList();
    books =
        new ArrayList<>(
            Stream.generate(() -> new ReferenceBook(state)).limit(state.bookCount()).toList());
    for (int i = 0; i < PROCESS_COUNT; i++) {
      clients.add(new Client(i));
    }
  }

  /** Closes the recorders of the callers that have not crashed. */
  RandomRun closeRecorders() {
    clients.stream()
        .filter(client -> !client.hasCrashed)
        .forEach(client -> client.caller.recorder.close());
    return this;
  }

  RandomRun run(int stepCount, Defect defect) {
    for (int step = 0; step < stepCount; step++) {
      nowNs += random.nextLong(1, 20_000);
      if (step == stepCount / 2) {
        pendingDefect = defect;
      }
      int index = random.nextInt(clients.size());
      Client client = clients.get(index);
      switch (random.nextInt(4)) {
        case 0 -> submitUpdate(client);
        case 1 -> executeUpdate(client);
        case 2 -> answerUpdate(client);
        default -> readRows(client);
      }
      if (!client.hasCrashed && random.nextDouble() < failureRate / 100) {
        client.hasCrashed = true;
        clients.add(new Client(index));
      }
    }
    for (Client client : clients) {
      while (!client.unanswered.isEmpty()) {
        executeUpdate(client);
        answerUpdate(client);
      }
    }
    nowNs += 10_000_000;
    clients.add(new Client(0));
    clients.getLast().caller.runFinalCheck(books);
    return this;
  }

  List<History> getHistories() {
    return machines.stream().flatMap(machine -> machine.getHistories().stream()).toList();
  }

  private void submitUpdate(Client client) {
    if (client.hasCrashed) {
      return;
    }
    int position = choosePosition();
    TestUpdate update =
        switch (random.nextInt(10)) {
          case 0 -> lastFill;
          case 1, 2, 3 -> {
            lastFill =
                TestUpdate.createFill(
                    position, random.nextInt(-9, 9) | 1, lastFill.executionId() + 1);
            yield lastFill;
          }
          case 4, 5 -> TestUpdate.createReserve(position, random.nextInt(-300, 500));
          default -> TestUpdate.createMark(position, random.nextInt(90, 110));
        };
    Request request = new Request(update, client.caller.beginUpdate(update));
    client.unexecuted.add(request);
    client.unanswered.add(request);
  }

  private void executeUpdate(Client client) {
    Request request = client.unexecuted.poll();
    if (request == null) {
      return;
    }
    if (random.nextDouble() < failureRate) {
      request.completion =
          random.nextBoolean() ? TestCompletion.NOT_APPLIED : TestCompletion.UNKNOWN;
      return;
    }
    TestUpdate update = request.update;
    ReferenceBook book = books.get(update.position() / state.positionsPerBook());
    if (pendingDefect != Defect.NONE
        && update.kind() == UpdateKind.FILL
        && !book.executionIds.contains(update.executionId())) {
      if (pendingDefect == Defect.DISCARDED_UPDATE) {
        book = new ReferenceBook(book);
      } else {
        int index = update.position() % state.positionsPerBook();
        book.writePosition(
            index,
            book.quantities[index] + update.argument(),
            book.markPrices[index],
            book.getSequence());
      }
      pendingDefect = Defect.NONE;
    }
    request.completion = book.applyUpdate(update);
  }

  private void answerUpdate(Client client) {
    Request request = client.unanswered.peek();
    boolean hasTimedOut = random.nextDouble() < failureRate;
    if (request == null || (request.completion == null && !hasTimedOut)) {
      return;
    }
    client.unanswered.remove();
    if (!client.hasCrashed) {
      client.caller.recorder.completeUpdate(
          request.slot,
          hasTimedOut ? TestCompletion.UNKNOWN : Objects.requireNonNull(request.completion));
      refreshCopy(client, request.update.position() / state.positionsPerBook());
    }
  }

  private void readRows(Client client) {
    if (client.hasCrashed) {
      return;
    }
    int position = choosePosition();
    int book = position / state.positionsPerBook();
    if (nowNs - client.copyTimesNs[book] > MAX_LAG_NS) {
      refreshCopy(client, book);
    }
    client.caller.runRead(client.copies.get(book), ReadKind.values()[random.nextInt(4)], position);
  }

  private void refreshCopy(Client client, int book) {
    client.copies.set(book, new ReferenceBook(books.get(book)));
    client.copyTimesNs[book] = nowNs;
  }

  /** Prefers low positions, so that there are hot and cold books. */
  private int choosePosition() {
    return (int) (Math.pow(random.nextDouble(), 3) * state.getFirstPosition(state.bookCount()));
  }
}
