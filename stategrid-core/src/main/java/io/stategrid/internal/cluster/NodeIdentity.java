package io.stategrid.internal.cluster;

import io.stategrid.GridConfig;
import io.stategrid.GridException;
import io.stategrid.internal.consensus.WireFormatException;
import io.stategrid.internal.consensus.WireReader;
import io.stategrid.internal.consensus.WireWriter;
import io.stategrid.internal.logging.MemberLogger;
import io.stategrid.internal.storage.DurableRegister;
import java.lang.System.Logger.Level;
import java.net.InetSocketAddress;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Binds a data directory's node id to the advertised address at which it was drawn (I16).
 *
 * <p>A directory that starts elsewhere may be a copy whose original still runs. It is
 * <em>moved</em>: it takes a new node id, so it displaces nobody. It also answers for its former
 * id, with less weight, until the cluster hears the original or no longer names it. So does a
 * directory that was restored from a copy, at any address.
 *
 * <p>The binding is saved around the voter's state, in the same atomic write:
 *
 * <pre>
 * formatVersion u8 | binding | hasFormer u8 | (binding | isRestored u8, since version 3)?
 *     | length varint | voter state
 *     | startVersion varint (absent once the cluster has named the process)
 * binding: nodeId i64 | configured address, as text | resolved address
 * </pre>
 *
 * <p>Version 1 is the voter's state alone; see {@link ClusterStateMigration}.
 */
public final class NodeIdentity implements DurableRegister {
  private static final int FORMAT_VERSION = 3;
  private static final int OLDEST_FORMAT_VERSION = 1;
  private static final System.Logger LOGGER = MemberLogger.of(NodeIdentity.class);

  /** Two starts have one address if its DNS name or its IP address is the same. */
  private record Binding(long nodeId, String configuredAddress, InetSocketAddress address) {
    static Binding create(long nodeId, InetSocketAddress address) {
      String hostName = address.getHostString().toLowerCase(Locale.ROOT);
      return new Binding(nodeId, hostName + ":" + address.getPort(), address);
    }

    static Binding read(WireReader reader) {
      return new Binding(reader.readLong(), reader.readString(), reader.readAddress());
    }

    void write(WireWriter writer) {
      writer.writeLong(nodeId).writeString(configuredAddress).writeAddress(address);
    }

    boolean isAt(InetSocketAddress other) {
      return address.equals(other) || configuredAddress.equals(create(0, other).configuredAddress);
    }
  }

  private final DurableRegister register;
  private final boolean hasNewNodeId;
  private Binding binding;
  private @Nullable Binding former;

  /** The directory may be older than its former id's last vote, so it never regains that id. */
  private boolean isRestored;

  private byte[] voterState = {};
  private long firstTicket;
  private long startVersion;
  private long startVersionClearTicket;

  /**
   * Reads the binding, and writes nothing yet.
   *
   * @param initialNodeId drawn when the directory was created; in version 1, its node id
   * @throws GridException if the saved value cannot be read
   */
  public NodeIdentity(
      GridConfig config, DurableRegister register, long initialNodeId, RandomGenerator random) {
    this.register = register;
    InetSocketAddress address = config.getAdvertisedAddress();
    binding = Binding.create(initialNodeId, address);
    byte[] savedValue = register.load();
    try {
      if (savedValue != null) {
        decodeValue(savedValue);
      } else {
        // Until the first save, a copy of the directory differs from it only by its address.
        long seed = initialNodeId + binding.configuredAddress().hashCode();
        binding = Binding.create(new SplittableRandom(seed).nextLong(1, Long.MAX_VALUE), address);
      }
    } catch (WireFormatException e) {
      throw createReadFailure(config, e);
    }
    Binding saved = binding;
    if (register.isFromCopy()) {
      // It may have forgotten a vote, so it has no more weight than a moved directory.
      binding = Binding.create(random.nextLong(1, Long.MAX_VALUE), address);
      former = former == null ? saved : former;
      isRestored = true;
      LOGGER.log(
          Level.WARNING,
          "dataDirectory={0} is a copy, or has lost both node files, so it may lack later updates."
              + " It keeps its log, and joins as a moved directory does.",
          config.getDataDirectory());
    } else if (saved.isAt(address)) {
      binding = Binding.create(saved.nodeId(), address);
    } else if (former != null && !isRestored && former.isAt(address)) {
      binding = Binding.create(former.nodeId(), address);
      former = null;
    } else {
      binding = Binding.create(random.nextLong(1, Long.MAX_VALUE), address);
      former = former == null ? saved : former;
      // Version 1 has no address of a member that had left, so that start may be no move.
      LOGGER.log(
          isFormerAddressUnknown() ? Level.DEBUG : Level.WARNING,
          "dataDirectory={0} was moved or copied from address={1}. It joins through its seeds as a"
              + " new node, and replaces no member.",
          config.getDataDirectory(),
          former.configuredAddress());
    }
    hasNewNodeId = binding.nodeId() != saved.nodeId();
  }

  static GridException createReadFailure(GridConfig config, WireFormatException cause) {
    return new GridException(
        "cannot read the cluster state in dataDirectory=%s: %s"
            .formatted(config.getDataDirectory(), cause.getMessage()),
        cause);
  }

  public long getNodeId() {
    return binding.nodeId();
  }

  /** Returns the id for which a moved directory also answers, or 0. */
  public long getFormerNodeId() {
    return former == null ? 0 : former.nodeId();
  }

  /** Returns the address of {@link #getFormerNodeId} as it was configured, or an empty text. */
  String getFormerAddress() {
    return former == null ? "" : former.configuredAddress();
  }

  /** Returns whether the directory runs at another address than that of its former id. */
  boolean mayBeCopy() {
    return former != null && !former.address().equals(binding.address());
  }

  /** Returns whether the directory answers for its former id as a copy that may be old. */
  boolean isRestored() {
    return former != null && isRestored;
  }

  /** Returns whether this is the version 1 directory of a member that had left its cluster. */
  boolean isFormerAddressUnknown() {
    return former != null && former.address().getPort() == 0;
  }

  /** Stops answering for the former id, for good. */
  void forgetFormerNodeId() {
    former = null;
    save(voterState);
  }

  /**
   * Returns the directory's version at the first start since the cluster last named a process on
   * it, and keeps that in every save. An old copy thus stays old if its process saves the current
   * state and ends before {@link OldDirectoryCheck} has seen it.
   */
  long retainStartVersion(long syncedVersion) {
    if (startVersion == 0) {
      startVersion = syncedVersion;
    }
    return startVersion;
  }

  /** Ends {@link #retainStartVersion}. A committed state must name this process. */
  void clearStartVersion() {
    if (startVersion != 0) {
      startVersion = 0;
      startVersionClearTicket = save(voterState);
    }
  }

  /** Returns whether a restart may still read the retained version. */
  boolean isStartVersionRetained() {
    return startVersion != 0 || register.getSavedTicket() < startVersionClearTicket;
  }

  /** Saves the binding, and returns whether the node id would survive a power loss. */
  boolean pollSave() {
    if (firstTicket == 0) {
      firstTicket = save(voterState);
    }
    return !hasNewNodeId || register.getSavedTicket() >= firstTicket;
  }

  @Override
  public byte @Nullable [] load() {
    return voterState.length == 0 ? null : voterState;
  }

  @Override
  public long save(byte[] value) {
    voterState = value;
    WireWriter writer = new WireWriter().writeByte(FORMAT_VERSION);
    binding.write(writer);
    writer.writeBoolean(former != null);
    if (former != null) {
      former.write(writer);
      writer.writeBoolean(isRestored);
    }
    writer.writeBytes(value);
    if (startVersion != 0) {
      writer.writeVarint(startVersion);
    }
    return register.save(writer.toByteArray());
  }

  @Override
  public long getSavedTicket() {
    return register.getSavedTicket();
  }

  private void decodeValue(byte[] savedValue) {
    WireReader reader = new WireReader(savedValue);
    int formatVersion = reader.readFormatVersion(OLDEST_FORMAT_VERSION, FORMAT_VERSION);
    if (formatVersion > OLDEST_FORMAT_VERSION) {
      binding = Binding.read(reader);
      former = reader.readBoolean() ? Binding.read(reader) : null;
      isRestored = former != null && formatVersion == FORMAT_VERSION && reader.readBoolean();
      voterState = reader.readBytes();
      startVersion = reader.hasRemaining() ? reader.readVarint() : 0;
      return;
    }
    ClusterStateMigration migration = new ClusterStateMigration(savedValue);
    binding = Binding.create(getNodeId(), migration.getAddress(getNodeId()));
    voterState = migration.getVoterState();
  }
}
