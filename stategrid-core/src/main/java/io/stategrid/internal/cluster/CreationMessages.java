package io.stategrid.internal.cluster;

import static io.stategrid.internal.cluster.SeedList.describeAddresses;

import io.stategrid.internal.catalog.Catalog;
import io.stategrid.internal.catalog.CatalogCodec;
import io.stategrid.internal.config.SettingParser;
import io.stategrid.internal.consensus.Proposal;
import io.stategrid.internal.consensus.Voter;
import io.stategrid.internal.consensus.WireReader;
import io.stategrid.internal.consensus.WireWriter;
import java.net.InetSocketAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The messages that create a cluster, encoded in component order. Each names the address to which
 * the exchange is directed, because a seed's address need not be the one that it advertises.
 *
 * <pre>
 * operator --Request--&gt; lowest seed --Query--&gt; every seed
 *          &lt;--Reply---              &lt;-report--
 * </pre>
 */
final class CreationMessages {
  private static final List<CreationStatus.Kind> KINDS = List.of(CreationStatus.Kind.values());

  private CreationMessages() {}

  /**
   * A process's seeds.
   *
   * @param addresses lowest first; empty until every name resolves
   * @param hasNames whether they may still change
   */
  record SeedAddresses(List<InetSocketAddress> addresses, boolean hasNames) {
    static SeedAddresses copyFrom(SeedList seeds) {
      boolean isComplete = seeds.getUnresolvedNames().isEmpty();
      return new SeedAddresses(isComplete ? seeds.getAddresses() : List.of(), seeds.hasNames());
    }

    /** Returns null if {@code other}, which belongs to the seed at {@code address}, is equal. */
    @Nullable CreationStatus findMismatch(SeedAddresses other, InetSocketAddress address) {
      String seed = "the seed at " + SettingParser.formatAddress(address);
      if (other.addresses.isEmpty()) {
        return CreationStatus.createWaiting(seed + " cannot resolve all of its seed names yet");
      }
      if (addresses.equals(other.addresses)) {
        return null;
      }
      String description =
          "%s has seeds=%s instead of %s; every seed needs the same list"
              .formatted(seed, describeAddresses(other.addresses), describeAddresses(addresses));
      return hasNames || other.hasNames
          ? CreationStatus.createWaiting(description)
          : CreationStatus.createRefusal(description);
    }

    void write(WireWriter writer) {
      writer.writeList(addresses, writer::writeAddress).writeBoolean(hasNames);
    }

    static SeedAddresses read(WireReader reader) {
      return new SeedAddresses(reader.readList(reader::readAddress), reader.readBoolean());
    }
  }

  /**
   * An operator's request, which is repeated until it has a final status.
   *
   * @param minUptimeNs how long every seed must have listened for members of an existing cluster
   * @param catalog the cluster's first one, which is empty unless it restores a backup
   */
  record Request(
      long requestId,
      InetSocketAddress target,
      SeedAddresses seeds,
      long minUptimeNs,
      Catalog catalog) {
    void write(WireWriter writer) {
      seeds.write(writer.writeLong(requestId).writeAddress(target));
      CatalogCodec.write(writer.writeVarint(minUptimeNs), catalog);
    }

    static Request read(WireReader reader) {
      return new Request(
          reader.readLong(),
          reader.readAddress(),
          SeedAddresses.read(reader),
          reader.readVarint(),
          CatalogCodec.read(reader, Catalog.EMPTY));
    }
  }

  /** A seed's answer to a {@link Request}. */
  record Reply(long requestId, InetSocketAddress target, CreationStatus status) {
    void write(WireWriter writer) {
      writer.writeLong(requestId).writeAddress(target);
      writer.writeVarint(KINDS.indexOf(status.kind())).writeString(status.description());
    }

    static Reply read(WireReader reader) {
      return new Reply(
          reader.readLong(),
          reader.readAddress(),
          new CreationStatus(reader.readChoice(KINDS), reader.readString()));
    }
  }

  /**
   * The creator's request for a {@link SeedReport}.
   *
   * @param timeNs on the creator's clock
   * @param creationRecord to be saved if it names the receiver; null until the creator has synced
   *     it
   */
  record Query(
      long creatorMemberId,
      long timeNs,
      InetSocketAddress target,
      @Nullable Proposal creationRecord) {
    void write(WireWriter writer) {
      writer.writeLong(creatorMemberId).writeVarint(timeNs).writeAddress(target);
      writer.writeBoolean(creationRecord != null);
      if (creationRecord != null) {
        creationRecord.write(writer);
      }
    }

    static Query read(WireReader reader) {
      return new Query(
          reader.readLong(),
          reader.readVarint(),
          reader.readAddress(),
          reader.readBoolean() ? Proposal.read(reader) : null);
    }
  }

  /**
   * What a member knows.
   *
   * @param query the one that is answered, without its record
   * @param uptimeNs how long the member has listened
   * @param syncedClusterId the cluster whose state is on the member's disk, or 0
   * @param isOpen whether that state is later than a creation record
   * @param evidence how the member knows of a cluster; empty if it knows of none
   */
  record SeedReport(
      Query query,
      Voter voter,
      SeedAddresses seeds,
      int partitionCount,
      int requiredBackups,
      long uptimeNs,
      long syncedClusterId,
      boolean isOpen,
      String evidence) {
    void write(WireWriter writer) {
      query.write(writer);
      voter.write(writer);
      seeds.write(writer);
      writer.writeVarint(partitionCount).writeVarint(requiredBackups).writeVarint(uptimeNs);
      writer.writeLong(syncedClusterId).writeBoolean(isOpen).writeString(evidence);
    }

    static SeedReport read(WireReader reader) {
      return new SeedReport(
          Query.read(reader),
          Voter.read(reader),
          SeedAddresses.read(reader),
          reader.readInt(),
          reader.readInt(),
          reader.readVarint(),
          reader.readLong(),
          reader.readBoolean(),
          reader.readString());
    }

    String describeSender() {
      return "the member at " + SettingParser.formatAddress(query.target());
    }
  }
}
