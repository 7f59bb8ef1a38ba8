package io.stategrid.scenario.history;

import io.stategrid.Completion;
import io.stategrid.Outcome;
import io.stategrid.Row;
import io.stategrid.Value;
import io.stategrid.risk.BookExposure;
import io.stategrid.risk.BookLimit;
import io.stategrid.risk.Position;
import io.stategrid.risk.RiskResult;
import io.stategrid.risk.RiskStatus;
import java.nio.file.Path;
import java.util.Arrays;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.SystemNanoClock;
import org.jspecify.annotations.Nullable;

/**
 * Records one caller: a single thread that submits its updates through one session. It records
 * every update, checks every read, and records a sample of the reads. After warm-up it allocates
 * nothing and makes no system call.
 *
 * <p>A position is its index in the {@link InitialState}. It is ignored for a reservation and for a
 * read of a book's own rows.
 */
public final class HistoryRecorder implements AutoCloseable {
  /** The bound on updates without an outcome, and on the slots that identify them. */
  public static final int MAX_OPEN_UPDATES = 65536;

  /** The bound on local reads that wait for {@link #checkLocalReads}. */
  public static final int MAX_UNCHECKED_READS = 256;

  /** The records that all processes' rings hold together: a second at two million updates/s. */
  private static final int TOTAL_RING_CAPACITY = 1 << 21;

  private static final int MIN_RING_CAPACITY = 1 << 15;
  private static final int MAX_RING_CAPACITY = 1 << 17;

  /** Gives each class of reads 50,000 samples per second in the whole cluster, outside faults. */
  private static final long CLUSTER_SAMPLE_INTERVAL_NS = 20_000;

  private static final long COUNT_INTERVAL_NS = 100_000_000;

  /** A sampled history keeps blocks of 64 consecutive counters, which can be replayed. */
  private static final int SAMPLED_BLOCK_SHIFT = 6;

  /** A sampled history keeps this many times more of its read samples than of its updates. */
  private static final int SAMPLED_READ_FACTOR = 4;

  private final KeySpace keys;
  private final HistorySink sink;
  private final NanoClock clock;
  private final ReadSampler sampler;
  private final RecordWriter writer;
  private final VersionFloors floors;
  private final ReadCheck readCheck;
  private final Value<RiskResult> result = RiskResult.SCHEMA.newValue();

  private int[] slotBooks = new int[64];
  private @Nullable BookSummaries summaries;
  private int samplingInterval = 1;

  @SuppressWarnings("UnusedVariable") // The JIT compiler removes a load whose value is not stored.
  private int loadedSum;

  private long lastCompletionNs;
  private UpdateStatus lastStatus = UpdateStatus.UNKNOWN;
  private long unwrittenReadCount;
  private long countDeadlineNs = Long.MIN_VALUE;
  private boolean isClosed;

  HistoryRecorder(InitialState state, HistorySink sink, NanoClock clock, ReadSampler sampler) {
    this(new KeySpace(state), null, sink, clock, sampler);
  }

  private HistoryRecorder(
      KeySpace keys,
      @Nullable VersionFloors sharedFloors,
      HistorySink sink,
      NanoClock clock,
      ReadSampler sampler) {
    this.keys = keys;
    this.sink = sink;
    this.clock = clock;
    this.sampler = sampler;
    floors = sharedFloors != null ? sharedFloors : new VersionFloors(keys);
    writer = new RecordWriter(sink);
    readCheck = new ReadCheck(keys, floors, writer, clock);
  }

  /**
   * Opens a recorder on {@link System#nanoTime} whose history survives a kill of the process.
   *
   * @param ringDirectory a directory of this run, preferably in memory, for the newest records
   * @param name distinguishes the callers, and the starts of one process
   * @param processCount the number of processes in the cluster, which share the read samples
   * @see HistoryFiles#load
   */
  public static HistoryRecorder openFile(
      Path historyDirectory,
      Path ringDirectory,
      String name,
      int processCount,
      InitialState state) {
    HistorySink sink =
        HistoryFiles.openSink(
            historyDirectory,
            ringDirectory,
            name,
            MAX_OPEN_UPDATES,
            Math.clamp(TOTAL_RING_CAPACITY / processCount, MIN_RING_CAPACITY, MAX_RING_CAPACITY));
    ReadSampler sampler = new ReadSampler(CLUSTER_SAMPLE_INTERVAL_NS * processCount);
    return new HistoryRecorder(state, sink, SystemNanoClock.INSTANCE, sampler);
  }

  /**
   * Opens a recorder for another thread of this process, which only reads. Each read is checked
   * against the earlier reads and updates of all these threads. It takes over the hot positions and
   * the fault windows that are set now.
   *
   * @param readerCount the number of threads that share this process's read samples
   */
  public HistoryRecorder openReader(int readerIndex, int readerCount) {
    checkLocalReads();
    floors.enableSharing();
    return new HistoryRecorder(
        keys, floors, sink.openReaderSink(readerIndex), clock, sampler.createShare(readerCount));
  }

  /**
   * Bounds the history of a long run: records one in {@code interval} blocks of each book's
   * counters, and fewer reads. Every update still counts in sums that the checker verifies. All
   * recorders of a run must call this first, with the same value.
   */
  public void enableSampling(int interval) {
    samplingInterval = interval;
    summaries = new BookSummaries(keys.getBookCount());
    sampler.reduceRate(Math.ceilDiv(interval, SAMPLED_READ_FACTOR));
    writer.writeSamplingMarker();
  }

  /** Names the positions whose reads get their own share of the samples. */
  public void setHotPositions(int... positions) {
    sampler.setHotPositions(positions);
  }

  /** Makes the samples denser in and around a time span. May be called from any thread. */
  public void addFaultWindow(long startNs, long endNs) {
    sampler.addFaultWindow(startNs, endNs);
  }

  /** Earns read samples. A file recorder needs this once per duty cycle. */
  public void advanceTime(long nowNs) {
    sampler.advanceTime(nowNs);
    if (nowNs >= countDeadlineNs) {
      countDeadlineNs = nowNs + COUNT_INTERVAL_NS;
      flushCounts();
    }
  }

  /**
   * Makes all later calls part of the final check, and records every read. Call it once the other
   * callers have their outcomes; then update every book, and after that read every key.
   */
  public void beginFinalCheck() {
    writer.beginFinalCheck();
  }

  /**
   * Records an update before its submission, and returns its slot. Updates must be submitted in the
   * order of these calls.
   *
   * @param argument the mark's price, the fill's quantity or the amount to reserve
   * @throws IllegalStateException if {@link #MAX_OPEN_UPDATES} are open
   */
  public int beginUpdate(UpdateKind kind, int book, int position, long argument, long executionId) {
    int key = kind == UpdateKind.RESERVE ? keys.getLimitKey(book) : position;
    int slot = writer.openUpdate(kind.eventType, key, argument, executionId, clock.nanoTime());
    if (slot == slotBooks.length) {
      slotBooks = Arrays.copyOf(slotBooks, 2 * slot);
    }
    slotBooks[slot] = book;
    return slot;
  }

  /** Forgets an update that was not submitted. */
  public void cancelUpdate(int slot) {
    writer.cancelUpdate(slot);
  }

  /** Records an update's outcome, which it returns, and frees the slot. */
  public Outcome completeUpdate(int slot, Completion completion) {
    lastCompletionNs = clock.nanoTime();
    return completePolledUpdate(slot, completion);
  }

  /** Takes the end time of the updates that have just been polled, and loads their state. */
  public void beginCompletions(int[] slots, int count) {
    lastCompletionNs = clock.nanoTime();
    int sum = 0;
    for (int index = 0; index < count; index++) {
      sum += writer.getSlotKey(slots[index]) + slotBooks[slots[index]];
    }
    for (int index = 0; index < count; index++) {
      sum +=
          floors.getFloor(writer.getSlotKey(slots[index]))
              + floors.loadFloor(keys.getExposureKey(slotBooks[slots[index]]));
    }
    loadedSum = sum;
  }

  /**
   * Does what {@link #completeUpdate} does, for an update of the last {@link #beginCompletions}.
   */
  public Outcome completePolledUpdate(int slot, Completion completion) {
    long endNs = lastCompletionNs;
    checkLocalReads();
    Outcome outcome = completion.getOutcome();
    UpdateStatus status =
        switch (outcome) {
          case APPLIED, REJECTED ->
              completion.hasResult() ? readResult(slot, completion) : UpdateStatus.FAILED;
          case NOT_APPLIED -> UpdateStatus.NOT_APPLIED;
          case UNKNOWN -> UpdateStatus.UNKNOWN;
        };
    lastStatus = status;
    if (!status.hasResult()) {
      writer.completeUpdate(slot, status, endNs, 0, 0, 0, 0);
      return outcome;
    }
    long sequence = result.getLong(RiskResult.SEQUENCE);
    if (sequence < 0 || sequence > VersionFloors.MAX_SEQUENCE) {
      throw new IllegalStateException(
          "book counter sequence=" + sequence + " is outside 0.." + VersionFloors.MAX_SEQUENCE);
    }
    int key = writer.getSlotKey(slot);
    boolean isPosition = keys.isPosition(key);
    if (status == UpdateStatus.APPLIED) {
      floors.recordOwnWrite(key, (int) sequence);
      if (isPosition) {
        floors.recordOwnWrite(keys.getExposureKey(slotBooks[slot]), (int) sequence);
      }
    }
    if (summaries != null && !summarizeUpdate(summaries, slot, status, (int) sequence)) {
      writer.freeSlot(slot);
      return outcome;
    }
    writer.completeUpdate(
        slot,
        status,
        endNs,
        (int) sequence,
        result.getLong(isPosition ? RiskResult.QUANTITY : RiskResult.USED),
        result.getLong(RiskResult.MARK_PRICE),
        result.getLong(RiskResult.EXPOSURE));
    return outcome;
  }

  /** Returns the end time of the last completed update, which saves a clock read. */
  public long getLastCompletionNs() {
    return lastCompletionNs;
  }

  /** Returns the status of the last completed update. */
  public UpdateStatus getLastStatus() {
    return lastStatus;
  }

  /** Call this just before a read of the local copy. One that is refused needs no further call. */
  public void beginLocalRead(ReadTicket ticket, ReadKind kind, int book, int position) {
    ticket.beginRead(kind, book, position);
    if (floors.isShared()) {
      readCheck.captureFloors(ticket);
    }
    ticket.isSampled = writer.isFinal() || sampler.sampleRead(kind, position);
    if (ticket.isSampled) {
      ticket.startNs = clock.nanoTime();
    }
  }

  /**
   * Takes the answer of a local read. Its check is deferred, unless other threads share the floors:
   * their next reads must be compared with it.
   */
  public void completeLocalRead(
      ReadTicket ticket, Row<Position> position, Row<BookExposure> exposure, Row<BookLimit> limit) {
    readCheck.addAnswer(ticket, position, exposure, limit);
    unwrittenReadCount++;
    if (floors.isShared()) {
      checkLocalReads();
    }
  }

  /**
   * Returns whether the next local read may be sampled, or concurrent with another thread's calls.
   * Once false, it stays so until a miss or {@link #advanceTime}.
   */
  public boolean needsTicket() {
    return floors.isShared() || writer.isFinal() || sampler.maySampleRead();
  }

  /** Takes the answer of a local read that has needed no ticket, and defers its check. */
  public void completePositionRead(int position, Row<Position> row) {
    readCheck.addPosition(position, ReadCheck.CURRENT_FLOOR, row);
    unwrittenReadCount++;
  }

  /** Does the same for a read of a limit. */
  public void completeLimitRead(int book, Row<BookLimit> row) {
    readCheck.addLimit(book, ReadCheck.CURRENT_FLOOR, row);
    unwrittenReadCount++;
  }

  /** Does the same for a snapshot of a position, its book's exposure and its book's limit. */
  public void completeSnapshotRead(
      int book, int position, Row<Position> row, Row<BookExposure> exposure, Row<BookLimit> limit) {
    readCheck.addPosition(position, ReadCheck.CURRENT_FLOOR, row);
    readCheck.addExposure(book, ReadCheck.CURRENT_FLOOR, true, exposure);
    readCheck.addLimit(book, ReadCheck.CURRENT_FLOOR, limit);
    unwrittenReadCount++;
  }

  /**
   * Runs the deferred checks in the order of their reads. Every other use of the floors calls this
   * first, so each check finds the floors as they were when its read began.
   */
  public void checkLocalReads() {
    readCheck.checkQueuedRows();
  }

  /** Runs the deferred checks, whose reads were all made by one call and so have no order. */
  public void checkBatchReads() {
    readCheck.captureQueuedFloors();
    checkLocalReads();
  }

  /** Call this just before the read of {@code ticket}, which has missed, is forwarded. */
  public void forwardLocalRead(ReadTicket ticket) {
    checkLocalReads();
    readCheck.captureFloors(ticket);
    ticket.isSampled |= sampler.sampleForwardedRead();
    if (ticket.isSampled) {
      ticket.startNs = clock.nanoTime();
    }
  }

  /** Checks a forwarded read that returned present or absent. */
  public void completeForwardedRead(
      ReadTicket ticket, Row<Position> position, Row<BookExposure> exposure, Row<BookLimit> limit) {
    completeLocalRead(ticket, position, exposure, limit);
    checkLocalReads();
  }

  /** Records that a key of {@code book} stayed unavailable to this caller after the last fault. */
  public void recordUnavailable(int book) {
    writer.writeViolation(
        ViolationKind.UNAVAILABLE, keys.getExposureKey(book), 0, 0, clock.nanoTime());
  }

  /** Ends the history. Updates that are still open have unknown outcomes. */
  @Override
  public void close() {
    if (!isClosed) {
      isClosed = true;
      flushCounts();
      if (summaries != null) {
        writer.writeSummaries(keys, summaries);
      }
      sink.close();
    }
  }

  void flushCounts() {
    checkLocalReads();
    writer.writeCounts(unwrittenReadCount);
    unwrittenReadCount = 0;
  }

  /** Returns whether the update also belongs to the sample. */
  private boolean summarizeUpdate(BookSummaries sums, int slot, UpdateStatus status, int sequence) {
    int book = slotBooks[slot];
    if (status == UpdateStatus.APPLIED) {
      sums.addAppliedUpdate(book, writer.getSlotKey(slot), sequence, writer.getSlotChange(slot));
    }
    boolean isInSample =
        writer.isFinal() || ((sequence >> SAMPLED_BLOCK_SHIFT) + book) % samplingInterval == 0;
    if (!isInSample) {
      sums.countUnrecordedUpdate(book);
    }
    return isInSample;
  }

  private UpdateStatus readResult(int slot, Completion completion) {
    completion.copyResultTo(result);
    RiskStatus status = result.getEnum(RiskResult.STATUS);
    if (status == RiskStatus.UNKNOWN_BOOK || status == RiskStatus.UNKNOWN_POSITION) {
      writer.writeViolation(ViolationKind.LOST, writer.getSlotKey(slot), 0, 0, clock.nanoTime());
    }
    return switch (status) {
      case APPLIED ->
          completion.getOutcome() == Outcome.APPLIED ? UpdateStatus.APPLIED : UpdateStatus.FAILED;
      case DUPLICATE -> UpdateStatus.DUPLICATE;
      case LIMIT_EXCEEDED, EXCESS_RELEASE -> UpdateStatus.LIMIT_EXCEEDED;
      default -> UpdateStatus.FAILED;
    };
  }
}
