package io.stategrid.internal.cluster;

import io.stategrid.internal.catalog.Catalog;
import io.stategrid.internal.catalog.CatalogChange;
import io.stategrid.internal.catalog.CatalogCodec;
import io.stategrid.internal.consensus.WireReader;
import io.stategrid.internal.consensus.WireWriter;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * An operator's request for the catalog, encoded in the order of its components.
 *
 * @param revision the only revision that {@code change} applies to, so that a delayed copy cannot
 *     undo a later change
 * @param change null to read only
 */
record CatalogRequest(long requestId, int revision, @Nullable CatalogChange change) {
  /** The id of a member's request. It gets no reply, because members receive every commit. */
  static final long MEMBER_REQUEST_ID = Long.MIN_VALUE;

  /**
   * A member's answer, encoded in the order of its components.
   *
   * @param catalog the committed one, from before the change; null unless the coordinator answers
   */
  record Reply(long requestId, InetSocketAddress coordinatorAddress, @Nullable Catalog catalog) {
    void write(WireWriter writer) {
      writer.writeLong(requestId).writeAddress(coordinatorAddress).writeBoolean(catalog != null);
      if (catalog != null) {
        CatalogCodec.write(writer, catalog);
      }
    }

    static Reply read(WireReader reader) {
      return new Reply(
          reader.readLong(),
          reader.readAddress(),
          reader.readBoolean() ? CatalogCodec.read(reader, Catalog.EMPTY) : null);
    }
  }

  void write(WireWriter writer) {
    writer.writeLong(requestId).writeVarint(revision).writeBoolean(change != null);
    if (change != null) {
      change.write(writer);
    }
  }

  static CatalogRequest read(WireReader reader) {
    return new CatalogRequest(
        reader.readLong(),
        reader.readInt(),
        reader.readBoolean() ? CatalogChange.read(reader) : null);
  }
}
