package io.stategrid.internal.cluster;

import io.stategrid.internal.cluster.FragmentedMessage.Fragment;
import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the fragments that were sent or received lately, and assembles messages from them. The
 * receiver requests what it lacks, a few fragments at a time, so that a message of any length fits
 * into the kernel's default socket buffers.
 */
final class FragmentStore {
  /** The newest incomplete message of one type and fragment length from one sender. */
  private static final class Assembly {
    final long source;
    FragmentedMessage message;
    int nextIndex;
    int stallCount;

    Assembly(long source, FragmentedMessage message) {
      this.source = source;
      this.message = message;
    }
  }

  private static final int WINDOW_FRAGMENT_COUNT = 2;
  private static final int MAX_ASSEMBLY_COUNT = 32;
  private static final int MIN_CAPACITY = 64;
  private static final int STORED_MESSAGE_COUNT = 4;
  private static final int MAX_RETRY_INTERVAL_COUNT = 8;

  /** The least recently used comes first. */
  private final SequencedMap<Long, byte[]> fragments = new LinkedHashMap<>(16, 0.75f, true);

  private final ArrayDeque<Assembly> assemblies = new ArrayDeque<>();
  private int capacity = MIN_CAPACITY;

  byte @Nullable [] findFragment(long checksum) {
    return fragments.get(checksum);
  }

  /** Keeps the fragments of a message that is sent. */
  void storeFragments(List<Fragment> sent) {
    ensureCapacity(sent.size());
    sent.forEach(this::storeFragment);
  }

  /** Returns the message if all its fragments are stored, and otherwise requests some. */
  byte @Nullable [] onManifest(long source, FragmentedMessage message, LongConsumer requester) {
    ensureCapacity(message.checksums().size());
    Assembly assembly = getAssembly(source, message);
    assembly.message = message;
    byte[] bytes = tryAssemble(assembly);
    // Senders repeat their messages. Without progress, the requests are repeated ever more rarely.
    if (bytes == null
        && (Integer.bitCount(++assembly.stallCount) == 1
            || assembly.stallCount % MAX_RETRY_INTERVAL_COUNT == 0)) {
      assembly.nextIndex = 0;
      requestFragments(assembly, WINDOW_FRAGMENT_COUNT, requester);
    }
    return bytes;
  }

  /** Returns a message that {@code fragment} completes, and otherwise requests the next one. */
  byte @Nullable [] onFragment(long source, Fragment fragment, LongConsumer requester) {
    if (!storeFragment(fragment)) {
      return null;
    }
    for (Assembly assembly : assemblies) {
      if (assembly.source == source && assembly.message.checksums().contains(fragment.checksum())) {
        assembly.stallCount = 2;
        byte[] bytes = tryAssemble(assembly);
        if (bytes == null) {
          requestFragments(assembly, 1, requester);
        }
        return bytes;
      }
    }
    return null;
  }

  private void ensureCapacity(int fragmentCount) {
    capacity = Math.max(capacity, STORED_MESSAGE_COUNT * fragmentCount);
  }

  /** Returns whether the fragment is new. */
  private boolean storeFragment(Fragment fragment) {
    boolean isNew = fragments.put(fragment.checksum(), fragment.bytes()) == null;
    if (fragments.size() > capacity) {
      fragments.pollFirstEntry();
    }
    return isNew;
  }

  private Assembly getAssembly(long source, FragmentedMessage message) {
    for (Assembly assembly : assemblies) {
      if (assembly.source == source
          && assembly.message.head()[0] == message.head()[0]
          && assembly.message.fragmentLength() == message.fragmentLength()) {
        return assembly;
      }
    }
    if (assemblies.size() == MAX_ASSEMBLY_COUNT) {
      assemblies.removeFirst();
    }
    assemblies.addLast(new Assembly(source, message));
    return assemblies.getLast();
  }

  private byte @Nullable [] tryAssemble(Assembly assembly) {
    List<byte[]> parts =
        assembly.message.checksums().stream().map(fragments::get).filter(Objects::nonNull).toList();
    if (parts.size() < assembly.message.checksums().size()) {
      return null;
    }
    assemblies.remove(assembly);
    ByteArrayOutputStream bytes =
        new ByteArrayOutputStream((parts.size() + 1) * assembly.message.fragmentLength());
    bytes.writeBytes(assembly.message.head());
    parts.forEach(bytes::writeBytes);
    return bytes.toByteArray();
  }

  private void requestFragments(Assembly assembly, int maxCount, LongConsumer requester) {
    List<Long> checksums = assembly.message.checksums();
    for (int count = 0; count < maxCount && assembly.nextIndex < checksums.size(); ) {
      long checksum = checksums.get(assembly.nextIndex++);
      if (!fragments.containsKey(checksum)) {
        requester.accept(checksum);
        count++;
      }
    }
  }
}
