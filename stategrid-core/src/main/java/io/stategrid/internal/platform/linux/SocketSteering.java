package io.stategrid.internal.platform.linux;

import io.stategrid.internal.platform.DatagramEndpoint;
import io.stategrid.internal.platform.linux.Libc.SystemCall;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/** Makes the kernel queue deferred datagrams on the second socket that shares a port. */
final class SocketSteering {
  private static final int SOL_SOCKET = 1;
  private static final int SO_ATTACH_REUSEPORT_CBPF = 51;

  // Opcodes of classic BPF.
  private static final int LOAD_BYTE = 0x30;
  private static final int AND_CONSTANT = 0x54;
  private static final int RETURN_ACCUMULATOR = 0x16;

  private SocketSteering() {}

  /** Returns false if the kernel refuses. The program returns a socket's index in binding order. */
  static boolean attachProgram(Libc libc, int descriptor) {
    long[] instructions = {
      encodeInstruction(LOAD_BYTE, DatagramEndpoint.DEFERRAL_OFFSET),
      encodeInstruction(AND_CONSTANT, 1),
      encodeInstruction(RETURN_ACCUMULATOR, 0)
    };
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment code = arena.allocateFrom(ValueLayout.JAVA_LONG, instructions);
      MemorySegment program =
          arena.allocateFrom(ValueLayout.JAVA_LONG, instructions.length, code.address());
      return libc.invoke(
              SystemCall.SETSOCKOPT,
              descriptor,
              SOL_SOCKET,
              SO_ATTACH_REUSEPORT_CBPF,
              program.address(),
              program.byteSize())
          == 0;
    }
  }

  private static long encodeInstruction(int opcode, long operand) {
    return opcode | operand << Integer.SIZE;
  }
}
