package io.stategrid.internal.platform;

import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.ToIntFunction;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Sends a datagram that exceeds its path's MTU as segments, and reassembles those that it receives.
 * The kernel would keep the fragments of each incomplete datagram for 30 s, and once a congestion
 * has filled that memory, it drops every fragmented datagram. Here, a new datagram replaces the
 * oldest.
 *
 * <pre>
 * 0 magic u16, 2 index u8, 3 count u8, 4 datagramId i32, 8 offset u16, 10 datagramLength u16, 12 bytes
 * </pre>
 *
 * <p>A segment has no checksum or tag. The reassembled datagram has the transport's.
 */
public final class SegmentingEndpoint implements DatagramEndpoint {
  /** Fits every IPv6 path and all but exotic IPv4 paths. The longest datagram needs 54 of these. */
  static final int MIN_SEGMENT_LENGTH = 1232;

  /** Differs from the magic number with which every other datagram starts. */
  private static final short MAGIC = 0x4746;

  private static final int INDEX_OFFSET = 2;
  private static final int COUNT_OFFSET = 3;
  private static final int ID_OFFSET = 4;
  private static final int POSITION_OFFSET = 8;
  private static final int LENGTH_OFFSET = 10;
  private static final int HEADER_LENGTH = 12;
  private static final int MAX_SEGMENT_COUNT = Long.SIZE - 1;
  private static final int MAX_ASSEMBLY_COUNT = 128;

  /** A datagram of which some segments have arrived. */
  private static final class Assembly {
    final UnsafeBuffer bytes = new UnsafeBuffer(new byte[MAX_DATAGRAM_LENGTH]);
    @Nullable InetSocketAddress source;
    int datagramId;
    long segmentMask;
  }

  private final DatagramEndpoint endpoint;
  private final ToIntFunction<InetSocketAddress> maxLengths;
  private final byte[] segmentBytes = new byte[MAX_DATAGRAM_LENGTH];
  private final UnsafeBuffer segment = new UnsafeBuffer(segmentBytes);
  private final DatagramHandler segmentHandler = this::onDatagram;

  /** Oldest first. */
  private final List<Assembly> assemblies = new ArrayList<>();

  private final ArrayDeque<Assembly> freeAssemblies = new ArrayDeque<>();
  private DatagramHandler handler = (_, _, _) -> {};
  private int deliveredCount;

  /** A random start keeps a restarted process from completing the datagrams of its predecessor. */
  private int lastDatagramId = ThreadLocalRandom.current().nextInt();

  /** Wraps {@code endpoint}. {@code maxLengths} returns the longest UDP payload of a path. */
  SegmentingEndpoint(DatagramEndpoint endpoint, ToIntFunction<InetSocketAddress> maxLengths) {
    this.endpoint = endpoint;
    this.maxLengths = maxLengths;
  }

  /** Binds a {@link UdpEndpoint}, and takes each path's MTU from the kernel. */
  public static SegmentingEndpoint open(InetSocketAddress bindAddress) {
    PathMtuCache mtuCache = new PathMtuCache(RawMonotonicClock.INSTANCE);
    return new SegmentingEndpoint(new UdpEndpoint(bindAddress), mtuCache::getMaxPayloadLength);
  }

  @Override
  public InetSocketAddress getLocalAddress() {
    return endpoint.getLocalAddress();
  }

  @Override
  public void send(
      InetSocketAddress target, byte[] head, int headLength, byte[] body, int bodyLength) {
    int length = headLength + bodyLength;
    int maxLength =
        length <= MIN_SEGMENT_LENGTH || target.isUnresolved()
            ? length
            : Math.max(MIN_SEGMENT_LENGTH, maxLengths.applyAsInt(target));
    if (length <= maxLength || length > MAX_DATAGRAM_LENGTH) {
      endpoint.send(target, head, headLength, body, bodyLength);
      return;
    }
    int sliceLength = maxLength - HEADER_LENGTH;
    int count = Math.ceilDiv(length, sliceLength);
    segment.putShort(0, MAGIC);
    segment.putByte(COUNT_OFFSET, (byte) count);
    segment.putInt(ID_OFFSET, ++lastDatagramId);
    segment.putChar(LENGTH_OFFSET, (char) length);
    for (int index = 0; index < count; index++) {
      int start = index * sliceLength;
      int end = Math.min(start + sliceLength, length);
      int bodyStart = Math.clamp(headLength, start, end);
      segment.putByte(INDEX_OFFSET, (byte) index);
      segment.putChar(POSITION_OFFSET, (char) start);
      if (start < bodyStart) {
        System.arraycopy(head, start, segmentBytes, HEADER_LENGTH, bodyStart - start);
      }
      if (bodyStart < end) {
        System.arraycopy(
            body,
            bodyStart - headLength,
            segmentBytes,
            HEADER_LENGTH + bodyStart - start,
            end - bodyStart);
      }
      endpoint.send(target, segmentBytes, HEADER_LENGTH + end - start, body, 0);
    }
  }

  @Override
  public void flush() {
    endpoint.flush();
  }

  @Override
  public int receive(DatagramHandler datagramHandler, int limit) {
    handler = datagramHandler;
    deliveredCount = 0;
    // Segments that never complete a datagram must not keep the caller here.
    long segmentBudget = (long) MAX_SEGMENT_COUNT * limit;
    while (segmentBudget > 0 && deliveredCount < limit) {
      int batchSize = limit - deliveredCount;
      if (endpoint.receive(segmentHandler, batchSize) < batchSize) {
        break;
      }
      segmentBudget -= batchSize;
    }
    return deliveredCount;
  }

  @Override
  public Waker getWaker() {
    return endpoint.getWaker();
  }

  @Override
  public void close() {
    endpoint.close();
  }

  private void onDatagram(InetSocketAddress source, DirectBuffer buffer, int length) {
    if (!isValidSegment(buffer, length)) {
      deliveredCount++;
      handler.onDatagram(source, buffer, length); // It counts a damaged segment as malformed.
      return;
    }
    Assembly assembly = findOrAddAssembly(source, buffer.getInt(ID_OFFSET));
    assembly.bytes.putBytes(
        buffer.getChar(POSITION_OFFSET), buffer, HEADER_LENGTH, length - HEADER_LENGTH);
    assembly.segmentMask |= 1L << buffer.getByte(INDEX_OFFSET);
    if (assembly.segmentMask == (1L << buffer.getByte(COUNT_OFFSET)) - 1) {
      assemblies.remove(assemblies.lastIndexOf(assembly));
      freeAssemblies.add(assembly);
      deliveredCount++;
      handler.onDatagram(source, assembly.bytes, buffer.getChar(LENGTH_OFFSET));
    }
  }

  private static boolean isValidSegment(DirectBuffer buffer, int length) {
    return length > HEADER_LENGTH
        && buffer.getShort(0) == MAGIC
        && buffer.getByte(INDEX_OFFSET) >= 0
        && buffer.getByte(INDEX_OFFSET) < buffer.getByte(COUNT_OFFSET)
        && buffer.getByte(COUNT_OFFSET) <= MAX_SEGMENT_COUNT
        && buffer.getChar(POSITION_OFFSET) + length - HEADER_LENGTH <= buffer.getChar(LENGTH_OFFSET)
        && buffer.getChar(LENGTH_OFFSET) <= MAX_DATAGRAM_LENGTH;
  }

  private Assembly findOrAddAssembly(InetSocketAddress source, int datagramId) {
    for (int index = assemblies.size() - 1; index >= 0; index--) {
      Assembly assembly = assemblies.get(index);
      if (assembly.datagramId == datagramId && source.equals(assembly.source)) {
        return assembly;
      }
    }
    Assembly assembly =
        assemblies.size() == MAX_ASSEMBLY_COUNT
            ? assemblies.removeFirst()
            : freeAssemblies.pollLast();
    if (assembly == null) {
      assembly = new Assembly();
    }
    assembly.source = source;
    assembly.datagramId = datagramId;
    assembly.segmentMask = 0;
    assemblies.add(assembly);
    return assembly;
  }
}
