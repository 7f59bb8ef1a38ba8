package io.stategrid.scenario.injection;

import io.stategrid.internal.platform.HostRings;
import io.stategrid.internal.platform.RingReader;
import io.stategrid.internal.platform.RingWriter;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Loses the records and heartbeats of each direction that a {@link FaultInjector} blocks. */
final class FaultyRings implements HostRings {
  private static final RingReader.RecordHandler DISCARDING_HANDLER =
      new RingReader.RecordHandler() {
        @Override
        public boolean acceptsRecord(int type, long target) {
          return false;
        }

        @Override
        public void onRecord(int type, long source, long target, DirectBuffer buffer, int length) {
          throw new IllegalStateException("a record of type=" + type + " was not accepted");
        }
      };

  private final HostRings delegate;
  private final FaultInjector faults;
  private final long clockOffsetNs;

  FaultyRings(HostRings delegate, FaultInjector faults, long clockOffsetNs) {
    this.delegate = delegate;
    this.faults = faults;
    this.clockOffsetNs = clockOffsetNs;
  }

  @Override
  public long getHostInstanceId() {
    return delegate.getHostInstanceId() ^ clockOffsetNs;
  }

  @Override
  public RingWriter createRing(long memberId) {
    RingWriter writer = delegate.createRing(memberId);
    return new RingWriter() {
      @Override
      public void write(
          int type, long source, long target, DirectBuffer buffer, int offset, int length) {
        if (!faults.blocksRingWrites()) {
          writer.write(type, source, target, buffer, offset, length);
        }
      }

      @Override
      public void writeHeartbeat(long deadlineNs, int status) {
        if (!faults.blocksRingWrites()) {
          writer.writeHeartbeat(deadlineNs, status);
        }
      }
    };
  }

  @Override
  public @Nullable RingReader openRing(long memberId) {
    RingReader reader = delegate.openRing(memberId);
    return reader == null ? null : new FaultyReader(reader, faults);
  }

  @Override
  public void restoreRing() {
    delegate.restoreRing();
  }

  @Override
  public boolean hasWriterEnded(long memberId) {
    return delegate.hasWriterEnded(memberId);
  }

  @Override
  public void closeRing(long memberId) {
    delegate.closeRing(memberId);
  }

  @Override
  public void close() {
    delegate.close();
  }

  private record FaultyReader(RingReader reader, FaultInjector faults) implements RingReader {
    @Override
    public int poll(RecordHandler handler, int byteLimit) {
      return reader.poll(faults.blocksRingReads() ? DISCARDING_HANDLER : handler, byteLimit);
    }

    @Override
    public boolean hasUnreadRecords() {
      return reader.hasUnreadRecords();
    }

    @Override
    public long getHeartbeatDeadlineNs() {
      return faults.blocksRingReads() ? 0 : reader.getHeartbeatDeadlineNs();
    }

    @Override
    public int getStatus() {
      return reader.getStatus();
    }

    @Override
    public long getLapCount() {
      return reader.getLapCount();
    }
  }
}
