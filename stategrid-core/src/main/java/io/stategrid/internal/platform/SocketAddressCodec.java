package io.stategrid.internal.platform;

import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.ByteOrder;
import java.util.HashMap;
import java.util.Map;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.collections.Hashing;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Converts between socket addresses and {@code struct sockaddr}, without allocation for an address
 * that it has seen before.
 *
 * <pre>
 * IPv4  0 family u16, port u16 (big endian), address[4], zero[8]
 * IPv6  0 family u16, port u16 (big endian), flowInfo u32, address[16], scopeId u32
 * </pre>
 */
final class SocketAddressCodec {
  static final int MAX_LENGTH = 28;

  private static final short AF_INET = 2;
  private static final short AF_INET6 = 10;
  private static final int IPV4_LENGTH = 16;
  private static final int MAX_CACHE_SIZE = 8192;

  /** A buffer's own hash code is equal in its low bits for the addresses of one subnet. */
  private static final class AddressKey extends UnsafeBuffer {
    AddressKey(byte[] encoding) {
      super(encoding);
    }

    @Override
    public int hashCode() {
      int hashCode = 0;
      for (int offset = 0; offset < capacity(); offset += Integer.BYTES) {
        hashCode = Hashing.hash(hashCode + getInt(offset));
      }
      return hashCode;
    }
  }

  private final Map<InetSocketAddress, byte[]> encodings = new HashMap<>();
  private final Map<DirectBuffer, InetSocketAddress> addresses = new HashMap<>();
  private final UnsafeBuffer lookupKey = new AddressKey(new byte[0]);

  static short getFamily(InetSocketAddress address) {
    return address.getAddress() instanceof Inet6Address ? AF_INET6 : AF_INET;
  }

  /** Writes a resolved address and returns its length. */
  int encode(InetSocketAddress address, MutableDirectBuffer buffer, int offset) {
    byte[] encoding = encodings.get(address);
    if (encoding == null) {
      encoding = createEncoding(address);
      putBounded(encodings, address, encoding);
    }
    buffer.putBytes(offset, encoding);
    return encoding.length;
  }

  InetSocketAddress decode(DirectBuffer buffer, int offset) {
    int length = buffer.getShort(offset) == AF_INET6 ? MAX_LENGTH : IPV4_LENGTH;
    lookupKey.wrap(buffer, offset, length);
    InetSocketAddress address = addresses.get(lookupKey);
    if (address == null) {
      byte[] encoding = new byte[length];
      lookupKey.getBytes(0, encoding);
      UnsafeBuffer key = new AddressKey(encoding);
      address = createAddress(key);
      putBounded(addresses, key, address);
    }
    return address;
  }

  private static <K, V> void putBounded(Map<K, V> cache, K key, V value) {
    if (cache.size() >= MAX_CACHE_SIZE) {
      cache.clear();
    }
    cache.put(key, value);
  }

  private static byte[] createEncoding(InetSocketAddress address) {
    byte[] encoding = new byte[getFamily(address) == AF_INET6 ? MAX_LENGTH : IPV4_LENGTH];
    UnsafeBuffer buffer = new UnsafeBuffer(encoding);
    buffer.putShort(0, getFamily(address));
    buffer.putShort(2, (short) address.getPort(), ByteOrder.BIG_ENDIAN);
    if (address.getAddress() instanceof Inet6Address ipv6Address) {
      buffer.putBytes(8, ipv6Address.getAddress());
      buffer.putInt(24, ipv6Address.getScopeId());
    } else {
      buffer.putBytes(4, address.getAddress().getAddress());
    }
    return encoding;
  }

  private static InetSocketAddress createAddress(DirectBuffer encoding) {
    boolean isIpv6 = encoding.getShort(0) == AF_INET6;
    int scopeId = isIpv6 ? encoding.getInt(24) : 0;
    byte[] bytes = new byte[isIpv6 ? 16 : 4];
    encoding.getBytes(isIpv6 ? 8 : 4, bytes);
    int port = Short.toUnsignedInt(encoding.getShort(2, ByteOrder.BIG_ENDIAN));
    try {
      return new InetSocketAddress(
          scopeId == 0
              ? InetAddress.getByAddress(bytes)
              : Inet6Address.getByAddress(null, bytes, scopeId),
          port);
    } catch (UnknownHostException cause) {
      throw new IllegalStateException("address length=" + bytes.length + " is invalid", cause);
    }
  }
}
