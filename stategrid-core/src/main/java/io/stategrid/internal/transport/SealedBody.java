package io.stategrid.internal.transport;

import java.util.ArrayList;
import java.util.List;

/** A body that has been cut into slices, each sealed once for all targets. */
final class SealedBody {
  private final List<BufferPool.Buffer> slices = new ArrayList<>();
  private final BufferPool pool;
  private final DatagramWriter datagrams;
  private final int tagLength;
  private long firstSequence;
  private int sliceLength;
  private int length;

  SealedBody(BufferPool pool, DatagramWriter datagrams, int tagLength) {
    this.pool = pool;
    this.datagrams = datagrams;
    this.tagLength = tagLength;
  }

  /** Seals {@code body} in slices that fit datagrams of {@code maxDatagramLength}. */
  void seal(FrameBuffer body, int maxDatagramLength) {
    length = body.getLength();
    sliceLength = datagrams.getSegmentCapacity(maxDatagramLength) - tagLength;
    for (int offset = 0; offset < length; offset += sliceLength) {
      int textLength = Math.min(sliceLength, length - offset);
      BufferPool.Buffer slice = pool.acquire(textLength + tagLength);
      System.arraycopy(body.getBytes(), offset, slice.bytes, 0, textLength);
      firstSequence = datagrams.sealSlice(slice.bytes, textLength) - slices.size();
      slices.add(slice);
    }
  }

  /** Returns the length of the plain text; 0 if no body is sealed. */
  int getLength() {
    return length;
  }

  int getSliceCount() {
    return slices.size();
  }

  /** Gives {@code segment} a reference to a slice. */
  void attachSlice(int index, Segment segment) {
    segment.body = slices.get(index).retain();
    segment.bodyLength = Math.min(sliceLength, length - index * sliceLength) + tagLength;
    segment.bodySequence = firstSequence + index;
  }

  void clear() {
    for (int index = 0; index < slices.size(); index++) {
      slices.get(index).release();
    }
    slices.clear();
    length = 0;
  }
}
