package io.stategrid.internal.catalog;

import io.stategrid.internal.consensus.WireFormatException;
import io.stategrid.internal.consensus.WireReader;
import io.stategrid.internal.consensus.WireWriter;
import io.stategrid.internal.schema.ComponentLayout;
import io.stategrid.internal.schema.FieldKind;
import io.stategrid.internal.schema.RecordLayout;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The format of a {@link Catalog}, on disk and in messages. Numbers without a type are varints.
 *
 * <pre>
 * catalog:   length | formatVersion u8 | revision | count | (name | value)* | count | table*
 *            | count | processor* | count | ignoredTableId*
 *            | restoreId (only during a restore, or before cluster values)
 *            | count | (name | value | writeId i64)* (the cluster values; absent if there are none)
 * table:     name | isCopied u8 | retentionNs (0 = none) | layout
 * processor: name | version | layout | layout | isRetired u8
 * layout:    count | (name | kind | decimalPlaces | count | constantName*)*
 * </pre>
 */
public final class CatalogCodec {
  private static final int FORMAT_VERSION = 1;
  private static final List<FieldKind> KINDS = List.of(FieldKind.values());

  private CatalogCodec() {}

  public static void write(WireWriter writer, Catalog catalog) {
    writer.writeBytes(catalog.getEncoded());
  }

  /** Reads a catalog. If it equals {@code known}, it is not decoded again. */
  public static Catalog read(WireReader reader, Catalog known) {
    byte[] bytes = reader.readBytes();
    try {
      return Arrays.equals(bytes, known.getEncoded()) ? known : decode(new WireReader(bytes));
    } catch (IllegalArgumentException e) {
      throw new WireFormatException("the catalog is invalid: " + e.getMessage());
    }
  }

  static byte[] encode(Catalog catalog) {
    WireWriter writer = new WireWriter().writeByte(FORMAT_VERSION);
    writer.writeVarint(catalog.getRevision());
    writer.writeList(
        List.copyOf(catalog.getSettings().entrySet()),
        setting -> writer.writeString(setting.getKey()).writeString(setting.getValue()));
    writer.writeList(List.copyOf(catalog.getTables()), table -> writeTable(writer, table));
    writer.writeList(
        List.copyOf(catalog.getProcessors()), processor -> writeProcessor(writer, processor));
    writer.writeList(catalog.getIgnoredTableIds(), tableId -> writer.writeVarint(tableId));
    boolean hasClusterValues = !catalog.getClusterValues().isEmpty();
    if (catalog.getRestoreId() != 0 || hasClusterValues) {
      writer.writeVarint(catalog.getRestoreId());
    }
    if (hasClusterValues) {
      writer.writeList(
          List.copyOf(new TreeMap<>(catalog.getClusterValues()).entrySet()),
          entry ->
              writer
                  .writeString(entry.getKey())
                  .writeVarint(entry.getValue().value())
                  .writeLong(entry.getValue().writeId()));
    }
    return writer.toByteArray();
  }

  static int readTableId(WireReader reader) {
    return (int) reader.readVarint();
  }

  private static Catalog decode(WireReader reader) {
    reader.readFormatVersion(FORMAT_VERSION);
    int revision = reader.readInt();
    Map<String, String> settings = new HashMap<>();
    reader
        .readList(() -> Map.entry(reader.readString(), reader.readString()))
        .forEach(setting -> settings.put(setting.getKey(), setting.getValue()));
    return new Catalog(
        revision,
        settings,
        reader.readList(() -> readTable(reader)),
        reader.readList(() -> readProcessor(reader)),
        reader.readList(() -> readTableId(reader)),
        reader.hasRemaining() ? reader.readVarint() : 0,
        reader.hasRemaining() ? readClusterValues(reader) : Map.of());
  }

  private static Map<String, ClusterValue> readClusterValues(WireReader reader) {
    Map<String, ClusterValue> values = new HashMap<>();
    reader
        .readList(() ->
            Map.entry(
                reader.readString(), new ClusterValue(reader.readVarint(), reader.readLong())))
        .forEach(entry -> values.put(entry.getKey(), entry.getValue()));
    return values;
  }

  private static void writeTable(WireWriter writer, TableDeclaration table) {
    Duration retention = table.retention();
    writer.writeString(table.name()).writeBoolean(table.isCopied());
    writeLayout(writer.writeVarint(retention == null ? 0 : retention.toNanos()), table.layout());
  }

  private static TableDeclaration readTable(WireReader reader) {
    String name = reader.readString();
    boolean isCopied = reader.readBoolean();
    long retentionNs = reader.readVarint();
    return new TableDeclaration(
        name,
        isCopied,
        retentionNs <= 0 ? null : Duration.ofNanos(retentionNs),
        readLayout(reader));
  }

  private static void writeProcessor(WireWriter writer, ProcessorDeclaration processor) {
    writer.writeString(processor.name()).writeVarint(processor.version());
    writeLayout(writer, processor.arguments());
    writeLayout(writer, processor.result());
    writer.writeBoolean(processor.isRetired());
  }

  private static ProcessorDeclaration readProcessor(WireReader reader) {
    return new ProcessorDeclaration(
        reader.readString(),
        (int) reader.readVarint(),
        readLayout(reader),
        readLayout(reader),
        reader.readBoolean());
  }

  private static void writeLayout(WireWriter writer, RecordLayout layout) {
    writer.writeList(
        layout.components(),
        component ->
            writer
                .writeString(component.name())
                .writeVarint(KINDS.indexOf(component.kind()))
                .writeVarint(component.decimalPlaces())
                .writeList(component.constants(), writer::writeString));
  }

  private static RecordLayout readLayout(WireReader reader) {
    return new RecordLayout(
        reader.readList(() ->
            new ComponentLayout(
                reader.readString(),
                reader.readChoice(KINDS),
                reader.readInt(),
                reader.readList(reader::readString))));
  }
}
