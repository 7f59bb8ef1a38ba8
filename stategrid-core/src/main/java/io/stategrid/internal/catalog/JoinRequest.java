package io.stategrid.internal.catalog;

import io.stategrid.internal.consensus.WireReader;
import io.stategrid.internal.consensus.WireWriter;
import java.util.List;

/**
 * What a process declares to the coordinator until it is admitted. It is encoded in the order of
 * its components.
 *
 * @param storedTableIds the tables of which it has recovered rows from its data directory
 * @param isReadmission it has been a member, and has expired during a pause or a network partition
 */
public record JoinRequest(
    Catalog declarations, List<Integer> storedTableIds, boolean isReadmission) {

  public void write(WireWriter writer) {
    CatalogCodec.write(writer, declarations);
    writer.writeList(storedTableIds, tableId -> writer.writeVarint(tableId));
    writer.writeBoolean(isReadmission);
  }

  /** Reads a request, whose declarations are not decoded if they equal {@code known}. */
  public static JoinRequest read(WireReader reader, Catalog known) {
    return new JoinRequest(
        CatalogCodec.read(reader, known),
        reader.readList(() -> CatalogCodec.readTableId(reader)),
        reader.readBoolean());
  }
}
