package io.stategrid.internal.platform.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;

/** The heap of the C library, from which the JVM's compilers allocate. */
public final class NativeHeap {
  private static final String TRIM_FUNCTION = "malloc_trim";

  private NativeHeap() {}

  /** Returns the free pages to the system. Only glibc keeps them, and has this function. */
  public static void trimFreePages() {
    if (Linker.nativeLinker().defaultLookup().find(TRIM_FUNCTION).isEmpty()) {
      return;
    }
    try {
      var _ =
          (int)
              Libc.findFunction(TRIM_FUNCTION, FunctionDescriptor.of(JAVA_INT, JAVA_LONG))
                  .invokeExact(0L);
    } catch (Throwable cause) {
      throw Libc.wrapFailure(TRIM_FUNCTION, cause);
    }
  }
}
