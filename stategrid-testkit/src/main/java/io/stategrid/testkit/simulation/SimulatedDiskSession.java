package io.stategrid.testkit.simulation;

import io.stategrid.internal.storage.Disk;
import io.stategrid.internal.storage.DiskFile;
import io.stategrid.internal.storage.DiskTask;
import io.stategrid.internal.storage.DiskWorker;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One process's access to a {@link SimulatedDisk}. Once closed, every file operation fails. */
final class SimulatedDiskSession implements Disk {
  private static final long NEVER = Long.MAX_VALUE;

  private final SimulatedDisk disk;
  private final List<Worker> workers = new ArrayList<>();
  private boolean isOpen = true;

  SimulatedDiskSession(SimulatedDisk disk) {
    this.disk = disk;
  }

  boolean isOpen() {
    return isOpen;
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
  public List<String> listFiles() throws IOException {
    beginOperation();
    return List.copyOf(disk.files.keySet());
  }

  @Override
  public DiskFile openFile(String name) throws IOException {
    beginOperation();
    return new FileHandle(disk.getOrCreateFile(name));
  }

  @Override
  public void deleteFile(String name) throws IOException {
    beginOperation();
    disk.files.remove(name);
  }

  @Override
  public void syncDirectory() throws IOException {
    beginOperation();
    disk.syncDirectory();
  }

  @Override
  public ByteBuffer createStagingMemory(long stagingId, int length) throws IOException {
    beginOperation();
    if (disk.isStagingFull) {
      throw createFullError();
    }
    ByteBuffer memory = ByteBuffer.allocate(length);
    disk.stagingMemories.put(stagingId, memory);
    return memory;
  }

  @Override
  public @Nullable ByteBuffer findStagingMemory(long stagingId) throws IOException {
    beginOperation();
    return disk.stagingMemories.get(stagingId);
  }

  @Override
  public void deleteStagingMemory(long stagingId) throws IOException {
    beginOperation();
    disk.stagingMemories.remove(stagingId);
  }

  @Override
  public DiskWorker startWorker(String name, DiskTask task) {
    Worker worker = new Worker(task);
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

  private static IOException createFullError() {
    return new IOException("No space left on device");
  }

  private final class Worker implements DiskWorker {
    private final DiskTask task;
    private long startTimeNs = NEVER;
    private long latencyNs;
    private boolean isStopped;

    Worker(DiskTask task) {
      this.task = task;
    }

    /** A step takes effect all at once, when its latency has passed. */
    void runStepIfDue(long nowNs) {
      if (isStopped || nowNs < startTimeNs) {
        return;
      }
      if (latencyNs == 0) {
        latencyNs = disk.drawLatencyNs();
      }
      if (nowNs - startTimeNs >= latencyNs) {
        latencyNs = 0;
        long delayNs = task.runStep(nowNs);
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

  private final class FileHandle implements DiskFile {
    private final SimulatedFile file;

    FileHandle(SimulatedFile file) {
      this.file = file;
    }

    @Override
    public long getLength() throws IOException {
      beginOperation();
      return file.getLength();
    }

    @Override
    public void read(long fileOffset, ByteBuffer destination) throws IOException {
      beginOperation();
      file.read(Math.toIntExact(fileOffset), destination);
    }

    @Override
    public void write(long fileOffset, ByteBuffer source) throws IOException {
      beginOperation();
      int offset = Math.toIntExact(fileOffset);
      int length = source.remaining();
      if (disk.isFull && length > 0 && offset + length > file.getLength()) {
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
        file.dropUnsyncedBytes();
        throw new IOException("Input/output error");
      }
      file.sync();
    }

    @Override
    public void close() {
      // A handle holds no resource.
    }
  }
}
