package io.stategrid.internal.store;

import static org.agrona.UnsafeApi.getLong;
import static org.agrona.UnsafeApi.putLong;

import java.util.BitSet;
import java.util.function.LongConsumer;
import org.agrona.BitUtil;

/**
 * Constant-time allocator over one address range, with segregated free lists and immediate
 * coalescing, as in TLSF. Single thread. Unlike {@code malloc} it never unmaps memory, which
 * lock-free readers rely on.
 *
 * <pre>
 * used block: | length + flags i64 | content ...                               |
 * free block: | length + flags i64 | next i64 | previous i64 | ... | length i64 |
 * </pre>
 */
final class BlockAllocator {
  private static final long FREE = 1;
  private static final long PREVIOUS_FREE = 2;
  private static final long LENGTH_MASK = -Long.BYTES;
  private static final int HEADER_LENGTH = 8;
  private static final int NEXT_OFFSET = 8;
  private static final int PREVIOUS_OFFSET = 16;
  private static final int MIN_BLOCK_LENGTH = 32;
  private static final long NONE = 0;

  /** Each power of two is divided into 16 bins. */
  private static final int SUBDIVISION_BITS = 4;

  private final long start;
  private final long end;
  private final LongConsumer growthHandler;
  private final long[] binHeads;
  private final BitSet nonEmptyBins;

  /** The start of the range that no block covers. The block before it is never free. */
  private long top;

  private long allocatedLength;

  /** Calls {@code growthHandler} with a new used length before it touches the added range. */
  BlockAllocator(long start, long length, LongConsumer growthHandler) {
    this.growthHandler = growthHandler;
    this.start = start;
    end = start + length;
    top = start;
    binHeads = new long[getBin(length) + 1];
    nonEmptyBins = new BitSet(binHeads.length);
  }

  /** Returns the 8-byte aligned address of {@code length} bytes with unspecified content. */
  long allocate(long length) {
    long blockLength = Math.max(MIN_BLOCK_LENGTH, BitUtil.align(length + HEADER_LENGTH, 8L));
    long block = findFreeBlock(blockLength);
    if (block == NONE) {
      if (blockLength > end - top) {
        throw new IllegalStateException(
            "cannot allocate length="
                + length
                + ": the pool is full at "
                + (end - start)
                + " bytes. The member holds more rows than one process can; add hosts, or limit its"
                + " copied_tables");
      }
      growthHandler.accept(top + blockLength - start);
      block = top;
      top += blockLength;
    } else {
      long freeLength = unlinkBlock(block);
      if (freeLength - blockLength >= MIN_BLOCK_LENGTH) {
        linkBlock(block + blockLength, freeLength - blockLength);
      } else {
        blockLength = freeLength;
        putLong(block + blockLength, getLong(block + blockLength) & ~PREVIOUS_FREE);
      }
    }
    putLong(block, blockLength);
    allocatedLength += blockLength;
    return block + HEADER_LENGTH;
  }

  /** Frees an {@code address} that {@link #allocate} returned. */
  void free(long address) {
    long block = address - HEADER_LENGTH;
    long header = getLong(block);
    long next = block + (header & LENGTH_MASK);
    allocatedLength -= next - block;
    if ((header & PREVIOUS_FREE) != 0) {
      block -= unlinkBlock(block - getLong(block - Long.BYTES));
    }
    if (next == top) {
      top = block;
      return;
    }
    if ((getLong(next) & FREE) != 0) {
      next += unlinkBlock(next);
    }
    linkBlock(block, next - block);
    putLong(next, getLong(next) | PREVIOUS_FREE);
  }

  /** Returns the total length of the used blocks. */
  long getAllocatedLength() {
    return allocatedLength;
  }

  /** Returns the length of the range from the first block to the last used block. */
  long getUsedLength() {
    return top - start;
  }

  private long findFreeBlock(long blockLength) {
    int bin = getBin(blockLength);
    long head = bin < binHeads.length ? binHeads[bin] : NONE;
    if (head != NONE && (getLong(head) & LENGTH_MASK) >= blockLength) {
      return head;
    }
    int largerBin = nonEmptyBins.nextSetBit(bin + 1);
    return largerBin < 0 ? NONE : binHeads[largerBin];
  }

  private void linkBlock(long block, long blockLength) {
    int bin = getBin(blockLength);
    long next = binHeads[bin];
    putLong(block, blockLength | FREE);
    putLong(block + NEXT_OFFSET, next);
    putLong(block + PREVIOUS_OFFSET, NONE);
    putLong(block + blockLength - Long.BYTES, blockLength);
    if (next != NONE) {
      putLong(next + PREVIOUS_OFFSET, block);
    }
    binHeads[bin] = block;
    nonEmptyBins.set(bin);
  }

  /** Removes a free block from its bin and returns its length. */
  private long unlinkBlock(long block) {
    long blockLength = getLong(block) & LENGTH_MASK;
    long next = getLong(block + NEXT_OFFSET);
    long previous = getLong(block + PREVIOUS_OFFSET);
    if (next != NONE) {
      putLong(next + PREVIOUS_OFFSET, previous);
    }
    if (previous != NONE) {
      putLong(previous + NEXT_OFFSET, next);
    } else {
      int bin = getBin(blockLength);
      binHeads[bin] = next;
      nonEmptyBins.set(bin, next != NONE);
    }
    return blockLength;
  }

  private static int getBin(long blockLength) {
    int shift = Long.SIZE - 1 - Long.numberOfLeadingZeros(blockLength) - SUBDIVISION_BITS;
    return ((shift - 2) << SUBDIVISION_BITS) + (int) (blockLength >>> shift);
  }
}
