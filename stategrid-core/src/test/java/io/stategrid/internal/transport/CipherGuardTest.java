package io.stategrid.internal.transport;

import static io.stategrid.internal.transport.CipherGuard.SECTIONS_PER_KEY;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import javax.crypto.Cipher;
import javax.crypto.KDF;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.HKDFParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CipherGuardTest {
  private static final String SECRET = "a secret for this test";
  private static final byte[] TEXT = "section".getBytes(UTF_8);

  private final CipherGuard sender = new CipherGuard(SECRET, "test", 7, AesGcm.createFactory());
  private final CipherGuard receiver =
      new CipherGuard(SECRET, "test", 8, this::createCountedCipher);
  private int createdCipherCount;

  @Test
  void changesItsKeyAtIntervalsAndOpensSectionsInAnyOrder() throws GeneralSecurityException {
    long[] sequences = {1, SECTIONS_PER_KEY, SECTIONS_PER_KEY - 1, 9 * SECTIONS_PER_KEY + 1, 2};
    long[] generations = {0, 1, 0, 9, 0};
    for (int index = 0; index < sequences.length; index++) {
      byte[] bytes = sealText(sender, Section.HEAD, sequences[index]);
      assertArrayEquals(encryptText(generations[index], sequences[index]), bytes);
      DirectBuffer opened = openSection(Section.HEAD, 7, sequences[index], bytes);
      assertNotNull(opened);
      assertEquals("section", opened.getStringWithoutLengthUtf8(0, TEXT.length));
    }
  }

  @Test
  void headsAndBodiesDoNotAuthenticateAsEachOther() {
    byte[] body = sealText(sender, Section.BODY, 1);
    byte[] head = sealText(sender, Section.HEAD, 2);
    assertNull(openSection(Section.HEAD, 7, 1, body));
    assertNull(openSection(Section.BODY, 7, 2, head));
    assertNotNull(openSection(Section.BODY, 7, 1, body));
    assertNotNull(openSection(Section.HEAD, 7, 2, head));
  }

  @Test
  void keepsCachedCipherAfterUnauthenticatedOrReplayedSection() {
    byte[] replayed = sealText(sender, Section.HEAD, 1);
    long sequence = 4 * SECTIONS_PER_KEY;
    byte[] current = sealText(sender, Section.HEAD, sequence);
    assertNotNull(openSection(Section.HEAD, 7, sequence, current));
    for (long generation = -2; generation < 8; generation++) {
      assertNull(openSection(Section.HEAD, 7, generation * SECTIONS_PER_KEY + 5, current));
    }
    assertNotNull(openSection(Section.HEAD, 7, 1, replayed));

    createdCipherCount = 0;
    assertNotNull(openSection(Section.HEAD, 7, sequence, current));
    assertEquals(0, createdCipherCount);
  }

  @Test
  void refusesReplayFromSourceThatWasEvicted() {
    byte[] command = sealText(sender, Section.HEAD, 5);
    assertTrue(acceptHead(7, 5, command));
    AesGcm.Factory factory = AesGcm.createFactory();
    for (long source = 100; source < 100 + CipherGuard.MAX_SOURCE_COUNT; source++) {
      CipherGuard client = new CipherGuard(SECRET, "test", source, factory);
      assertTrue(acceptHead(source, 1, sealText(client, Section.HEAD, 1)));
    }
    assertFalse(acceptHead(7, 5, command));
    assertTrue(acceptHead(7, 6, sealText(sender, Section.HEAD, 6)));
  }

  /** The expected key is from {@code openssl kdf}, with SHA512 and 210,000 iterations of PBKDF2. */
  @Test
  void stretchesSecretWithClusterNameAsSalt() {
    String secret = "ein Geheimnis für diesen Test";
    byte[] expected =
        HexFormat.of().parseHex("eaa7550f3d2209363a35504cf4dc87eacad924993f05fed275ac66e5db0bdeea");
    assertArrayEquals(expected, MasterKeys.getKey(secret, "test"));
    assertArrayEquals(expected, MasterKeys.deriveKey(secret, "test", false));
    assertFalse(Arrays.equals(expected, MasterKeys.getKey(secret, "other")));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 16, 1000, 60_000})
  void bothImplementationsAgreeAndRefuseChangedBytes(int length) throws GeneralSecurityException {
    byte[] key = new byte[32];
    byte[] text = new byte[3 + length + AesGcm.TAG_LENGTH];
    SplittableRandom random = new SplittableRandom(length);
    random.nextBytes(key);
    random.nextBytes(text);
    byte[] context = new byte[AesGcm.ASSOCIATED_DATA_LENGTH];
    random.nextBytes(context);
    byte[] expected = text.clone();
    new JdkAesGcm(key).encrypt(context, expected, 3, 3 + length);

    for (AesGcm cipher : List.of(new JdkAesGcm(key), AesGcm.createFactory().createCipher(key))) {
      byte[] bytes = text.clone();
      cipher.encrypt(context, bytes, 3, 3 + length);
      assertArrayEquals(expected, bytes);

      for (int index : new int[] {0, context.length - 1}) {
        byte[] changed = context.clone();
        changed[index] ^= 1;
        assertFalse(cipher.decrypt(changed, expected.clone(), 3, bytes.length));
      }
      for (int index : new int[] {3, bytes.length - 1}) {
        byte[] changed = expected.clone();
        changed[index] ^= 1;
        assertFalse(cipher.decrypt(context, changed, 3, bytes.length));
      }
      assertTrue(cipher.decrypt(context, bytes, 3, bytes.length));
      assertArrayEquals(Arrays.copyOf(text, 3 + length), Arrays.copyOf(bytes, 3 + length));
    }
  }

  private AesGcm createCountedCipher(byte[] key) throws GeneralSecurityException {
    createdCipherCount++;
    return new JdkAesGcm(key);
  }

  private boolean acceptHead(long source, long sequence, byte[] bytes) {
    assertNotNull(openSection(Section.HEAD, source, sequence, bytes));
    return receiver.acceptSequence(source, sequence);
  }

  private @Nullable DirectBuffer openSection(
      Section section, long source, long sequence, byte[] bytes) {
    return receiver.open(section, source, sequence, new UnsafeBuffer(bytes), 0, bytes.length);
  }

  private static byte[] sealText(CipherGuard guard, Section section, long sequence) {
    byte[] bytes = Arrays.copyOf(TEXT, TEXT.length + guard.getTagLength());
    guard.seal(section, sequence, bytes, 0, TEXT.length);
    return bytes;
  }

  /** Encrypts a head of member 7 as the Javadoc of {@link CipherGuard} specifies. */
  private static byte[] encryptText(long generation, long sequence)
      throws GeneralSecurityException {
    HKDFParameterSpec derivation =
        HKDFParameterSpec.expandOnly(
            new SecretKeySpec(MasterKeys.getKey(SECRET, "test"), "HKDF-PRK"),
            ByteBuffer.allocate(16).putLong(7).putLong(generation).array(),
            32);
    byte[] nonce = ByteBuffer.allocate(12).putLong(sequence).putInt(1).array();
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(
        Cipher.ENCRYPT_MODE,
        KDF.getInstance("HKDF-SHA256").deriveKey("AES", derivation),
        new GCMParameterSpec(128, nonce));
    cipher.updateAAD(
        ByteBuffer.allocate(25)
            .put(nonce)
            .putLong(7)
            .putInt(TEXT.length)
            .put(PacketFormat.VERSION)
            .array());
    return cipher.doFinal(TEXT);
  }
}
