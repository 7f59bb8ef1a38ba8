package io.stategrid.internal.schema;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lends small handles of one reusable object to the application, a different one for each call. If
 * the object itself were lent, a reference that was kept from one call would be valid in the next,
 * with other content. A handle that is used outside its call is never lent again. For one thread at
 * a time.
 *
 * <p>A kept handle that is first used on its next turn passes the check. So only a path that must
 * not allocate uses a ring; the others lend a new handle for each call.
 */
public final class HandleRing<H extends AccessGuard> {
  /** Small enough to stay in the cache. A prime is unlikely to be the period of a workload. */
  public static final int CAPACITY = 31;

  private final Supplier<H> factory;
  private final @Nullable AccessGuard[] handles = new AccessGuard[CAPACITY];
  private int index;

  public HandleRing(Supplier<H> factory) {
    this.factory = factory;
  }

  /** Returns a handle that is valid on this thread until its {@link AccessGuard#revoke}. */
  @SuppressWarnings("unchecked") // Each handle has come from the factory.
  public H lend() {
    index = index == handles.length - 1 ? 0 : index + 1;
    AccessGuard handle = handles[index];
    while (handle == null || !handle.tryLend()) {
      handle = handles[index] = factory.get();
    }
    return (H) handle;
  }
}
