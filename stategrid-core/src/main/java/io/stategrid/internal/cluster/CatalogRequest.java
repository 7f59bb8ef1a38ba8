package io.stategrid.internal.cluster;

import io.stategrid.internal.catalog.CatalogChange;
import io.stategrid.internal.consensus.WireReader;
import io.stategrid.internal.consensus.WireWriter;

/**
 * An operator's change on its way to the coordinator, encoded in the order of its components.
 *
 * @param revision the only revision of the catalog that it applies to, so that a delayed copy
 *     cannot undo a later change
 * @param isForwarded a member has passed it on, which happens at most once
 */
record CatalogRequest(CatalogChange change, int revision, boolean isForwarded) {
  CatalogRequest toForwarded() {
    return new CatalogRequest(change, revision, true);
  }

  void write(WireWriter writer) {
    change.write(writer);
    writer.writeVarint(revision).writeBoolean(isForwarded);
  }

  static CatalogRequest read(WireReader reader) {
    return new CatalogRequest(CatalogChange.read(reader), reader.readInt(), reader.readBoolean());
  }
}
