package io.stategrid.internal.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.agrona.UnsafeApi.getByte;
import static org.agrona.UnsafeApi.putByte;

import java.util.stream.IntStream;

/** Lossless codes for the end of a byte key, in ascending order of their bits per character. */
@SuppressWarnings("ImmutableEnumChecker") // The arrays never change.
enum KeyAlphabet {
  LOWER_CASE_UUID("0123456789abcdef", true),
  UPPER_CASE_UUID("0123456789ABCDEF", true),
  LOWER_CASE_HEX("0123456789abcdef", false),
  UPPER_CASE_HEX("0123456789ABCDEF", false),
  PUNCTUATED_DECIMAL("0123456789-.:/_ ", false),
  PUNCTUATED_ALPHANUMERIC(
      "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ-.", false),
  ASCII(listCharacters(128), false),
  BINARY(listCharacters(256), false);

  /** The width of {@link #getCode}. */
  static final int CODE_BITS = 3;

  private static final KeyAlphabet[] VALUES = values();
  private static final int UUID_SET = 0b11;

  /** The distances of a UUID's hyphens from its end. */
  private static final long HYPHEN_DISTANCES = 1L << 13 | 1L << 18 | 1L << 23 | 1L << 28;

  /** By character, the set of the alphabets that have it. */
  private static final byte[] ALPHABET_SETS = new byte[256];

  static {
    for (KeyAlphabet alphabet : VALUES) {
      for (byte character : alphabet.characters) {
        ALPHABET_SETS[character & 0xFF] |= (byte) (1 << alphabet.getCode());
      }
    }
  }

  private final byte[] characters;
  private final byte[] symbols = new byte[256];
  private final int symbolBits;
  private final boolean omitsHyphens;

  KeyAlphabet(String characters, boolean omitsHyphens) {
    this.characters = characters.getBytes(ISO_8859_1);
    this.omitsHyphens = omitsHyphens;
    symbolBits = Integer.numberOfTrailingZeros(characters.length());
    for (int symbol = 0; symbol < characters.length(); symbol++) {
      symbols[characters.charAt(symbol)] = (byte) symbol;
    }
  }

  static KeyAlphabet ofCode(int code) {
    return VALUES[code];
  }

  /** Returns the shortest code of {@code key} from {@code offset} to its {@code keyLength}. */
  static KeyAlphabet select(byte[] key, int offset, int keyLength) {
    int candidates = 0xFF;
    for (int index = offset; index < keyLength; index++) {
      int alphabetSet = ALPHABET_SETS[key[index] & 0xFF];
      if (isHyphenDistance(keyLength - index)) {
        alphabetSet = key[index] == '-' ? alphabetSet | UUID_SET : alphabetSet & ~UUID_SET;
      }
      candidates &= alphabetSet;
    }
    return VALUES[Integer.numberOfTrailingZeros(candidates)];
  }

  @SuppressWarnings("EnumOrdinal") // The code never leaves the process.
  int getCode() {
    return ordinal();
  }

  boolean hasFourBitSymbols() {
    return symbolBits == 4;
  }

  /** Writes the range that {@link #select} has examined, and returns the end address. */
  long encode(byte[] key, int offset, int keyLength, long address) {
    long end = address;
    int bits = 0;
    int bitCount = 0;
    for (int index = offset; index < keyLength; index++) {
      if (omitsHyphens && isHyphenDistance(keyLength - index)) {
        continue;
      }
      bits |= (symbols[key[index] & 0xFF] & 0xFF) << bitCount;
      bitCount += symbolBits;
      if (bitCount >= Byte.SIZE) {
        putByte(end++, (byte) bits);
        bits >>>= Byte.SIZE;
        bitCount -= Byte.SIZE;
      }
    }
    if (bitCount > 0) {
      putByte(end++, (byte) bits);
    }
    return end;
  }

  /** Reverses {@link #encode}, and returns the same end address. */
  long decode(long address, byte[] key, int offset, int keyLength) {
    long end = address;
    int bits = 0;
    int bitCount = 0;
    for (int index = offset; index < keyLength; index++) {
      if (omitsHyphens && isHyphenDistance(keyLength - index)) {
        key[index] = '-';
        continue;
      }
      if (bitCount < symbolBits) {
        bits |= (getByte(end++) & 0xFF) << bitCount;
        bitCount += Byte.SIZE;
      }
      key[index] = characters[bits & (characters.length - 1)];
      bits >>>= symbolBits;
      bitCount -= symbolBits;
    }
    return end;
  }

  private static boolean isHyphenDistance(int distance) {
    return distance < Long.SIZE && (HYPHEN_DISTANCES >>> distance & 1) != 0;
  }

  private static String listCharacters(int characterCount) {
    return new String(IntStream.range(0, characterCount).toArray(), 0, characterCount);
  }
}
