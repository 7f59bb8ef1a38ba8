package io.stategrid.internal.platform;

import io.stategrid.internal.clock.Clock;
import io.stategrid.internal.libc.Libc;
import io.stategrid.internal.libc.Libc.SystemCall;
import java.net.Inet6Address;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.agrona.concurrent.UnsafeBuffer;

/** The kernel's path MTU for each address, which includes what routers have reported. */
final class PathMtuCache {
  private static final int SOCK_DGRAM_CLOEXEC = 0x2 | 0x80000;
  private static final int IPPROTO_IP = 0;
  private static final int IP_MTU = 14;
  private static final int IPPROTO_IPV6 = 41;
  private static final int IPV6_MTU = 24;
  private static final int IPV4_UDP_HEADER_LENGTH = 28;
  private static final int IPV6_UDP_HEADER_LENGTH = 48;
  private static final long LIFETIME_NS = 1_000_000_000;
  private static final int MAX_PATH_COUNT = 8192;

  private static final class PathMtu {
    int maxPayloadLength;
    long expiryNs;
  }

  private final Libc libc = new Libc();
  private final SocketAddressCodec codec = new SocketAddressCodec();
  private final UnsafeBuffer scratch = new UnsafeBuffer(ByteBuffer.allocateDirect(64));
  private final Map<InetSocketAddress, PathMtu> paths = new HashMap<>();
  private final Clock clock;

  PathMtuCache(Clock clock) {
    this.clock = clock;
  }

  /** Returns the longest UDP payload that needs no IP fragments, or 0 while that is unknown. */
  int getMaxPayloadLength(InetSocketAddress target) {
    if (paths.size() > MAX_PATH_COUNT) {
      paths.clear();
    }
    PathMtu path = paths.computeIfAbsent(target, _ -> new PathMtu());
    long nowNs = clock.getTimeNs();
    if (nowNs >= path.expiryNs) {
      path.expiryNs = nowNs + LIFETIME_NS;
      updatePath(path, target);
    }
    return path.maxPayloadLength;
  }

  /** Connects a socket that sends nothing. Without a descriptor or a route, the old value stays. */
  private void updatePath(PathMtu path, InetSocketAddress target) {
    int descriptor =
        libc.invoke(
            SystemCall.SOCKET, SocketAddressCodec.getFamily(target), SOCK_DGRAM_CLOEXEC, 0, 0, 0);
    if (descriptor < 0) {
      return;
    }
    boolean isIpv6 = target.getAddress() instanceof Inet6Address;
    long address = scratch.addressOffset();
    int nameLength = codec.encode(target, scratch, Long.BYTES);
    scratch.putInt(Integer.BYTES, Integer.BYTES);
    if (libc.invoke(SystemCall.CONNECT, descriptor, address + Long.BYTES, nameLength, 0, 0) == 0
        && libc.invoke(
                SystemCall.GETSOCKOPT,
                descriptor,
                isIpv6 ? IPPROTO_IPV6 : IPPROTO_IP,
                isIpv6 ? IPV6_MTU : IP_MTU,
                address,
                address + Integer.BYTES)
            == 0) {
      path.maxPayloadLength =
          scratch.getInt(0) - (isIpv6 ? IPV6_UDP_HEADER_LENGTH : IPV4_UDP_HEADER_LENGTH);
    }
    libc.closeDescriptor(descriptor);
  }
}
