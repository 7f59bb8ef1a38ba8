package io.stategrid.testkit.simulation;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.random.RandomGenerator;

/** A file's content in the page cache, and the content that its last sync made durable. */
final class SimulatedFile {
  private static final int SECTOR_LENGTH = 512;

  final long birthId;
  boolean isUnreadable;
  boolean isUnwritable;

  private byte[] cachedBytes = new byte[0];
  private byte[] syncedBytes = new byte[0];
  private int cachedLength;
  private int syncedLength;
  private long writeCount;

  /** The next sync writes [dirtyStart, dirtyEnd). Other bytes differ only after a failed sync. */
  private int dirtyStart = Integer.MAX_VALUE;

  private int dirtyEnd;

  SimulatedFile(long birthId) {
    this.birthId = birthId;
  }

  int getLength() {
    return cachedLength;
  }

  long getWriteCount() {
    return writeCount;
  }

  void read(int offset, ByteBuffer destination) {
    if (offset < cachedLength) {
      destination.put(
          cachedBytes, offset, Math.min(cachedLength - offset, destination.remaining()));
    }
  }

  void write(int offset, ByteBuffer source, int length) {
    if (length > 0) {
      setLength(Math.max(cachedLength, offset + length));
      source.get(cachedBytes, offset, length);
      writeCount++;
      markDirty(offset, offset + length);
    }
  }

  void setLength(int length) {
    if (length > cachedBytes.length) {
      cachedBytes = Arrays.copyOf(cachedBytes, Math.max(length, 2 * cachedBytes.length));
      syncedBytes = Arrays.copyOf(syncedBytes, cachedBytes.length);
    } else if (length < cachedLength) {
      Arrays.fill(cachedBytes, length, cachedLength, (byte) 0);
      markDirty(length, cachedLength);
    }
    cachedLength = length;
  }

  void flipBit(int offset, int bitIndex) {
    cachedBytes[offset] ^= (byte) (1 << bitIndex);
    syncedBytes[offset] ^= (byte) (1 << bitIndex);
  }

  void sync() {
    if (dirtyStart < dirtyEnd) {
      System.arraycopy(cachedBytes, dirtyStart, syncedBytes, dirtyStart, dirtyEnd - dirtyStart);
    }
    syncedLength = cachedLength;
    markClean();
  }

  void markClean() {
    dirtyStart = Integer.MAX_VALUE;
    dirtyEnd = 0;
  }

  void dropUnsyncedBytes() {
    int end = Math.min(dirtyEnd, cachedLength);
    if (dirtyStart < end) {
      System.arraycopy(syncedBytes, dirtyStart, cachedBytes, dirtyStart, end - dirtyStart);
    }
  }

  /** Keeps none, some or all of the unsynced sectors; one write may also be cut mid-sector. */
  void losePower(RandomGenerator random) {
    System.arraycopy(syncedBytes, 0, cachedBytes, 0, Math.min(dirtyStart, cachedBytes.length));
    System.arraycopy(syncedBytes, dirtyEnd, cachedBytes, dirtyEnd, cachedBytes.length - dirtyEnd);
    if (dirtyStart < dirtyEnd) {
      double lossProbability = random.nextInt(3) / 2.0;
      int offset = dirtyStart;
      while (offset < dirtyEnd) {
        int length = Math.min(dirtyEnd - offset, 1 + random.nextInt(SECTOR_LENGTH));
        if (random.nextDouble() < lossProbability) {
          System.arraycopy(syncedBytes, offset, cachedBytes, offset, length);
        }
        offset += length;
      }
    }
    int minLength = Math.min(syncedLength, cachedLength);
    int maxLength = Math.max(syncedLength, cachedLength);
    cachedLength = maxLength;
    setLength(random.nextBoolean() ? maxLength : random.nextInt(minLength, maxLength + 1));
    sync();
  }

  /** Returns a synced file with the cached content. */
  SimulatedFile copy(long copyBirthId) {
    SimulatedFile copy = new SimulatedFile(copyBirthId);
    copy.write(0, ByteBuffer.wrap(cachedBytes), cachedLength);
    copy.sync();
    return copy;
  }

  private void markDirty(int start, int end) {
    dirtyStart = Math.min(dirtyStart, start);
    dirtyEnd = Math.max(dirtyEnd, end);
  }
}
