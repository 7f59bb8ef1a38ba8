package io.stategrid.internal.platform;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import io.stategrid.GridException;
import io.stategrid.internal.libc.Libc;
import io.stategrid.internal.libc.Libc.SystemCall;
import io.stategrid.internal.libc.NativeMemory;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.util.concurrent.atomic.AtomicInteger;

/** Waits in {@code ppoll} for the member's socket and for an {@code eventfd}. */
final class EventWaker implements Waker {
  private static final int AWAKE = 0;
  private static final int WOKEN = 1;
  private static final int SLEEPING = 2;

  private static final int EFD_NONBLOCK_CLOEXEC = 0x800 | 0x80000;
  private static final short POLLIN = 1;
  private static final int POLLFD_LENGTH = 8;
  private static final int EVENTS_OFFSET = 4;
  private static final int RETURNED_EVENTS_OFFSET = 6;

  private final AtomicInteger state = new AtomicInteger();
  private final Libc agentLibc = new Libc();
  private final Libc sharedLibc = new Libc();
  private final MemorySegment pollEntries =
      NativeMemory.ALLOCATOR.allocate(2 * POLLFD_LENGTH, Long.BYTES);
  private final MemorySegment increment = NativeMemory.ALLOCATOR.allocateFrom(JAVA_LONG, 1);
  private final MemorySegment counter = NativeMemory.ALLOCATOR.allocate(JAVA_LONG);
  private final int descriptor;
  private boolean isClosed;

  EventWaker(int socketDescriptor) {
    descriptor = agentLibc.invoke(SystemCall.EVENTFD2, 0, EFD_NONBLOCK_CLOEXEC, 0, 0, 0);
    if (descriptor < 0) {
      throw new GridException("cannot create an eventfd: " + Libc.describeError(-descriptor));
    }
    pollEntries.set(JAVA_INT, 0, descriptor);
    pollEntries.set(JAVA_SHORT, EVENTS_OFFSET, POLLIN);
    pollEntries.set(JAVA_INT, POLLFD_LENGTH, socketDescriptor);
    pollEntries.set(JAVA_SHORT, POLLFD_LENGTH + EVENTS_OFFSET, POLLIN);
  }

  @Override
  public void wake() {
    // Without the fence, the load could precede the caller's writes, and both a reset and a cycle.
    VarHandle.fullFence();
    if (state.get() != WOKEN && state.getAndSet(WOKEN) == SLEEPING) {
      writeEvent();
    }
  }

  @Override
  public void reset() {
    state.set(AWAKE);
    VarHandle.fullFence();
  }

  @Override
  public void awaitEvent(long timeoutNs) {
    if (timeoutNs > 0
        && state.compareAndSet(AWAKE, SLEEPING)
        && Sleeper.forCurrentThread().pollDescriptors(pollEntries, 2, timeoutNs) > 0
        && pollEntries.get(JAVA_SHORT, RETURNED_EVENTS_OFFSET) != 0) {
      agentLibc.invoke(SystemCall.READ, descriptor, counter.address(), Long.BYTES, 0, 0);
    }
  }

  synchronized void close() {
    if (!isClosed) {
      isClosed = true;
      sharedLibc.closeDescriptor(descriptor);
    }
  }

  /** The lock keeps a late call from writing to a descriptor that has been reused. */
  private synchronized void writeEvent() {
    if (!isClosed) {
      sharedLibc.invoke(SystemCall.WRITE, descriptor, increment.address(), Long.BYTES, 0, 0);
    }
  }
}
