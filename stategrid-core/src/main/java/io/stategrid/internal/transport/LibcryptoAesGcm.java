package io.stategrid.internal.transport;

import static io.stategrid.internal.transport.Libcrypto.linkFunction;
import static io.stategrid.internal.transport.Libcrypto.requireSuccess;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.stategrid.internal.platform.DatagramEndpoint;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandleProxies;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.function.Consumer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The implementation of OpenSSL, which allocates nothing on the heap; see
 * journal/decisions/transport.md.
 */
final class LibcryptoAesGcm implements AesGcm {
  private static final int CONTROL_GET_TAG = 0x10;
  private static final int CONTROL_SET_TAG = 0x11;

  // The layout of the arguments. The key is in the data area while it is set.
  private static final int NONCE_OFFSET = 0;
  private static final int OUTPUT_LENGTH_OFFSET = 32;
  private static final int DATA_OFFSET = 64;

  /** Linked at the first use, which follows {@link Libcrypto#isAvailable}. Pointers are longs. */
  private static final class Functions {
    static final MethodHandle GET_CIPHER = linkFunction("EVP_aes_256_gcm", JAVA_LONG);
    static final MethodHandle NEW_CONTEXT = linkFunction("EVP_CIPHER_CTX_new", JAVA_LONG);
    static final MethodHandle RESET_CONTEXT = linkFunction("EVP_CIPHER_CTX_reset", null, JAVA_LONG);

    /** A lambda would keep the library's class loader reachable from the cleaner. */
    @SuppressWarnings("unchecked")
    static final Consumer<MemorySegment> FREE_CONTEXT =
        MethodHandleProxies.asInterfaceInstance(
            Consumer.class, linkFunction("EVP_CIPHER_CTX_free", null, ADDRESS));

    static final MethodHandle INIT =
        linkFunction(
            "EVP_CipherInit_ex",
            JAVA_INT,
            JAVA_LONG,
            JAVA_LONG,
            JAVA_LONG,
            JAVA_LONG,
            JAVA_LONG,
            JAVA_INT);
    static final MethodHandle UPDATE =
        linkFunction(
            "EVP_CipherUpdate", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT);
    static final MethodHandle FINAL =
        linkFunction("EVP_CipherFinal_ex", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG);
    static final MethodHandle CONTROL =
        linkFunction("EVP_CIPHER_CTX_ctrl", JAVA_INT, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_LONG);
  }

  private final UnsafeBuffer arguments;
  private final long context;

  /** An automatic arena frees the context with the JDK's cleaner; another would start a thread. */
  @SuppressWarnings("UnusedVariable")
  private final MemorySegment contextSegment;

  private LibcryptoAesGcm(byte[] key, UnsafeBuffer arguments) throws GeneralSecurityException {
    this.arguments = arguments;
    arguments.putBytes(DATA_OFFSET, key);
    try {
      long newContext = (long) Functions.NEW_CONTEXT.invokeExact();
      requireSuccess("EVP_CIPHER_CTX_new", newContext == 0 ? 0 : 1);
      context = newContext;
      contextSegment =
          MemorySegment.ofAddress(newContext).reinterpret(Arena.ofAuto(), Functions.FREE_CONTEXT);
      long cipher = (long) Functions.GET_CIPHER.invokeExact();
      long keyAddress = arguments.addressOffset() + DATA_OFFSET;
      requireSuccess(
          "EVP_CipherInit_ex",
          (int) Functions.INIT.invokeExact(context, cipher, 0L, keyAddress, 0L, 1));
    } catch (Throwable cause) {
      throw new GeneralSecurityException("libcrypto has no AES-256-GCM", cause);
    }
  }

  /** The ciphers of one factory share their argument buffer. */
  static Factory createFactory() {
    UnsafeBuffer arguments =
        new UnsafeBuffer(
            ByteBuffer.allocateDirect(DATA_OFFSET + DatagramEndpoint.MAX_DATAGRAM_LENGTH));
    return key -> new LibcryptoAesGcm(key, arguments);
  }

  @Override
  public void encrypt(byte[] associatedData, byte[] bytes, int offset, int limit)
      throws GeneralSecurityException {
    int length = limit - offset;
    arguments.checkLimit(DATA_OFFSET + length + TAG_LENGTH);
    arguments.putBytes(DATA_OFFSET, bytes, offset, length);
    requireSuccess("EVP_CipherFinal_ex", applyCipher(true, associatedData, length));
    arguments.getBytes(DATA_OFFSET, bytes, offset, length + TAG_LENGTH);
  }

  @Override
  public boolean decrypt(byte[] associatedData, byte[] bytes, int offset, int limit)
      throws GeneralSecurityException {
    int length = limit - offset - TAG_LENGTH;
    arguments.putBytes(DATA_OFFSET, bytes, offset, limit - offset);
    if (length < 0 || applyCipher(false, associatedData, length) != 1) {
      return false;
    }
    arguments.getBytes(DATA_OFFSET, bytes, offset, length);
    return true;
  }

  @Override
  public void close() {
    try {
      resetContext(context);
    } finally {
      Reference.reachabilityFence(this);
    }
  }

  /** Processes the data area, where the tag follows the text. Returns 1 for success. */
  private int applyCipher(boolean isEncryption, byte[] associatedData, int length)
      throws GeneralSecurityException {
    arguments.putBytes(NONCE_OFFSET, associatedData);
    long nonce = arguments.addressOffset() + NONCE_OFFSET;
    long outputLength = arguments.addressOffset() + OUTPUT_LENGTH_OFFSET;
    long data = arguments.addressOffset() + DATA_OFFSET;
    long tag = data + length;
    int direction = isEncryption ? 1 : 0;
    try {
      requireSuccess(
          "EVP_CipherInit_ex",
          (int) Functions.INIT.invokeExact(context, 0L, 0L, 0L, nonce, direction));
      requireSuccess(
          "EVP_CipherUpdate",
          (int)
              Functions.UPDATE.invokeExact(
                  context, 0L, outputLength, nonce, ASSOCIATED_DATA_LENGTH));
      requireSuccess(
          "EVP_CipherUpdate",
          (int) Functions.UPDATE.invokeExact(context, data, outputLength, data, length));
      if (!isEncryption) {
        transferTag(CONTROL_SET_TAG, tag);
      }
      int result = (int) Functions.FINAL.invokeExact(context, tag, outputLength);
      if (isEncryption) {
        transferTag(CONTROL_GET_TAG, tag);
      }
      return result;
    } catch (Throwable cause) {
      throw new GeneralSecurityException("libcrypto failed for length=" + length, cause);
    } finally {
      Reference.reachabilityFence(this);
    }
  }

  private void transferTag(int operation, long tag) throws Throwable {
    requireSuccess(
        "EVP_CIPHER_CTX_ctrl",
        (int) Functions.CONTROL.invokeExact(context, operation, TAG_LENGTH, tag));
  }

  private static void resetContext(long context) {
    try {
      Functions.RESET_CONTEXT.invokeExact(context);
    } catch (Throwable cause) {
      throw new IllegalStateException("EVP_CIPHER_CTX_reset failed", cause);
    }
  }
}
