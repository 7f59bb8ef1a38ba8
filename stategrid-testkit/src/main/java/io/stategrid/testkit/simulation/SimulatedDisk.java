package io.stategrid.testkit.simulation;

import io.stategrid.internal.clock.Clock;
import io.stategrid.internal.storage.Disk;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A deterministic data directory, with its page cache and staging memory, that outlives the
 * processes that {@link #open} it. Background tasks run inside {@link #doWork}, each step after a
 * random latency.
 */
public final class SimulatedDisk {
  final Clock clock;
  final RandomGenerator random;
  final TreeMap<String, SimulatedFile> files = new TreeMap<>();
  final TreeMap<Long, ByteBuffer> stagingMemories = new TreeMap<>();
  long bootId;
  boolean isStagingFull;
  boolean isSyncFailing;
  boolean keepsFailedPagesReadable;
  boolean isLocal = true;
  boolean hasBirthTimes = true;

  /** The directory entries as of the last directory sync. */
  private final TreeMap<String, SimulatedFile> syncedFiles = new TreeMap<>();

  private @Nullable SimulatedDiskSession session;
  private long minLatencyNs = 50_000;
  private long maxLatencyNs = 500_000;
  private int operationsUntilKill = -1;
  private boolean isFull;
  private long lastBirthId;
  private long capacity = Long.MAX_VALUE;

  public SimulatedDisk(Clock clock, RandomGenerator random) {
    this.clock = clock;
    this.random = random;
    this.bootId = random.nextLong();
  }

  /** Returns a new process's access to the directory. The previous process must have ended. */
  public Disk open() {
    if (isOpen()) {
      throw new IllegalStateException("the disk is open in another process");
    }
    session = new SimulatedDiskSession(this);
    return session;
  }

  public boolean isOpen() {
    return session != null && session.isOpen();
  }

  /** Runs the background steps that are due. Call it before each duty cycle of the process. */
  public void doWork() {
    if (session != null) {
      session.runDueSteps();
    }
  }

  /** Returns when {@link #doWork} next has work, or {@link Long#MAX_VALUE}. */
  long findNextStepTimeNs() {
    return session == null ? Long.MAX_VALUE : session.findNextStepTimeNs();
  }

  /** Ends the process. Its writes and staging memory survive; its later calls change nothing. */
  public void killProcess() {
    if (session != null) {
      session.close();
    }
  }

  /**
   * Kills the process instead of performing a later file operation, which fails with an
   * IOException. This reaches the states inside a background step, a start-up or a close.
   *
   * @param operationCount the operations that still succeed, in any process; -1 cancels the kill
   */
  public void killProcessAfter(int operationCount) {
    operationsUntilKill = operationCount;
  }

  /** Returns whether the kill of {@link #killProcessAfter} is still to come. */
  public boolean isKillPending() {
    return operationsUntilKill >= 0;
  }

  /** Kills the process, drops or tears unsynced changes, and starts a new boot. */
  public void losePower() {
    killProcess();
    bootId = random.nextLong();
    stagingMemories.clear();
    losePageCache();
  }

  /** Kills the process, and drops or tears unsynced changes, as a forced unmount does. */
  public void losePageCache() {
    killProcess();
    files.keySet().removeIf(name -> !syncedFiles.containsKey(name) && random.nextBoolean());
    for (Map.Entry<String, SimulatedFile> entry : syncedFiles.entrySet()) {
      if (!entry.getValue().equals(files.get(entry.getKey())) && random.nextBoolean()) {
        files.put(entry.getKey(), entry.getValue());
      }
    }
    files.values().forEach(file -> file.losePower(random));
    syncDirectory();
  }

  /** Returns new files with the current content, as {@code cp -a} creates them. */
  public SimulatedDisk copyFiles() {
    return copyWithBirthOffset(lastBirthId);
  }

  /** Returns a snapshot of the volume: its files keep their inodes and birth times. */
  public SimulatedDisk copyVolume() {
    return copyWithBirthOffset(0);
  }

  private SimulatedDisk copyWithBirthOffset(long birthOffset) {
    SimulatedDisk copy = new SimulatedDisk(clock, random);
    copy.lastBirthId = lastBirthId + birthOffset;
    files.forEach((name, file) -> copy.files.put(name, file.copy(file.birthId + birthOffset)));
    copy.syncDirectory();
    copy.setLatency(minLatencyNs, maxLatencyNs);
    return copy;
  }

  /**
   * Returns a copy with the boot id and the staging memory, like a snapshot of a virtual machine. A
   * process that starts on it has no sign that it is old.
   */
  public SimulatedDisk copyWithMemory() {
    SimulatedDisk copy = copyVolume();
    copy.bootId = bootId;
    stagingMemories.forEach((id, memory) ->
        copy.stagingMemories.put(
            id, ByteBuffer.allocate(memory.capacity()).put(0, memory, 0, memory.capacity())));
    return copy;
  }

  /** Sets the range of a background step's duration, for the steps that start later. */
  public void setLatency(long minNs, long maxNs) {
    if (minNs <= 0 || maxNs < minNs) {
      throw new IllegalArgumentException(
          "minNs=%d must be positive and at most maxNs=%d".formatted(minNs, maxNs));
    }
    minLatencyNs = minNs;
    maxLatencyNs = maxNs;
  }

  /** Keeps a worker of the running process from completing a step, as a call that hangs does. */
  public void suspendWorker(String name, boolean isSuspended) {
    Objects.requireNonNull(session).suspendWorker(name, isSuspended);
  }

  /** While full, a write that extends a file writes a random prefix and fails. */
  public void setFull(boolean isFull) {
    this.isFull = isFull;
  }

  /** Makes the disk full whenever a write would take the files beyond {@code capacity} bytes. */
  public void setCapacity(long capacity) {
    this.capacity = capacity;
  }

  /** Makes reads of an existing file fail. A new file of the same name is readable. */
  public void setUnreadable(String name, boolean isUnreadable) {
    Objects.requireNonNull(files.get(name), name).isUnreadable = isUnreadable;
  }

  /** Makes writes to a file fail, if it exists. */
  public void setUnwritable(String name, boolean isUnwritable) {
    SimulatedFile file = files.get(name);
    if (file != null) {
      file.isUnwritable = isUnwritable;
    }
  }

  /** Returns the names of the files in ascending order. */
  public List<String> listFiles() {
    return List.copyOf(files.keySet());
  }

  /** Deletes a file durably. A running process can still write to it. */
  public void deleteFile(String name) {
    files.remove(name);
    syncedFiles.remove(name);
  }

  /** Deletes the directory under the running process. The next process finds it empty. */
  public void deleteDirectory() {
    listFiles().forEach(this::deleteFile);
    syncDirectory();
    if (session != null) {
      session.markDirectoryDeleted();
    }
  }

  /**
   * Deletes the staging memory, as systemd's RemoveIPC does. A running process can still use it.
   */
  public void deleteStagingMemory() {
    stagingMemories.clear();
  }

  public boolean hasStagingMemory() {
    return !stagingMemories.isEmpty();
  }

  /** Gives the next process another boot id without a restart of the machine, as a sandbox does. */
  public void changeBootId() {
    bootId = random.nextLong();
  }

  /** While full, staging memory cannot be created. */
  public void setStagingFull(boolean isStagingFull) {
    this.isStagingFull = isStagingFull;
  }

  /**
   * While failing, a file sync drops the file's unsynced bytes, as Linux may after an I/O error.
   */
  public void setSyncFailing(boolean isSyncFailing) {
    this.isSyncFailing = isSyncFailing;
  }

  /**
   * If set, the bytes of a failed sync stay readable until the page cache is lost, but no later
   * sync writes them. Linux does that until it evicts their pages.
   */
  public void setFailedPagesReadable(boolean isReadable) {
    keepsFailedPagesReadable = isReadable;
  }

  /** Makes the disk one on another machine, for the processes that start later. */
  public void setRemote() {
    isLocal = false;
  }

  /** Makes the file system one that records no birth times. */
  public void disableBirthTimes() {
    hasBirthTimes = false;
  }

  /** Shortens or deletes a random file. Returns false if all files are empty. */
  public boolean truncateRandomFile() {
    String name = selectNonEmptyFile();
    if (name == null) {
      return false;
    }
    if (random.nextInt(4) == 0) {
      deleteFile(name);
    } else {
      SimulatedFile file = getOrCreateFile(name);
      file.setLength(random.nextInt(file.getLength()));
      file.sync();
    }
    return true;
  }

  /** Flips one bit of a random file, more often near its start. Returns false if all are empty. */
  public boolean corruptRandomFile() {
    String name = selectNonEmptyFile();
    if (name == null) {
      return false;
    }
    corruptFile(name);
    return true;
  }

  /** Flips one bit of a file unless it is empty, more often near its start. */
  public void corruptFile(String name) {
    SimulatedFile file = getOrCreateFile(name);
    if (file.getLength() > 0) {
      int bound = random.nextBoolean() ? file.getLength() : Math.min(64, file.getLength());
      file.flipBit(random.nextInt(bound), random.nextInt(Byte.SIZE));
    }
  }

  /** Returns the total length of the files. */
  public long getUsedLength() {
    return files.values().stream().mapToLong(SimulatedFile::getLength).sum();
  }

  long getUsableLength() {
    if (isFull) {
      return 0;
    }
    return capacity == Long.MAX_VALUE ? capacity : Math.max(0, capacity - getUsedLength());
  }

  SimulatedFile getOrCreateFile(String name) {
    return files.computeIfAbsent(name, _ -> new SimulatedFile(++lastBirthId));
  }

  void syncDirectory() {
    syncedFiles.clear();
    syncedFiles.putAll(files);
  }

  long drawLatencyNs() {
    return random.nextLong(minLatencyNs, maxLatencyNs + 1);
  }

  void countOperation() {
    if (operationsUntilKill >= 0 && operationsUntilKill-- == 0) {
      killProcess();
    }
  }

  private @Nullable String selectNonEmptyFile() {
    List<String> names =
        files.entrySet().stream()
            .filter(entry -> entry.getValue().getLength() > 0)
            .map(Map.Entry::getKey)
            .toList();
    return names.isEmpty() ? null : names.get(random.nextInt(names.size()));
  }
}
