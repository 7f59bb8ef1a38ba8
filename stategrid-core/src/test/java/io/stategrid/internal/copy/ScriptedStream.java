package io.stategrid.internal.copy;

import io.stategrid.GridConfig;
import io.stategrid.Row;
import io.stategrid.Table;
import io.stategrid.internal.clock.ClockBounds;
import io.stategrid.internal.config.Capacities;
import io.stategrid.internal.log.ChangeEncoder;
import io.stategrid.internal.log.EntryKind;
import io.stategrid.internal.log.LogEntry;
import io.stategrid.internal.log.LogMemory;
import io.stategrid.internal.log.LogRange;
import io.stategrid.internal.log.LogTail;
import io.stategrid.internal.log.SnapshotChunk;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.MessageReader;
import io.stategrid.internal.protocol.MessageType;
import io.stategrid.internal.protocol.MessageWriter;
import io.stategrid.internal.schema.RowBuffer;
import io.stategrid.internal.store.CopyMemory;
import io.stategrid.internal.store.MemoryPool;
import io.stategrid.internal.store.RowData;
import io.stategrid.internal.store.RowRecord;
import io.stategrid.internal.stream.ConflationPolicy;
import io.stategrid.internal.stream.Frame;
import io.stategrid.internal.stream.FramePublisher;
import io.stategrid.internal.transfer.FetchScheduler;
import io.stategrid.internal.transport.Transport;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * One partition's log, publisher and copy on one clock. The test decides which frames and fetch
 * responses arrive. Each time parameter is an offset from the current time, in milliseconds.
 */
final class ScriptedStream implements AutoCloseable {
  record Cell(long value) {}

  private static final Table<Cell> CELLS = Table.of("cells", Cell.class);
  private static final long MEMBER_ID = 1;
  private static final long MILLISECOND_NS = 1_000_000;

  final LocalReader reader;
  PartitionCopy copy;

  /** Runs once, between the next read's clock read and its row loads. */
  Runnable readerPause = () -> {};

  private final MemoryPool pool = new MemoryPool(Capacities.SMALL, 0);
  private final FetchScheduler fetchScheduler;
  private final LogTail log = new LogMemory(pool).createLog(0, 0);
  private final UnsafeBuffer entry = new UnsafeBuffer(new byte[LogEntry.MAX_LENGTH]);
  private final List<DirectBuffer> sentFrames = new ArrayList<>();
  private final MemberContext context;
  private final FramePublisher publisher;
  private final List<CopyMemory> memories = new ArrayList<>();
  private CopyWriter copyWriter;
  private long nowNs;

  ScriptedStream() {
    GridConfig config =
        GridConfig.builder()
            .setDataDirectory(Path.of("unused"))
            .setBindAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 1))
            .setPartitionCount(1)
            .build();
    Object transport =
        Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {Transport.class}, this::invokeTransport);
    context = new MemberContext(MEMBER_ID, config, () -> nowNs, (Transport) transport);
    fetchScheduler = new FetchScheduler(context, pool);
    reader = new LocalReader(config, this::readClockAndPause, () -> {});
    publisher = new FramePublisher(context, new ConflationPolicy(context));
    copyWriter = CopyWriter.createDetached(context, Capacities.SMALL, fetchScheduler, reader);
    copy = copyWriter.getCopy(0);
    memories.add(copyWriter.getMemory());
    log.setEvictionLimit(0);
    advanceTime(1000); // A new member does not conflate.
  }

  static Row<Cell> createRow(long key) {
    return CELLS.newRow().setKey(key);
  }

  void advanceTime(long durationMs) {
    advanceTimeNs(durationMs * MILLISECOND_NS);
  }

  void advanceTimeNs(long durationNs) {
    nowNs += durationNs;
    context.advanceTime(durationNs);
  }

  /** Returns the copy that receives the frames. */
  MappedCopy getWrittenCopy() {
    return new MappedCopy(copyWriter.getMemory().getReader(), new CopyLayout(1));
  }

  /** Gives all later frames to a new copy, which has imported {@code source}. */
  void replaceWriter(MappedCopy source) {
    copyWriter.close();
    CopyLayout layout = new CopyLayout(1);
    memories.add(CopyMemory.createPrivate(Capacities.SMALL, layout.getLength()));
    copyWriter =
        new CopyWriter(context, memories.getLast(), layout, fetchScheduler, List.of(source));
    copy = copyWriter.getCopy(0);
    copyWriter.doWork();
  }

  /** Promotes all writes, also those that are not released. */
  void promoteAll() {
    copyWriter.getMemory().promoteReleased(Long.MAX_VALUE);
  }

  /** Appends an entry that sets a row to the entry's index. */
  void appendPut(int epoch, long key, long releaseMs) {
    appendEntry(epoch, createData(key, log.getLastIndex() + 1), releaseMs);
  }

  void appendDelete(int epoch, long key, long releaseMs) {
    RowData data = createData(key, 0);
    data.setAbsent();
    appendEntry(epoch, data, releaseMs);
  }

  List<DirectBuffer> createFrames(int epoch, long previousIndex, long lastIndex, long closedMs) {
    sentFrames.clear();
    publisher.beginFrame(false);
    publisher.publish(0, epoch, log, previousIndex, lastIndex, nowNs + closedMs * MILLISECOND_NS);
    publisher.endFrame();
    return List.copyOf(sentFrames);
  }

  /** Delivers one frame with a section for each of the entries {@code indexes}. */
  void deliverSections(int epoch, long... indexes) {
    sentFrames.clear();
    publisher.beginFrame(false);
    for (long index : indexes) {
      publisher.publish(0, epoch, log, index - 1, index, Long.MIN_VALUE / 2);
    }
    publisher.endFrame();
    sentFrames.forEach(this::deliverFrame);
  }

  void deliverFrame(DirectBuffer frame) {
    copyWriter.onFrame(MEMBER_ID, new Frame().readFrom(openMessage(frame, frame.capacity())));
  }

  void deliverEntries(int epoch, long previousIndex, long lastIndex, long closedMs) {
    createFrames(epoch, previousIndex, lastIndex, closedMs).forEach(this::deliverFrame);
  }

  /** Answers a fetch with a chunk of one row, of a snapshot that began at {@code startIndex}. */
  void deliverChunk(int chunkIndex, int flags, long startIndex, long key, long version) {
    MessageWriter writer = beginResponse(MessageType.FETCH_CHUNK);
    int chunk =
        writer.putLong(1).putInt(chunkIndex).putLong(nowNs).putLong(0).putInt(1).getPosition();
    SnapshotChunk.putHeader(writer.getBuffer(), chunk, flags, 1, startIndex, startIndex);
    writer.setPosition(chunk + SnapshotChunk.HEADER_LENGTH);
    int record = writer.putLong(0).putLong(version).getPosition();
    writer.setPosition(RowRecord.encode(createData(key, version), writer.getBuffer(), record));
    deliverResponse(writer);
    fetchScheduler.doTransferWork(false);
  }

  /** Answers a fetch with the entries after {@code previousIndex}. */
  void deliverFetchedEntries(long previousIndex) {
    MessageWriter writer = beginResponse(MessageType.FETCH_ENTRIES);
    LogRange entries = log.read(previousIndex, log.getLastIndex(), new LogRange());
    new ChangeEncoder()
        .writeSection(entries, writer.putBoolean(false).putLong(log.getLastIndex()), false);
    deliverResponse(writer);
  }

  @Override
  public void close() {
    memories.forEach(CopyMemory::close);
    pool.close();
  }

  private void appendEntry(int epoch, RowData data, long releaseMs) {
    LogEntry.begin(entry, epoch, 1, 1, 0, 0);
    int length = RowRecord.encode(data, entry, LogEntry.HEADER_LENGTH);
    LogEntry.finish(entry, EntryKind.APPLIED, 0, length);
    log.append(entry, 0, length);
    long index = log.getLastIndex();
    log.setReleaseTimeNs(index - 1, index, nowNs + releaseMs * MILLISECOND_NS);
  }

  private MessageWriter beginResponse(byte type) {
    copy.getFollower().fetch();
    long requestId = copy.getFollower().getProgress();
    return new MessageWriter(context.getTransport())
        .begin(type)
        .putLong(requestId)
        .putBoolean(false)
        .putInt(copy.getEpoch());
  }

  private void deliverResponse(MessageWriter writer) {
    DirectBuffer response = writer.getBuffer();
    copy.getFollower()
        .onResponse(response.getByte(0), MEMBER_ID, openMessage(response, writer.getPosition()));
  }

  private long readClockAndPause() {
    long timeNs = nowNs;
    Runnable pause = readerPause;
    readerPause = () -> {};
    pause.run();
    return timeNs;
  }

  private Object invokeTransport(Object proxy, Method method, Object[] arguments) {
    return switch (method.getName()) {
      case "getRoundTripNs" -> 0L;
      case "sendDirect" -> null;
      case "getClockBounds" -> ClockBounds.createExact();
      case "broadcast" -> {
        byte[] frame = new byte[(int) arguments[2]];
        ((DirectBuffer) arguments[0]).getBytes((int) arguments[1], frame);
        yield sentFrames.add(new UnsafeBuffer(frame));
      }
      default -> throw new UnsupportedOperationException(method.getName());
    };
  }

  private static MessageReader openMessage(DirectBuffer message, int length) {
    return new MessageReader(1).wrap(message, Byte.BYTES, length - Byte.BYTES);
  }

  private static RowData createData(long key, long value) {
    Row<Cell> row = createRow(key);
    row.set(new Cell(value));
    return ((RowBuffer<?>) row).getData();
  }
}
