package io.stategrid.internal.schema;

import io.stategrid.internal.jit.OutOfLine;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import org.jspecify.annotations.Nullable;

/**
 * Detects the misuse of a reusable object that the application holds, before a call returns a wrong
 * result. See journal/decisions/shared-objects.md.
 *
 * <p>A <em>borrowed</em> object is valid on one thread while it is lent. Any other object may pass
 * between threads, and many may read it at once. Each call on it is atomic: if a write overlaps
 * another call, the object is <em>broken</em>, and throws from then on.
 *
 * <p>The first thread that writes is the owner. It marks its writes in {@link #ownerSequence} with
 * plain stores, and checks after each call that it still is the owner. The first write of another
 * thread ends the ownership; every write then takes the {@link Handover}'s atomic flag. An owner's
 * write that started unseen is still detected, because its sequence store precedes its other
 * stores.
 *
 * <p>The former owner becomes the owner again once it has overwritten every part. No other thread
 * ever does: its plain calls would miss a write that the former owner had started unseen.
 */
public abstract class AccessGuard {
  // The parts of an object, as bits. A component has one of the higher bits.
  static final int KEY = 1;
  protected static final int READ_RESULT = 2;
  static final int CONTENT = ~KEY;
  static final int ALL_PARTS = -1;

  private static final long NO_OWNER = 0;
  private static final long HANDED_OVER = -1;
  private static final long BROKEN = -2;

  /** Equals no stamp, so that an owner's read fails if the ownership has ended meanwhile. */
  private static final long OWNER_STAMP = Long.MIN_VALUE;

  private static final VarHandle OWNER_ID = findField("ownerId", long.class);
  private static final VarHandle OWNER_SEQUENCE = findField("ownerSequence", int.class);
  private static final VarHandle PENDING_PARTS = findField("pendingParts", int.class);
  private static final VarHandle HANDOVER = findField("handover", Handover.class);

  private final boolean isBorrowed;
  private volatile long ownerId;

  /** Odd during a write of the owner. No other thread changes it. */
  private int ownerSequence;

  /** The parts that have been written, and not been used since. */
  private int pendingParts;

  /**
   * The parts that the owner has used since its last write. The next writer removes them from
   * {@link #pendingParts}, so a store that arrives after the ownership has ended erases nothing.
   */
  private int ownerUsedParts;

  private volatile @Nullable Handover handover;

  protected AccessGuard(boolean isBorrowed) {
    this.isBorrowed = isBorrowed;
  }

  /** Starts a read of the content, and returns the argument of {@link #endRead}. */
  long beginRead() {
    return beginUse(READ_RESULT, KEY);
  }

  /**
   * Ends a read of the content that had no {@link #beginRead}, and returns whether it counts. Only
   * a thread's own write makes it the owner, so an owner was one throughout its read.
   */
  final boolean tryEndOwnerRead() {
    VarHandle.acquireFence();
    if (ownerId != getThreadId()) {
      return false;
    }
    ownerUsedParts |= CONTENT;
    return true;
  }

  /** Starts a read of the key alone, for a read of the grid. */
  final long beginKeyCopy() {
    return beginUse(KEY, CONTENT);
  }

  /** Starts a read of the key and the content, for an update. */
  public final long beginCopy() {
    return beginUse(ALL_PARTS, 0);
  }

  /** Throws unless the loads since the start of the read saw one state of this object. */
  public void endRead(long stamp) {
    VarHandle.acquireFence();
    if (ownerId != getThreadId() && stamp != getStamp()) {
      throw markBroken();
    }
  }

  /** Returns a number that every write changes. Throws during a write. */
  final long getStamp() {
    int sequence = (int) OWNER_SEQUENCE.getAcquire(this);
    Handover current = handover;
    long sharedSequence = current == null ? 0 : current.getSequence();
    long currentOwnerId = ownerId;
    if (currentOwnerId == BROKEN
        || ((sequence | sharedSequence) & 1) != 0
        || (currentOwnerId == HANDED_OVER
            && (current == null || !current.isLastOwnerSequence(sequence)))) {
      throw markBroken();
    }
    return Integer.toUnsignedLong(sequence) + sharedSequence;
  }

  /** Starts a write of {@code parts}. {@link #endWrite} must follow, also after an exception. */
  void beginWrite(int parts) {
    beginGuardedWrite(0, parts);
    pendingParts = (pendingParts | parts) & ~READ_RESULT;
  }

  /**
   * Starts to replace the content with a result. {@link #endFill} must follow. It may be repeated
   * before that.
   */
  protected final void beginFill() {
    beginGuardedWrite(KEY, CONTENT);
  }

  /** Ends the ownership now, so that a later {@link #tryBeginDelivery} cannot race with it. */
  final void prepareDeliveryByOtherThread() {
    beginSharedWrite(getThreadId(), 0, 0);
    endWrite();
  }

  /**
   * Starts a fill for the thread with {@code readerId}, unless this object has been written since
   * {@link #getStamp} gave {@code stamp}. It never breaks the object.
   */
  final boolean tryBeginDelivery(long stamp, long readerId) {
    long threadId = getThreadId();
    long sharedSequence = stamp - Integer.toUnsignedLong(ownerSequence & ~1);
    Handover current = handover;
    if (ownerId == threadId && sharedSequence == (current == null ? 0 : current.getSequence())) {
      beginOwnerWrite();
      return true;
    }
    if (ownerId != HANDED_OVER
        || current == null
        || !current.tryBeginDelivery(sharedSequence, threadId)) {
      return false;
    }
    current.recordWrite(readerId, CONTENT, pendingParts);
    return true;
  }

  /** Ends a fill after which {@code parts} are still to be used. */
  protected final void endFill(int parts) {
    pendingParts = (pendingParts | READ_RESULT) & parts;
    endGuardedWrite();
  }

  void endWrite() {
    endGuardedWrite();
  }

  private void endGuardedWrite() {
    VarHandle.acquireFence();
    long threadId = getThreadId();
    if (ownerId == threadId) {
      OWNER_SEQUENCE.setRelease(this, (ownerSequence | 1) + 1);
    } else {
      endSharedWrite(threadId);
    }
  }

  /** Ends the loan of a borrowed object. */
  public final void revoke() {
    OWNER_ID.set(this, NO_OWNER);
  }

  /** Lends a new borrowed object to the current thread, and returns it. */
  protected static <H extends AccessGuard> H lend(H handle) {
    OWNER_ID.set(handle, getThreadId());
    return handle;
  }

  /** Throws unless this borrowed object is lent to the current thread. */
  protected final void requireLent() {
    // A plain load suffices: only this thread stores its own id, and only it revokes that.
    if ((long) OWNER_ID.get(this) != getThreadId()) {
      throw createLifetimeError();
    }
  }

  /** Returns the name of the public type, for error messages. */
  protected abstract String getTypeName();

  static long getThreadId() {
    return Thread.currentThread().threadId();
  }

  private long beginUse(int usedParts, int stillPendingParts) {
    long threadId = getThreadId();
    if (ownerId == threadId) {
      ownerUsedParts |= ~stillPendingParts;
      return OWNER_STAMP;
    }
    return beginSharedUse(threadId, usedParts, stillPendingParts);
  }

  @OutOfLine
  private long beginSharedUse(long threadId, int usedParts, int stillPendingParts) {
    if (isBorrowed) {
      throw createLifetimeError();
    }
    long stamp = getStamp();
    Handover current = handover;
    if (current != null && current.hasLost(threadId, usedParts)) {
      throw markBroken();
    }
    clearPendingParts(stillPendingParts);
    return stamp;
  }

  /**
   * A plain store could follow the check of {@link #endRead}, and clear the parts that another
   * thread has written since.
   */
  private void clearPendingParts(int stillPendingParts) {
    if ((pendingParts & ~stillPendingParts) != 0) { // Concurrent readers share the cache line.
      int _ = (int) PENDING_PARTS.getAndBitwiseAnd(this, stillPendingParts);
    }
  }

  private void beginGuardedWrite(int usedParts, int parts) {
    long threadId = getThreadId();
    if (ownerId == threadId) {
      beginOwnerWrite();
    } else {
      beginSharedWrite(threadId, usedParts, parts);
    }
  }

  private void beginOwnerWrite() {
    OWNER_SEQUENCE.setOpaque(this, ownerSequence | 1);
    VarHandle.storeStoreFence();
    pendingParts &= ~ownerUsedParts;
    ownerUsedParts = 0;
  }

  @OutOfLine
  private void beginSharedWrite(long threadId, int usedParts, int parts) {
    if (isBorrowed) {
      throw createLifetimeError();
    }
    if (ownerId == NO_OWNER && OWNER_ID.compareAndSet(this, NO_OWNER, threadId)) {
      beginOwnerWrite();
      return;
    }
    Handover current = getOrCreateHandover();
    if (!current.tryBeginWrite(threadId)) {
      throw markBroken();
    }
    long previousOwnerId = ownerId;
    if (previousOwnerId > 0 && OWNER_ID.compareAndSet(this, previousOwnerId, HANDED_OVER)) {
      current.recordOwner(previousOwnerId, (int) OWNER_SEQUENCE.getVolatile(this));
      pendingParts &= ~ownerUsedParts;
    }
    int sequence = (int) OWNER_SEQUENCE.getAcquire(this);
    if (ownerId != HANDED_OVER
        || (sequence & 1) != 0
        || !current.isLastOwnerSequence(sequence)
        || current.hasLost(threadId, usedParts)) {
      throw markBroken();
    }
    current.recordWrite(threadId, parts, pendingParts);
    if (parts != 0 && current.isSoleWriterAndFormerOwner(threadId)) {
      ownerUsedParts = 0;
      if (!OWNER_ID.compareAndSet(this, HANDED_OVER, threadId)) {
        throw markBroken();
      }
      beginOwnerWrite();
      current.endWrite(threadId);
    }
  }

  @OutOfLine
  private void endSharedWrite(long threadId) {
    Handover current = handover;
    if (current == null) {
      throw markBroken();
    }
    boolean isIntact =
        ownerId == HANDED_OVER
            && current.isLastOwnerSequence((int) OWNER_SEQUENCE.getAcquire(this));
    current.endWrite(threadId); // Another thread may be waiting for a delivery.
    if (!isIntact) {
      throw markBroken();
    }
  }

  private Handover getOrCreateHandover() {
    Handover current;
    while ((current = handover) == null) {
      HANDOVER.compareAndSet(this, (Handover) null, new Handover());
    }
    return current;
  }

  private IllegalStateException markBroken() {
    ownerId = BROKEN;
    return new IllegalStateException(
        "several threads have used this %s at the same time, so it is unusable; give each thread its own"
            .formatted(getTypeName()));
  }

  private IllegalStateException createLifetimeError() {
    return CallLoan.createLifetimeError(getTypeName());
  }

  private static VarHandle findField(String name, Class<?> type) {
    try {
      return MethodHandles.lookup().findVarHandle(AccessGuard.class, name, type);
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError("cannot access field=" + name, exception);
    }
  }
}
