package io.stategrid.internal.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stategrid.GridException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The node's identity and its cluster register. They share one checksum, so a node id cannot
 * outlive the votes that were cast under it.
 *
 * <p>An idle register rewrites its files periodically. A voter that cannot write is thus replaced
 * while the other voters are still a quorum, and not first noticed when its vote is needed.
 *
 * <pre>
 * nodeId i64 | name length i32 | cluster name, UTF-8 | value length i32, -1 if none | value
 *     | flags u8 (before format version 5, absent if 0)
 * </pre>
 */
final class NodeRegister extends RetryingTask implements DurableRegister, Closeable {
  static final String FILE_NAME = "node";

  /** Long enough that the mirror's sync does not delay the next save of an election. */
  private static final long MIRROR_SYNC_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(200);

  /** The value is still the one from the {@link RecoveryCopy}, or from a restored directory. */
  private static final int FROM_COPY_FLAG = 1;

  /** A {@link DirectoryStamp} was synced, so a directory without a valid one is a copy. */
  private static final int STAMPED_FLAG = 2;

  @SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
  private record Request(long ticket, byte @Nullable [] value) {}

  private final MirroredFile file;
  private final DirectoryStamp stamp;
  private final byte[] clusterName;
  private final long checkIntervalNs;
  private final long nodeId;
  private final byte @Nullable [] recoveredValue;
  private final boolean hasRecoveredIdentity;
  private final boolean isFromCopy;
  private @Nullable RecoveryCopy recoveryCopy;
  private @Nullable DiskWorker worker;
  private volatile Request newestRequest;
  private volatile long savedTicket = -1;
  private volatile long stepCount;
  private boolean isMirrorSynced = true;
  private boolean isStampRecorded;
  private long checkTimeNs;

  /**
   * Reads the identity from {@code file} or else {@code copiedContent}, or draws a new one. Writes
   * nothing.
   */
  NodeRegister(
      MirroredFile file,
      @Nullable ByteBuffer copiedContent,
      DirectoryStamp stamp,
      String clusterName,
      long checkIntervalNs,
      RandomGenerator random)
      throws IOException {
    super("saving the cluster register");
    this.file = file;
    this.stamp = stamp;
    this.checkIntervalNs = checkIntervalNs;
    this.clusterName = clusterName.getBytes(UTF_8);
    ByteBuffer content = copiedContent == null ? file.getRecoveredValue() : copiedContent;
    hasRecoveredIdentity = content != null;
    if (content == null) {
      nodeId = random.nextLong(1, Long.MAX_VALUE);
      recoveredValue = null;
    } else {
      nodeId = content.getLong();
      String storedName = new String(readBytes(content, content.getInt()), UTF_8);
      if (!storedName.equals(clusterName)) {
        throw new GridException(
            "it belongs to clusterName=%s, but this member has clusterName=%s"
                .formatted(storedName, clusterName));
      }
      int valueLength = content.getInt();
      recoveredValue = valueLength < 0 ? null : readBytes(content, valueLength);
    }
    int flags = content != null && content.hasRemaining() ? content.get() : 0;
    boolean isRestored = (flags & STAMPED_FLAG) != 0 && !stamp.isValid();
    isStampRecorded = (flags & STAMPED_FLAG) != 0 && !isRestored;
    isFromCopy = copiedContent != null || (flags & FROM_COPY_FLAG) != 0 || isRestored;
    newestRequest = new Request(0, recoveredValue);
  }

  /**
   * Saves a new identity, repairs a damaged copy or raises the format version, and starts the
   * background worker. From then on, an older release refuses the directory.
   */
  void start(Disk disk, SetAsideFiles setAside) throws IOException {
    saveInitialValue(); // A copy must be recorded as one before it gets a valid stamp.
    stamp.start();
    if (stamp.isSaved() && !isStampRecorded) {
      saveInitialValue();
    }
    recoveryCopy = new RecoveryCopy(disk, setAside);
    worker = disk.startWorker("register", this);
  }

  private void saveInitialValue() throws IOException {
    try {
      writeRequest(newestRequest);
      file.syncMirror();
    } catch (IOException e) {
      // On a full disk the shorter copy cannot grow. The worker repeats the repair.
      if (file.getRecoveredValue() == null || file.hasOlderVersion() || isFromCopy) {
        throw e;
      }
    }
  }

  long getNodeId() {
    return nodeId;
  }

  boolean hasRecoveredIdentity() {
    return hasRecoveredIdentity;
  }

  @Override
  public boolean isFromCopy() {
    return isFromCopy;
  }

  /**
   * Any thread: returns a value that rises at least once per check interval, unless a step hangs.
   */
  long getStepCount() {
    return stepCount;
  }

  @Override
  public byte @Nullable [] load() {
    return recoveredValue;
  }

  @Override
  public long save(byte[] value) {
    Request request = new Request(newestRequest.ticket() + 1, value);
    newestRequest = request;
    if (worker != null) {
      worker.wake();
    }
    return request.ticket();
  }

  @Override
  public long getSaveProgress() {
    return savedTicket;
  }

  @Override
  public long getSavedTicket() {
    return Math.max(0, savedTicket);
  }

  /**
   * Saves even into files that were deleted, so that the cluster can still be inspected, extended
   * and stopped. For the other voters, that equals losing the disk just after the vote.
   */
  @Override
  @SuppressWarnings("NonAtomicVolatileUpdate") // Single writer.
  long tryStep(long nowNs) throws IOException {
    stepCount++;
    Request request = newestRequest;
    boolean isSaving = needsWrite(request);
    if (isSaving) {
      writeRequest(request);
    }
    if (getFailure() != null || nowNs - checkTimeNs >= checkIntervalNs || checkTimeNs == 0) {
      file.verifyPaths();
      // One sync per check, so that the next save waits for no more.
      if (!isSaving && (getFailure() != null || !tryUpdateRecoveryCopy(request))) {
        file.rewriteCopy();
        isMirrorSynced = true;
      }
      checkTimeNs = nowNs;
    }
    if (!isSaving && !isMirrorSynced) {
      file.syncMirror();
      isMirrorSynced = true;
    }
    return isSaving ? Math.min(MIRROR_SYNC_DELAY_NS, checkIntervalNs) : checkIntervalNs;
  }

  @Override
  public void close() throws IOException {
    if (worker == null) {
      return;
    }
    worker.stop();
    try (RecoveryCopy _ = recoveryCopy) {
      if (needsWrite(newestRequest)) {
        writeRequest(newestRequest);
      }
      file.syncMirror();
      file.verifyPaths();
      file.verifyContent();
      tryUpdateRecoveryCopy(newestRequest);
    }
  }

  /** Returns whether it has written the saved {@code request}. */
  private boolean tryUpdateRecoveryCopy(Request request) {
    return recoveryCopy != null
        && !recoveryCopy.isCurrent(request.ticket())
        && recoveryCopy.tryWrite(request.ticket(), encodeRequest(request, false));
  }

  /** Returns the identity and the newest value, as the files hold them. */
  ByteBuffer encodeContent(boolean isStamped) {
    return encodeRequest(newestRequest, isStamped);
  }

  private boolean needsWrite(Request request) {
    return request.ticket() != savedTicket
        || !file.isContentKnown()
        || (stamp.isSaved() && !isStampRecorded);
  }

  private void writeRequest(Request request) throws IOException {
    isMirrorSynced = false;
    boolean isStamped = isStampRecorded || stamp.isSaved();
    file.write(encodeRequest(request, isStamped));
    isStampRecorded = isStamped;
    savedTicket = request.ticket();
  }

  private ByteBuffer encodeRequest(Request request, boolean isStamped) {
    byte[] value = request.value();
    int valueLength = value == null ? 0 : value.length;
    ByteBuffer content =
        MirroredFile.allocateBuffer(
            Long.BYTES + 2 * Integer.BYTES + clusterName.length + valueLength + 1);
    content.putLong(nodeId).putInt(clusterName.length).put(clusterName);
    if (value == null) {
      content.putInt(-1);
    } else {
      content.putInt(value.length).put(value);
    }
    int flags =
        (isFromCopy && request.ticket() == 0 ? FROM_COPY_FLAG : 0) | (isStamped ? STAMPED_FLAG : 0);
    return content.put((byte) flags).flip();
  }

  private static byte[] readBytes(ByteBuffer source, int length) {
    byte[] bytes = new byte[length];
    source.get(bytes);
    return bytes;
  }
}
