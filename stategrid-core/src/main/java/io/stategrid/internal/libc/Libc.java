package io.stategrid.internal.libc;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SegmentAllocator;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.charset.Charset;
import java.nio.file.Path;

/**
 * The system calls of 64-bit Linux that the JDK does not offer, without allocation. An instance
 * holds {@code errno}, so it serves one thread at a time.
 */
public class Libc {
  public static final int ENOENT = 2;
  public static final int EINTR = 4;
  public static final int EWOULDBLOCK = 11;
  public static final int ENOTDIR = 20;
  public static final int EADDRINUSE = 98;
  public static final int O_RDONLY = 0x0;
  public static final int O_RDWR = 0x2;
  public static final int AT_FDCWD = -100;

  private static final int O_CLOEXEC = 0x80000;
  private static final int OWNER_READ_WRITE = 0x180;
  private static final int LOCK_EX_NB = 0x2 | 0x4;
  private static final int LOCK_UN = 0x8;

  private static final Linker LINKER = Linker.nativeLinker();
  private static final long ERRNO_OFFSET =
      Linker.Option.captureStateLayout().byteOffset(MemoryLayout.PathElement.groupElement("errno"));
  private static final MethodHandle SYSCALL =
      findFunction(
          "syscall",
          FunctionDescriptor.of(
              JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
          Linker.Option.captureCallState("errno"),
          Linker.Option.firstVariadicArg(1));
  private static final MethodHandle STRERROR =
      findFunction("strerror", FunctionDescriptor.of(ADDRESS, JAVA_INT));

  /** The system calls in use, with their numbers on x86-64 and AArch64. */
  public enum SystemCall {
    BIND(49, 200),
    CLOSE(3, 57),
    CONNECT(42, 203),
    EVENTFD2(290, 19),
    FACCESSAT(269, 48),
    FALLOCATE(285, 47),
    FLOCK(73, 32),
    FSTAT(5, 80),
    FSTATFS(138, 44),
    GETEUID(107, 175),
    GETPRIORITY(140, 141),
    GETSOCKNAME(51, 204),
    GETSOCKOPT(55, 209),
    GETTID(186, 178),
    MEMFD_CREATE(319, 279),
    NEWFSTATAT(262, 79),
    OPENAT(257, 56),
    PPOLL(271, 73),
    PRCTL(157, 167),
    READ(0, 63),
    RECVMMSG(299, 243),
    SCHED_GETAFFINITY(204, 123),
    SCHED_GETATTR(315, 275),
    SCHED_SETAFFINITY(203, 122),
    SCHED_SETATTR(314, 274),
    SENDMMSG(307, 269),
    SETPRIORITY(141, 140),
    SETSOCKOPT(54, 208),
    SOCKET(41, 198),
    STATFS(137, 43),
    STATX(332, 291),
    WRITE(1, 64);

    private final long number;

    SystemCall(long x86Number, long armNumber) {
      number = "aarch64".equals(System.getProperty("os.arch")) ? armNumber : x86Number;
    }
  }

  private final MemorySegment callState =
      NativeMemory.ALLOCATOR.allocate(Linker.Option.captureStateLayout());

  @SuppressWarnings("restricted")
  public static MethodHandle findFunction(
      String name, FunctionDescriptor descriptor, Linker.Option... options) {
    return LINKER.downcallHandle(LINKER.defaultLookup().findOrThrow(name), descriptor, options);
  }

  /** Converts what a method handle threw; a downcall throws no checked exception. */
  public static RuntimeException wrapFailure(String functionName, Throwable cause) {
    if (cause instanceof Error error) {
      throw error;
    }
    return new IllegalStateException("the call of " + functionName + " failed", cause);
  }

  /** Returns the C library's description of an error number. */
  @SuppressWarnings("restricted")
  public static String describeError(int errorNumber) {
    try {
      MemorySegment text = (MemorySegment) STRERROR.invokeExact(errorNumber);
      return text.reinterpret(Integer.MAX_VALUE).getString(0) + " (errno=" + errorNumber + ")";
    } catch (Throwable cause) {
      throw wrapFailure("strerror", cause);
    }
  }

  /** Makes a system call, and returns its result or the negated error number. */
  public int invoke(SystemCall call, long first, long second, long third, long fourth, long fifth) {
    long result;
    try {
      result =
          (long) SYSCALL.invokeExact(callState, call.number, first, second, third, fourth, fifth);
    } catch (Throwable cause) {
      throw wrapFailure(call.name(), cause);
    }
    return result >= 0 ? (int) result : -callState.get(JAVA_INT, ERRNO_OFFSET);
  }

  /** Returns a descriptor or the negated error number. A new file is private to the user. */
  public int openFile(Path file, int flags) {
    try (Arena arena = Arena.ofConfined()) {
      return openFile(encodePath(arena, file), flags);
    }
  }

  /** Opens the file with the zero-terminated path {@code name} in the same way. */
  public int openFile(MemorySegment name, int flags) {
    return invoke(
        SystemCall.OPENAT, AT_FDCWD, name.address(), flags | O_CLOEXEC, OWNER_READ_WRITE, 0);
  }

  /** Returns the zero-terminated name under which the JDK passes {@code path} to the kernel. */
  public static MemorySegment encodePath(SegmentAllocator allocator, Path path) {
    Charset charset = Charset.forName(System.getProperty("sun.jnu.encoding"));
    return allocator.allocateFrom(
        ValueLayout.JAVA_BYTE, (path.toAbsolutePath() + "\0").getBytes(charset));
  }

  /** Returns whether the file with the zero-terminated path {@code name} exists. */
  public boolean isExistingFile(MemorySegment name) {
    return invoke(SystemCall.FACCESSAT, AT_FDCWD, name.address(), 0, 0, 0) == 0;
  }

  /** Takes an exclusive {@code flock} without waiting. Returns 0 or the negated error number. */
  public int tryLockFile(int descriptor) {
    return invoke(SystemCall.FLOCK, descriptor, LOCK_EX_NB, 0, 0, 0);
  }

  public void unlockFile(int descriptor) {
    invoke(SystemCall.FLOCK, descriptor, LOCK_UN, 0, 0, 0);
  }

  public void closeDescriptor(int descriptor) {
    invoke(SystemCall.CLOSE, descriptor, 0, 0, 0, 0);
  }
}
