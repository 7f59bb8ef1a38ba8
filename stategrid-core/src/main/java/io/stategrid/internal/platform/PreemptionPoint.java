package io.stategrid.internal.platform;

/**
 * Marks an instant between two accesses of a {@link Mapping} at which other threads may run. The
 * operating system preempts threads without being told, so a real process uses {@link #NONE}.
 *
 * <p>It is a class because the JIT compiler reduces a call to a null check while no subclass is
 * loaded. The call of an interface would keep a check of the receiver's class.
 */
public class PreemptionPoint {
  public static final PreemptionPoint NONE = new PreemptionPoint();

  protected PreemptionPoint() {}

  public void allowPreemption() {}
}
