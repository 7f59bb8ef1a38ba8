package io.stategrid.testkit.simulation;

import io.stategrid.internal.storage.Disk;
import io.stategrid.internal.storage.DiskFile;
import io.stategrid.internal.storage.DiskTask;
import io.stategrid.internal.storage.DiskWorker;
import io.stategrid.internal.storage.FileLostException;
import io.stategrid.internal.storage.StagingMemory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One process's access to a {@link SimulatedDisk}. Once closed, every file operation fails. */
final class SimulatedDiskSession implements Disk {
  private static final long NEVER = Long.MAX_VALUE;

  private final SimulatedDisk disk;
  private final List<Worker> workers = new ArrayList<>();
  private Runnable saveListener = () -> {};
  private boolean isOpen = true;
  private boolean isDirectoryDeleted;

  SimulatedDiskSession(SimulatedDisk disk) {
    this.disk = disk;
  }

  boolean isOpen() {
    return isOpen;
  }

  void markDirectoryDeleted() {
    isDirectoryDeleted = true;
  }

  void suspendWorker(String name, boolean isSuspended) {
    workers.stream()
            .filter(worker -> worker.name.equals(name))
            .findFirst()
            .orElseThrow()
            .isSuspended =
        isSuspended;
  }

  /** Returns when {@link #runDueSteps} next has work, or {@link Long#MAX_VALUE}. */
  long findNextStepTimeNs() {
    long timeNs = NEVER;
    for (Worker worker : workers) {
      if (!worker.isStopped && !worker.isSuspended && worker.startTimeNs != NEVER) {
        timeNs = Math.min(timeNs, worker.startTimeNs + worker.latencyNs);
      }
    }
    return timeNs;
  }

  void runDueSteps() {
    long nowNs = disk.clock.getTimeNs();
    for (int i = 0; i < workers.size() && isOpen; i++) {
      workers.get(i).runStepIfDue(nowNs);
    }
  }

  @Override
  public long getBootId() {
    return disk.bootId;
  }

  @Override
  public long getDirectoryId() {
    return 1; // No two directories share staging memory.
  }

  @Override
  public long getMountIndependentId() {
    return getDirectoryId();
  }

  @Override
  public String getName() {
    return "/simulated";
  }

  @Override
  public long getFileVersion(String name) throws IOException {
    beginDirectoryOperation();
    return Objects.requireNonNull(disk.files.get(name), name).getWriteCount();
  }

  @Override
  public long getFileBirthId(String name) throws IOException {
    beginDirectoryOperation();
    return disk.hasBirthTimes ? Objects.requireNonNull(disk.files.get(name), name).birthId : 0;
  }

  @Override
  public Disk openReplacement() throws IOException {
    beginOperation();
    isDirectoryDeleted = false;
    return this;
  }

  @Override
  public boolean isLocal() {
    return disk.isLocal;
  }

  @Override
  public long getUsableLength() throws IOException {
    beginOperation();
    return disk.getUsableLength();
  }

  @Override
  public List<String> listFiles() throws IOException {
    beginDirectoryOperation();
    return List.copyOf(disk.files.keySet());
  }

  @Override
  public DiskFile openFile(String name) throws IOException {
    beginDirectoryOperation();
    return new FileHandle(name, disk.getOrCreateFile(name));
  }

  @Override
  public long getFileLength(String name) throws IOException {
    beginDirectoryOperation();
    SimulatedFile file = disk.files.get(name);
    return file == null ? -1 : file.getLength();
  }

  @Override
  public void linkFile(String name, String linkName) throws IOException {
    beginDirectoryOperation();
    disk.files.put(linkName, Objects.requireNonNull(disk.files.get(name), name));
  }

  @Override
  public void renameFile(String name, String newName) throws IOException {
    linkFile(name, newName);
    disk.files.remove(name);
  }

  @Override
  public void deleteFile(String name) throws IOException {
    beginDirectoryOperation();
    disk.files.remove(name);
  }

  @Override
  public void syncDirectory() throws IOException {
    beginDirectoryOperation();
    disk.syncDirectory();
  }

  @Override
  public StagingMemory createStagingMemory(long stagingId, int length) throws IOException {
    beginOperation();
    if (disk.isStagingFull) {
      throw createFullError();
    }
    ByteBuffer buffer = ByteBuffer.allocate(length);
    disk.stagingMemories.put(stagingId, buffer);
    return new MemoryHandle(stagingId, buffer);
  }

  @Override
  public @Nullable StagingMemory findStagingMemory(long stagingId) throws IOException {
    beginOperation();
    ByteBuffer buffer = disk.stagingMemories.get(stagingId);
    return buffer == null ? null : new MemoryHandle(stagingId, buffer);
  }

  @Override
  public void setSaveListener(Runnable listener) {
    saveListener = listener;
  }

  @Override
  public DiskWorker startWorker(String name, DiskTask task) {
    Worker worker = new Worker(name, task);
    workers.add(worker);
    worker.wake();
    return worker;
  }

  @Override
  public void close() {
    if (isOpen) {
      isOpen = false;
      // The ended process still references its memory, so the next process gets a copy.
      disk.stagingMemories.replaceAll((_, memory) ->
          ByteBuffer.allocate(memory.capacity()).put(0, memory, 0, memory.capacity()));
    }
  }

  private void beginOperation() throws IOException {
    if (isOpen) {
      disk.countOperation();
    }
    if (!isOpen) {
      throw new ClosedChannelException();
    }
  }

  private void beginDirectoryOperation() throws IOException {
    beginOperation();
    if (isDirectoryDeleted) {
      throw new FileLostException("the directory was deleted");
    }
  }

  private static IOException createFullError() {
    return new IOException("No space left on device");
  }

  private static IOException createDeviceError() {
    return new IOException("Input/output error");
  }

  private final class Worker implements DiskWorker {
    private final String name;
    private final DiskTask task;
    private long startTimeNs = NEVER;
    private long latencyNs;
    private boolean isStopped;
    private boolean isSuspended;

    Worker(String name, DiskTask task) {
      this.name = name;
      this.task = task;
    }

    /** A step takes effect all at once, when its latency has passed. */
    void runStepIfDue(long nowNs) {
      if (isStopped || isSuspended || nowNs < startTimeNs) {
        return;
      }
      if (latencyNs == 0) {
        latencyNs = disk.drawLatencyNs();
      }
      if (nowNs - startTimeNs >= latencyNs) {
        latencyNs = 0;
        long delayNs = task.runStep(nowNs, saveListener);
        startTimeNs = delayNs == DiskTask.UNTIL_WOKEN ? NEVER : nowNs + delayNs;
      }
    }

    @Override
    public void wake() {
      startTimeNs = Math.min(startTimeNs, disk.clock.getTimeNs());
    }

    @Override
    public void stop() {
      isStopped = true;
    }
  }

  private final class MemoryHandle implements StagingMemory {
    private final long stagingId;
    private final ByteBuffer buffer;

    MemoryHandle(long stagingId, ByteBuffer buffer) {
      this.stagingId = stagingId;
      this.buffer = buffer;
    }

    @Override
    public ByteBuffer getBuffer() {
      return buffer;
    }

    @Override
    public boolean isVolatile() {
      return true;
    }

    @Override
    public void verifyPath() throws IOException {
      beginOperation();
      if (!disk.stagingMemories.containsKey(stagingId)) {
        throw new FileLostException("the staging memory was deleted");
      }
    }

    @Override
    public void delete() throws IOException {
      beginOperation();
      disk.stagingMemories.remove(stagingId);
    }

    @Override
    public void close() {
      // A handle holds no resource.
    }
  }

  private final class FileHandle implements DiskFile {
    private final String name;
    private final SimulatedFile file;

    FileHandle(String name, SimulatedFile file) {
      this.name = name;
      this.file = file;
    }

    @Override
    public void verifyPath() throws IOException {
      beginOperation();
      if (!file.equals(disk.files.get(name))) {
        throw new FileLostException("file " + name + " was deleted");
      }
    }

    @Override
    public long getLength() throws IOException {
      beginOperation();
      return file.getLength();
    }

    @Override
    public void read(long fileOffset, ByteBuffer destination) throws IOException {
      beginOperation();
      if (file.isUnreadable) {
        throw createDeviceError();
      }
      file.read(Math.toIntExact(fileOffset), destination);
    }

    @Override
    public void write(long fileOffset, ByteBuffer source) throws IOException {
      beginOperation();
      int offset = Math.toIntExact(fileOffset);
      int length = source.remaining();
      if (file.isUnwritable) {
        throw createDeviceError();
      }
      if (length > 0 && offset + length - file.getLength() > disk.getUsableLength()) {
        int allocatedLength = Math.max(0, file.getLength() - offset);
        file.write(offset, source, disk.random.nextInt(Math.min(length, allocatedLength + 64)));
        throw createFullError();
      }
      file.write(offset, source, length);
    }

    @Override
    public void truncate(long length) throws IOException {
      beginOperation();
      file.setLength((int) Math.min(length, file.getLength()));
    }

    @Override
    public void sync() throws IOException {
      beginOperation();
      if (disk.isSyncFailing) {
        if (disk.keepsFailedPagesReadable) {
          file.markClean();
        } else {
          file.dropUnsyncedBytes();
        }
        throw createDeviceError();
      }
      file.sync();
    }

    @Override
    public void close() {
      // A handle holds no resource.
    }
  }
}
