package io.stategrid.internal.store;

import static org.agrona.UnsafeApi.getByte;
import static org.agrona.UnsafeApi.getLong;
import static org.agrona.UnsafeApi.getLongUnaligned;
import static org.agrona.UnsafeApi.putByte;
import static org.agrona.UnsafeApi.putLong;

import org.agrona.BitUtil;
import org.agrona.BufferUtil;
import org.agrona.UnsafeApi;

/**
 * Lossless codec of the records of a {@link PackedBlock}. A record is a row's difference from a
 * <em>template</em>, a copy of an earlier row of its block, so it decodes without its neighbors.
 * The format never leaves the process. One instance serves a pool's writer thread.
 *
 * <pre>
 * template: | longKey i64 | keyLength u8 | valueLength u8 | key | residuals of the value |
 * record:   | template u8 | form varint | with HAS_LENGTHS: keyLength u8, valueLength u8 |
 *           | version - baseVersion varint | routing key slot u8, or NO_SLOT and a varint |
 *           | longKey - template's varint, or the key after the common prefix | value runs |
 * form, from bit 0: | {@link KeyAlphabet} (3) | HAS_LENGTHS | length of the common prefix |
 * run:      | from bit 0: count (3), IS_LAST_RUN, skipped count (4) | residual u8 x count |
 * </pre>
 *
 * <p>A <em>residual</em> is a value's byte, inverted if the previous byte is negative, so that the
 * high bytes of small integers of either sign are 0. Runs hold those that the template lacks.
 */
final class PackedRowCodec {
  static final int MAX_VALUE_LENGTH = 0xFF;

  /** The length of a table's hash set of routing keys, in which 0 marks a free slot. */
  static final int ROUTING_KEYS_LENGTH = 0xFF * Long.BYTES;

  private static final int NO_SLOT = 0xFF;
  private static final int MAX_PROBE_COUNT = 8;

  private static final int TEMPLATE_UNIT = 16;
  private static final int TEMPLATE_NUMBER_MASK = 0x7F;
  private static final int KEY_LENGTH_OFFSET = 8;
  private static final int VALUE_LENGTH_OFFSET = 9;
  private static final int KEY_OFFSET = 10;

  /** A key that ends in this many digits is likely to be a counter behind a constant prefix. */
  private static final int COUNTER_LENGTH = 5;

  private static final int HAS_LENGTHS = 1 << KeyAlphabet.CODE_BITS;
  private static final int PREFIX_SHIFT = KeyAlphabet.CODE_BITS + 1;
  private static final int MAX_RUN_LENGTH = 7;
  private static final int IS_LAST_RUN = 8;
  private static final int SKIP_SHIFT = 4;
  private static final int MAX_SKIP_LENGTH = 15;

  /** The longest record and template of a row, without its key and value. */
  private static final int MAX_OVERHEAD = 40 + KEY_OFFSET + Long.BYTES + TEMPLATE_UNIT;

  private final int blockLength;
  private final RowData decodedRow = new RowData();
  private final RowData writtenRow = new RowData();
  private final byte[] residuals = new byte[MAX_VALUE_LENGTH];
  private long decodedRoutingKey;
  private long address;

  PackedRowCodec(int blockLength) {
    this.blockLength = blockLength;
  }

  /** Returns the most free space that {@link #encodeRecord} takes for a row. */
  static int getMaxLength(int keyLength, int valueLength) {
    return MAX_OVERHEAD + 2 * keyLength + 2 * valueLength + valueLength / 4;
  }

  int getBlockLength() {
    return blockLength;
  }

  /** Returns {@code write} as a row, which is valid until the next call. */
  RowData readWrite(RowWrite write) {
    if (write.keyLength == 0) {
      writtenRow.setKey(write.keyWord);
    } else {
      RowRecord.decodeByteKey(write.buffer, write.valueOffset, write.keyLength, writtenRow);
    }
    writtenRow.setValue(write.buffer, write.valueOffset, Math.max(0, write.valueLength));
    writtenRow.setVersion(write.version);
    return writtenRow;
  }

  /** Writes {@code row} behind the last record of {@code block}, and returns its length. */
  int encodeRecord(long block, long routingKeys, long routingKey, RowData row) {
    int keyLength = row.getKeyLength();
    byte[] key = row.getKeyBytes();
    computeResiduals(row);

    long template = findTemplate(block, row);
    int prefixLength = template == 0 ? 0 : getCommonPrefixLength(template, row);
    KeyAlphabet alphabet = KeyAlphabet.select(key, prefixLength, keyLength);
    if (template == 0
        || (isTemplateUseful(template, row, alphabet) && hasTemplateSpace(block, row))) {
      template = addTemplate(block, row);
      prefixLength = keyLength;
    }

    long start = block + PackedBlock.getRecordsEnd(block);
    int lengthsFlag = hasSameLengths(template, row) ? 0 : HAS_LENGTHS;
    address = start;
    writeByte((int) (block + blockLength - template) / TEMPLATE_UNIT);
    writeVarint(prefixLength << PREFIX_SHIFT | lengthsFlag | alphabet.getCode());
    if (lengthsFlag != 0) {
      writeByte(keyLength);
      writeByte(row.getValueLength());
    }
    writeSignedVarint(row.getVersion() - PackedBlock.getBaseVersion(block));
    writeRoutingKey(routingKeys, routingKey);
    if (keyLength == 0) {
      writeSignedVarint(row.getLongKey() - getLong(template));
    } else {
      address = alphabet.encode(key, prefixLength, keyLength, address);
    }
    writeRuns(template, row.getValueLength());
    return (int) (address - start);
  }

  /** Fills in {@link #getDecodedRow} and its routing key, and returns the record's length. */
  int decodeRecord(long block, long routingKeys, int recordOffset) {
    address = block + recordOffset;
    long template =
        block + blockLength - (long) (readByte() & TEMPLATE_NUMBER_MASK) * TEMPLATE_UNIT;
    int form = (int) readVarint();
    int keyLength = (form & HAS_LENGTHS) != 0 ? readByte() : getKeyLength(template);
    int valueLength = (form & HAS_LENGTHS) != 0 ? readByte() : getValueLength(template);
    decodedRow.setVersion(PackedBlock.getBaseVersion(block) + readSignedVarint());
    int slot = readByte();
    decodedRoutingKey =
        slot == NO_SLOT ? readSignedVarint() : getLong(routingKeys + (long) slot * Long.BYTES);

    if (keyLength == 0) {
      decodedRow.setKey(getLong(template) + readSignedVarint());
    } else {
      byte[] key = decodedRow.prepareByteKey(keyLength);
      int prefixLength = form >>> PREFIX_SHIFT;
      UnsafeApi.copyMemory(
          null, template + KEY_OFFSET, key, BufferUtil.ARRAY_BASE_OFFSET, prefixLength);
      address =
          KeyAlphabet.ofCode(form & (HAS_LENGTHS - 1))
              .decode(address, key, prefixLength, keyLength);
    }
    readRuns(template, valueLength);
    return (int) (address - block) - recordOffset;
  }

  /** Returns the key, value and version of the last decoded record. */
  RowData getDecodedRow() {
    return decodedRow;
  }

  long getDecodedRoutingKey() {
    return decodedRoutingKey;
  }

  /** Returns the template that saves the most bytes, or 0 if the block has none. */
  private long findTemplate(long block, RowData row) {
    long bestTemplate = 0;
    int bestScore = -1;
    long end = block + blockLength;
    for (long template = end - PackedBlock.getTemplatesLength(block); template < end; ) {
      // The two bytes of the lengths are worth four digits.
      int score = getCommonPrefixLength(template, row) + (hasSameLengths(template, row) ? 4 : 0);
      if (score > bestScore) {
        bestScore = score;
        bestTemplate = template;
      }
      template += getTemplateLength(getKeyLength(template), getValueLength(template));
    }
    return bestTemplate;
  }

  /** Returns whether later rows are likely to be closer to {@code row} than to the template. */
  private static boolean isTemplateUseful(long template, RowData row, KeyAlphabet alphabet) {
    int counterOffset = Math.max(0, row.getKeyLength() - COUNTER_LENGTH);
    return !hasSameLengths(template, row)
        || (!alphabet.hasFourBitSymbols()
            && KeyAlphabet.select(row.getKeyBytes(), counterOffset, row.getKeyLength())
                .hasFourBitSymbols());
  }

  private boolean hasTemplateSpace(long block, RowData row) {
    return PackedBlock.getTemplatesLength(block)
            + getTemplateLength(row.getKeyLength(), row.getValueLength())
        <= Math.min(blockLength / 4, TEMPLATE_NUMBER_MASK * TEMPLATE_UNIT);
  }

  private long addTemplate(long block, RowData row) {
    int keyLength = row.getKeyLength();
    int valueLength = row.getValueLength();
    int length = PackedBlock.getTemplatesLength(block) + getTemplateLength(keyLength, valueLength);
    PackedBlock.setTemplatesLength(block, length);

    long template = block + blockLength - length;
    long arrayOffset = BufferUtil.ARRAY_BASE_OFFSET;
    putLong(template, row.getLongKey());
    putByte(template + KEY_LENGTH_OFFSET, (byte) keyLength);
    putByte(template + VALUE_LENGTH_OFFSET, (byte) valueLength);
    UnsafeApi.copyMemory(row.getKeyBytes(), arrayOffset, null, template + KEY_OFFSET, keyLength);
    UnsafeApi.copyMemory(residuals, arrayOffset, null, getResiduals(template), valueLength);
    return template;
  }

  private static int getCommonPrefixLength(long template, RowData row) {
    int maxLength = Math.min(getKeyLength(template), row.getKeyLength());
    for (int offset = 0; offset < maxLength; offset += Long.BYTES) {
      long word = getLongUnaligned(null, template + KEY_OFFSET + offset);
      long difference = word ^ Words.getWord(row.getKeyBytes(), offset);
      if (difference != 0) {
        return Math.min(maxLength, offset + Long.numberOfTrailingZeros(difference) / Byte.SIZE);
      }
    }
    return maxLength;
  }

  private void writeRoutingKey(long routingKeys, long routingKey) {
    int home = (int) (KeyHash.hashRoutingKey(routingKey, 0) >>> 40) % (NO_SLOT - MAX_PROBE_COUNT);
    for (int slot = home; routingKey != 0 && slot < home + MAX_PROBE_COUNT; slot++) {
      long slotAddress = routingKeys + (long) slot * Long.BYTES;
      if (getLong(slotAddress) == 0) {
        putLong(slotAddress, routingKey);
      }
      if (getLong(slotAddress) == routingKey) {
        writeByte(slot);
        return;
      }
    }
    writeByte(NO_SLOT);
    writeSignedVarint(routingKey);
  }

  private void computeResiduals(RowData row) {
    byte[] value = row.getValueBytes();
    int previous = 0;
    for (int index = 0; index < row.getValueLength(); index++) {
      residuals[index] = (byte) (value[index] ^ previous >> 7);
      previous = value[index];
    }
  }

  private void writeRuns(long template, int valueLength) {
    long templateResiduals = getResiduals(template);
    int commonLength = Math.min(valueLength, getValueLength(template));
    long run = address++;
    int runHeader = 0;
    int runEnd = 0;
    for (int index = 0; index < valueLength; index++) {
      if (index < commonLength && residuals[index] == getByte(templateResiduals + index)) {
        continue;
      }
      int skipLength = index - runEnd;
      if (runEnd > 0 && (skipLength > 0 || (runHeader & MAX_RUN_LENGTH) == MAX_RUN_LENGTH)) {
        putByte(run, (byte) runHeader);
        run = address++;
        runHeader = 0;
      }
      for (; skipLength > MAX_SKIP_LENGTH; skipLength -= MAX_SKIP_LENGTH) {
        putByte(run, (byte) (MAX_SKIP_LENGTH << SKIP_SHIFT));
        run = address++;
      }
      runHeader += (skipLength << SKIP_SHIFT) + 1;
      writeByte(residuals[index]);
      runEnd = index + 1;
    }
    putByte(run, (byte) (runHeader | IS_LAST_RUN));
  }

  private void readRuns(long template, int valueLength) {
    decodedRow.setPresent(true);
    decodedRow.setValueLength(valueLength);
    byte[] value = decodedRow.getValueBytes();
    int commonLength = Math.min(valueLength, getValueLength(template));
    UnsafeApi.copyMemory(
        null, getResiduals(template), value, BufferUtil.ARRAY_BASE_OFFSET, commonLength);

    for (int index = 0, runHeader = 0; (runHeader & IS_LAST_RUN) == 0; ) {
      runHeader = readByte();
      index += runHeader >>> SKIP_SHIFT;
      for (int count = runHeader & MAX_RUN_LENGTH; count > 0; count--) {
        value[index++] = (byte) readByte();
      }
    }
    for (int index = 1; index < valueLength; index++) {
      value[index] ^= (byte) (value[index - 1] >> 7);
    }
  }

  private static boolean hasSameLengths(long template, RowData row) {
    return getKeyLength(template) == row.getKeyLength()
        && getValueLength(template) == row.getValueLength();
  }

  private static int getTemplateLength(int keyLength, int valueLength) {
    // The key is compared in whole words.
    int contentLength = Math.max(Words.pad(keyLength), keyLength + valueLength);
    return BitUtil.align(KEY_OFFSET + contentLength, TEMPLATE_UNIT);
  }

  private static int getKeyLength(long template) {
    return getByte(template + KEY_LENGTH_OFFSET) & 0xFF;
  }

  private static int getValueLength(long template) {
    return getByte(template + VALUE_LENGTH_OFFSET) & 0xFF;
  }

  private static long getResiduals(long template) {
    return template + KEY_OFFSET + getKeyLength(template);
  }

  private void writeByte(int value) {
    putByte(address++, (byte) value);
  }

  private int readByte() {
    return getByte(address++) & 0xFF;
  }

  private void writeVarint(long value) {
    long remainder = value;
    for (; (remainder & ~0x7FL) != 0; remainder >>>= 7) {
      writeByte((int) remainder | 0x80);
    }
    writeByte((int) remainder);
  }

  private long readVarint() {
    long value = 0;
    for (int shift = 0, next = 0x80; next >= 0x80; shift += 7) {
      next = readByte();
      value |= (next & 0x7FL) << shift;
    }
    return value;
  }

  private void writeSignedVarint(long value) {
    writeVarint(value << 1 ^ value >> 63);
  }

  private long readSignedVarint() {
    long value = readVarint();
    return value >>> 1 ^ -(value & 1);
  }
}
