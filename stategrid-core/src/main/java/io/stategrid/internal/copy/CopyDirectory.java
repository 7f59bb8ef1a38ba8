package io.stategrid.internal.copy;

import io.stategrid.internal.cluster.ClusterState;
import io.stategrid.internal.cluster.History;
import io.stategrid.internal.platform.Platform;
import io.stategrid.internal.platform.SharedMemoryException;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.store.CopyMemory;
import io.stategrid.internal.store.CopyReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.agrona.CloseHelper;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds, creates and unmaps the copies of this host that suit this member. Agent thread only.
 *
 * <p>Members share a copy if they have the same key: the cluster id, the partition count, {@code
 * copied_tables} and the layout. A copy counts only if its writer has been seen running as a member
 * of this cluster, with a state of this member's history. After a restore, a file of an earlier
 * run, or of a member that has outlived it, may hold other rows under the same epochs.
 */
final class CopyDirectory {
  /** The directory is listed at doubling intervals between these, from when a copy is expected. */
  private static final long MIN_DISCOVERY_INTERVAL_NS = 10_000_000;

  private static final long MAX_DISCOVERY_INTERVAL_NS = 1_000_000_000;

  /** If the standby is silent too, the host is probably starved, and an import makes that worse. */
  private static final long MIN_STANDBY_TIMEOUT_NS = 1_000_000_000;

  private static final long KEY_MASK = 0xffff_0000_0000_0000L;

  private final MemberContext context;
  private final Platform platform;
  private final CopyLayout layout;

  /** A hash of the key's other parts than the cluster id. Its high bits start each mapping id. */
  private final long mappingPrefix;

  private final List<KnownCopy> copies = new ArrayList<>();

  /** Copies that have ended. Their files stay listed until their writers have closed them too. */
  private final LongHashSet closedIds = new LongHashSet();

  private final WriterTimeout writerTimeout = new WriterTimeout();
  private boolean wasOwnLeader;
  private @Nullable History history;
  private long key;
  private long expectedWriterId;
  private long discoveryIntervalNs;
  private long nextDiscoveryNs = Long.MIN_VALUE;
  private long createdCount;

  CopyDirectory(MemberContext context, Platform platform, CopyLayout layout) {
    this.context = context;
    this.platform = platform;
    this.layout = layout;
    long hash = mixBits(mixBits(CopyLayout.VERSION) + layout.getPartitionCount());
    mappingPrefix = mixBits(hash + context.getTableFilter().computeFingerprint());
  }

  /**
   * Computes the key. The first call must precede any use of a shared copy. A recovery of the
   * voters changes the id, and a writer that follows it gives its copy the new key, which later
   * members look for.
   */
  void setClusterId(long clusterId) {
    long previousKey = key;
    key = mixBits(mappingPrefix + mixBits(clusterId)) | 1;
    for (KnownCopy known : copies) {
      if (key != previousKey
          && known.memory != null
          && known.copy.getHeaderWord(CopyLayout.KEY) == previousKey) {
        publishCopy(known.memory);
      }
    }
  }

  /** Shows the latest state of {@code newHistory} in the copies of this member. */
  void setHistory(History newHistory) {
    history = newHistory;
    for (KnownCopy known : copies) {
      if (known.memory != null) {
        writeHistory(known.memory);
      }
    }
  }

  /** Returns whether a copy may have appeared, as far as the headers tell. */
  boolean isDiscoveryDue() {
    KnownCopy leader = findLeader();
    if (leader == null) {
      discoveryIntervalNs = MIN_DISCOVERY_INTERVAL_NS;
      return true;
    }
    boolean isExpected = leader.isHandingOver || context.getConfig().isStandbyCopy();
    long writerId = isExpected && !hasLiveCopyOf(leader.successorId) ? leader.successorId : 0;
    if (writerId != expectedWriterId || (writerId != 0 && leader.isHandingOver)) {
      expectedWriterId = writerId;
      discoveryIntervalNs = MIN_DISCOVERY_INTERVAL_NS;
      return true;
    }
    return context.getNowNs() >= nextDiscoveryNs;
  }

  /** Maps the shared copies that are new. It lists a directory. */
  void discoverCopies() {
    nextDiscoveryNs = context.getNowNs() + discoveryIntervalNs;
    discoveryIntervalNs =
        Math.clamp(2 * discoveryIntervalNs, MIN_DISCOVERY_INTERVAL_NS, MAX_DISCOVERY_INTERVAL_NS);
    long[] mappingIds = platform.mappings().listMappings();
    if (!closedIds.isEmpty()) {
      closedIds.removeIfLong(closed -> Arrays.stream(mappingIds).noneMatch(id -> id == closed));
    }
    for (int i = 0; i < copies.size(); i++) {
      copies.get(i).isListed = Arrays.binarySearch(mappingIds, copies.get(i).mappingId) >= 0;
    }
    for (long mappingId : mappingIds) {
      if (((mappingId ^ mappingPrefix) & KEY_MASK) != 0
          || isMapped(mappingId)
          || closedIds.contains(mappingId)) {
        continue;
      }
      CopyReader rows = CopyReader.open(platform, mappingId, layout.getLength());
      if (rows == null) {
        continue;
      }
      if (rows.getControlWord(CopyLayout.KEY) == key) {
        copies.add(new KnownCopy(mappingId, new MappedCopy(rows, layout), null));
      } else {
        rows.close();
      }
    }
  }

  /** Loads every header, after this process has been running for {@code elapsedNs} more. */
  void refreshCopies(@Nullable ClusterState state, long elapsedNs) {
    for (int i = 0; i < copies.size(); i++) {
      KnownCopy known = copies.get(i);
      known.refresh(context.getNowNs(), elapsedNs);
      long timeoutNs =
          Math.max(writerTimeout.getTimeoutNs(), known.isStandby() ? MIN_STANDBY_TIMEOUT_NS : 0);
      if (known.checkExpiry(timeoutNs) && !known.isStandby()) {
        writerTimeout.recordExpiry();
      }
      if (!known.isTrusted && !known.hasEnded() && state != null) {
        known.isTrusted = state.findMember(known.writerId) != null && isInHistory(known.copy);
      }
    }
  }

  /** Follows {@link #refreshCopies}; {@code wasPaused} says that this process has paused since. */
  void observeLeader(boolean wasPaused, long elapsedNs) {
    KnownCopy leader = findLeader();
    boolean isOwnLeader = leader != null && leader.memory != null;
    if (wasPaused && wasOwnLeader && !isOwnLeader) {
      writerTimeout.recordExpiry(); // The siblings have counted it while this process was paused.
    }
    wasOwnLeader = isOwnLeader;
    writerTimeout.recordInterval(
        !wasPaused && leader != null && leader.isReady() && !leader.isPausing(), elapsedNs);
  }

  /**
   * Creates an empty copy, which the other processes find after {@link #publishCopy}.
   *
   * @throws SharedMemoryException if a shared one does not fit, with the rows that it will import
   */
  KnownCopy createCopy(long term) {
    long availableLength = term == KnownCopy.PRIVATE_TERM ? Long.MAX_VALUE : readAvailableLength();
    long length = estimateCopyLength();
    if (length > 0 && length > availableLength) {
      throw new SharedMemoryException(
          "the copy needs length=%d bytes, and %d are available beside the reserve for rings"
              .formatted(length, Math.max(0, availableLength)));
    }
    long mappingId =
        (mappingPrefix & KEY_MASK) | (mixBits(context.getMemberId() + ++createdCount) & ~KEY_MASK);
    CopyMemory memory =
        term == KnownCopy.PRIVATE_TERM
            ? CopyMemory.createPrivate(platform, layout.getLength())
            : CopyMemory.createShared(platform, mappingId, layout.getLength());
    KnownCopy known = new KnownCopy(mappingId, new MappedCopy(memory.getReader(), layout), memory);
    copies.add(known);
    memory.setControlWord(CopyLayout.WRITER_ID, context.getMemberId());
    memory.setControlWord(CopyLayout.TERM, term);
    writeHistory(memory);
    return known;
  }

  long readAvailableLength() {
    return platform.mappings().readAvailableLength();
  }

  /** Returns the length of a new copy after its import, which omits the sources' free gaps. */
  long estimateCopyLength() {
    return listSources().stream()
        .mapToLong(source -> source.getHeaderWord(CopyLayout.ALLOCATED_BYTES))
        .max()
        .orElse(0);
  }

  void publishCopy(CopyMemory memory) {
    memory.setControlWord(CopyLayout.KEY, key);
  }

  /** Returns the live copy of the highest rank, or null. */
  @Nullable KnownCopy findLeader() {
    return findHighest(true);
  }

  /** Returns the trusted copy of the highest rank, whatever has become of its writer, or null. */
  @Nullable KnownCopy findNewest() {
    return findHighest(false);
  }

  /** Returns a live standby that could replace the leader, or null. */
  @Nullable KnownCopy findStandby() {
    for (int i = 0; i < copies.size(); i++) {
      KnownCopy known = copies.get(i);
      if (known.isStandby() && known.isLive() && known.isReady()) {
        return known;
      }
    }
    return null;
  }

  /** Returns the copy that this process should read: {@code current}, or a better one. */
  @Nullable KnownCopy selectCopy(@Nullable KnownCopy current) {
    KnownCopy best = findLeader();
    if (best == null) {
      return current;
    }
    for (int i = 0; i < copies.size(); i++) {
      KnownCopy known = copies.get(i);
      if (known != best
          && known.isLive()
          && !known.isStandby()
          && !best.canReplace(known, context.getNowNs())) {
        best = known;
      }
    }
    return current != null && current.isLive() && best.isLate(context.getNowNs()) ? current : best;
  }

  /** Returns the copies from which a new one may import. */
  List<MappedCopy> listSources() {
    return copies.stream().filter(known -> known.isTrusted).map(known -> known.copy).toList();
  }

  /** Unmaps the copies that have ended, other than {@code current} and a possible source. */
  void closeEndedCopies(@Nullable KnownCopy current) {
    KnownCopy leader = findLeader();
    boolean needsSource = leader == null || !leader.isReady();
    for (int i = copies.size() - 1; i >= 0; i--) {
      KnownCopy known = copies.get(i);
      if (known.hasEnded() && known != current && !(needsSource && isSource(known))) {
        closedIds.add(known.mappingId);
        copies.remove(i).close();
      }
    }
  }

  void close() {
    CloseHelper.closeAll(copies.stream().<AutoCloseable>map(known -> known::close).toList());
    copies.clear();
  }

  private void writeHistory(CopyMemory memory) {
    if (history != null) {
      memory.setControlWord(CopyLayout.STATE_VERSION, history.getVersion());
      memory.setControlWord(CopyLayout.STATE_TERM_ID, history.getTermId());
    }
  }

  private boolean isInHistory(MappedCopy copy) {
    return history != null
        && history.includesState(
            copy.getHeaderWord(CopyLayout.STATE_TERM_ID),
            copy.getHeaderWord(CopyLayout.STATE_VERSION));
  }

  /** Returns whether {@code known} is trusted, and no copy of a higher rank has more partitions. */
  private boolean isSource(KnownCopy known) {
    int viewCount = known.copy.countAdvancedSince(Long.MIN_VALUE);
    return known.isTrusted
        && viewCount > 0
        && copies.stream()
            .noneMatch(other ->
                other.isTrusted
                    && other.outranks(known)
                    && other.copy.countAdvancedSince(Long.MIN_VALUE) >= viewCount
                    && other.hasEnded());
  }

  private @Nullable KnownCopy findHighest(boolean mustBeLive) {
    KnownCopy highest = null;
    for (int i = 0; i < copies.size(); i++) {
      KnownCopy known = copies.get(i);
      if ((mustBeLive ? known.isLive() : known.isTrusted)
          && (highest == null
              || (mustBeLive ? known.isBetterLeaderThan(highest) : known.outranks(highest)))) {
        highest = known;
      }
    }
    return highest;
  }

  /** Returns whether {@code writerId} has a copy that has not ended, however long it has paused. */
  boolean hasCopyOf(long writerId) {
    for (int i = 0; i < copies.size(); i++) {
      if (copies.get(i).writerId == writerId && !copies.get(i).hasEnded()) {
        return true;
      }
    }
    return false;
  }

  private boolean hasLiveCopyOf(long writerId) {
    for (int i = 0; i < copies.size(); i++) {
      if (copies.get(i).writerId == writerId && copies.get(i).isLive()) {
        return true;
      }
    }
    return false;
  }

  private boolean isMapped(long mappingId) {
    for (int i = 0; i < copies.size(); i++) {
      if (copies.get(i).mappingId == mappingId) {
        return true;
      }
    }
    return false;
  }

  private static long mixBits(long value) {
    return new SplittableRandom(value).nextLong();
  }
}
