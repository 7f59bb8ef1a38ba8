package io.stategrid.scenario.injection;

import io.stategrid.internal.storage.Disk;
import io.stategrid.internal.storage.DiskFile;
import io.stategrid.internal.storage.DiskTask;
import io.stategrid.internal.storage.DiskWorker;
import io.stategrid.internal.storage.StagingMemory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Delays each sync as a {@link FaultInjector} says. */
record FaultyDisk(Disk delegate, FaultInjector faults) implements Disk {
  @Override
  public String getName() {
    return delegate.getName();
  }

  @Override
  public long getBootId() {
    return delegate.getBootId();
  }

  @Override
  public long getDirectoryId() {
    return delegate.getDirectoryId();
  }

  @Override
  public long getMountIndependentId() {
    return delegate.getMountIndependentId();
  }

  @Override
  public boolean isLocal() {
    return delegate.isLocal();
  }

  @Override
  public long getUsableLength() throws IOException {
    return delegate.getUsableLength();
  }

  @Override
  public List<String> listFiles() throws IOException {
    return delegate.listFiles();
  }

  @Override
  public DiskFile openFile(String name) throws IOException {
    return new FaultyFile(delegate.openFile(name), faults);
  }

  @Override
  public long getFileLength(String name) throws IOException {
    return delegate.getFileLength(name);
  }

  @Override
  public long getFileVersion(String name) throws IOException {
    return delegate.getFileVersion(name);
  }

  @Override
  public long getFileBirthId(String name) throws IOException {
    return delegate.getFileBirthId(name);
  }

  @Override
  public void linkFile(String name, String linkName) throws IOException {
    delegate.linkFile(name, linkName);
  }

  @Override
  public void renameFile(String name, String newName) throws IOException {
    delegate.renameFile(name, newName);
  }

  @Override
  public void deleteFile(String name) throws IOException {
    delegate.deleteFile(name);
  }

  @Override
  public void syncDirectory() throws IOException {
    faults.delaySync();
    delegate.syncDirectory();
  }

  @Override
  public StagingMemory createStagingMemory(long stagingId, int length) throws IOException {
    return delegate.createStagingMemory(stagingId, length);
  }

  @Override
  public @Nullable StagingMemory findStagingMemory(long stagingId) throws IOException {
    return delegate.findStagingMemory(stagingId);
  }

  @Override
  public Disk openReplacement() throws IOException {
    return new FaultyDisk(delegate.openReplacement(), faults);
  }

  @Override
  public void setSaveListener(Runnable listener) {
    delegate.setSaveListener(listener);
  }

  @Override
  public DiskWorker startWorker(String name, DiskTask task) {
    return delegate.startWorker(name, task);
  }

  @Override
  public void close() {
    delegate.close();
  }

  private record FaultyFile(DiskFile delegate, FaultInjector faults) implements DiskFile {
    @Override
    public void verifyPath() throws IOException {
      delegate.verifyPath();
    }

    @Override
    public long getLength() throws IOException {
      return delegate.getLength();
    }

    @Override
    public void read(long fileOffset, ByteBuffer destination) throws IOException {
      delegate.read(fileOffset, destination);
    }

    @Override
    public void write(long fileOffset, ByteBuffer source) throws IOException {
      delegate.write(fileOffset, source);
    }

    @Override
    public void truncate(long length) throws IOException {
      delegate.truncate(length);
    }

    @Override
    public void sync() throws IOException {
      faults.delaySync();
      delegate.sync();
    }

    @Override
    public void close() throws IOException {
      delegate.close();
    }
  }
}
