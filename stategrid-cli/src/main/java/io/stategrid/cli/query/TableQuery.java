package io.stategrid.cli.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stategrid.Grid;
import io.stategrid.ScanResult;
import io.stategrid.Table;
import io.stategrid.cli.query.ValueCodec.OpaqueValue;
import io.stategrid.internal.backup.PartitionReader;
import io.stategrid.internal.catalog.Catalog;
import io.stategrid.internal.catalog.TableDeclaration;
import io.stategrid.internal.node.EmbeddedGrid;
import io.stategrid.internal.protocol.TableFilter;
import io.stategrid.internal.schema.RowBuffer;
import io.stategrid.internal.store.RowData;
import io.stategrid.internal.store.RowRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;

/** One scan of any table, under one routing key or all. Each partition is read at one version. */
public final class TableQuery {
  private final TableDeclaration declaration;
  private final OptionalLong routingKey;
  private final ValueCodec codec;
  private final RowWriter writer;
  private final List<Object> values = new ArrayList<>();

  public TableQuery(
      TableDeclaration declaration,
      OptionalLong routingKey,
      RowWriter.Format format,
      Writer output) {
    this.declaration = declaration;
    this.routingKey = routingKey;
    codec = new ValueCodec(declaration.name(), declaration.layout());
    List<String> columnNames = new ArrayList<>(codec.listNames());
    for (String name : List.of("row_version", "row_key", "routing_key")) {
      while (columnNames.contains(name)) {
        name = "_" + name;
      }
      columnNames.addFirst(name);
    }
    writer = format.createWriter(output, columnNames);
  }

  /** Returns the table with {@code name}, or throws an IllegalArgumentException that lists all. */
  public static TableDeclaration findTable(Catalog catalog, String name) {
    return catalog.getTables().stream()
        .filter(table -> table.name().equals(name))
        .findFirst()
        .orElseThrow(() ->
            new IllegalArgumentException(
                "table=%s is not among the cluster's tables %s"
                    .formatted(
                        name, catalog.getTables().stream().map(TableDeclaration::name).toList())));
  }

  /** Reads the copy of {@code grid}, which must include the table. */
  public void scanCopy(Grid grid) throws IOException {
    Table<OpaqueValue> table = Table.of(declaration.name(), OpaqueValue.class);
    for (int partitionId : listPartitionIds(grid)) {
      ScanResult rows =
          routingKey.isPresent()
              ? grid.scan(routingKey.getAsLong(), table)
              : grid.scanPartition(partitionId, table);
      rows.forEachRow(
          table, (rowRoutingKey, row) -> writeRow(rowRoutingKey, RowBuffer.from(row).getData()));
    }
    writer.finishRows();
  }

  /**
   * Reads the primaries' rows through {@code grid}, which must own no partitions.
   *
   * @param progressListener takes the number of partitions that are done
   */
  public void scanReplicas(EmbeddedGrid grid, LongConsumer progressListener) throws IOException {
    PartitionReader.Handler handler =
        new PartitionReader.Handler() {
          private final RowData row = new RowData();
          private int partitionCount;

          @Override
          public void acceptRow(
              long rowRoutingKey, long version, DirectBuffer buffer, int offset, int length) {
            if (routingKey.orElse(rowRoutingKey) == rowRoutingKey) {
              RowRecord.decode(buffer, offset, row);
              row.setVersion(version);
              writeRow(rowRoutingKey, row);
            }
          }

          @Override
          public void endPartition() {
            progressListener.accept(++partitionCount);
          }
        };
    new PartitionReader(
            grid,
            grid.getNode().getExportAgent(),
            TableFilter.ofTable(declaration.computeId()),
            grid.getConfig().getReadTimeout())
        .readPartitions(listPartitionIds(grid), handler);
    writer.finishRows();
  }

  private List<Integer> listPartitionIds(Grid grid) {
    return routingKey.isPresent()
        ? List.of(grid.getPartitionId(routingKey.getAsLong()))
        : IntStream.range(0, grid.getConfig().getPartitionCount()).boxed().toList();
  }

  private void writeRow(long rowRoutingKey, RowData row) {
    values.clear();
    values.add(rowRoutingKey);
    values.add(
        row.getKeyLength() == 0
            ? (Object) row.getLongKey()
            : new String(row.getKeyBytes(), 0, row.getKeyLength(), UTF_8));
    values.add(row.getVersion());
    codec.decodeValue(row.getValueBytes(), row.getValueLength(), values);
    try {
      writer.writeRow(values);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write the rows", e);
    }
  }
}
