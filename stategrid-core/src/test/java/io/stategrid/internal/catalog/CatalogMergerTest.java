package io.stategrid.internal.catalog;

import static io.stategrid.ErrorAssertions.assertInvalidArgument;
import static io.stategrid.internal.catalog.Declarations.createCatalog;
import static io.stategrid.internal.catalog.Declarations.createIds;
import static io.stategrid.internal.catalog.Declarations.createOrders;
import static io.stategrid.internal.catalog.Declarations.createProcessor;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.DecimalPlaces;
import io.stategrid.GridConfig;
import io.stategrid.Processor;
import io.stategrid.Schema;
import io.stategrid.Table;
import io.stategrid.internal.catalog.Declarations.Order;
import io.stategrid.internal.consensus.WireReader;
import io.stategrid.internal.consensus.WireWriter;
import io.stategrid.internal.schema.Identifiers;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class CatalogMergerTest {
  private record ScaledText(@DecimalPlaces(2) String text) {}

  private record Overscaled(@DecimalPlaces(19) long amount) {}

  private static final String ORDER_LAYOUT =
      "(long quantity, @DecimalPlaces(4) long price, enum {BUY, SELL} side)";

  private final Catalog catalog =
      createCatalog(builder ->
          builder
              .addTable(createOrders(Order.class))
              .addTable(createIds(Duration.ofHours(24)))
              .addProcessor(createProcessor("book", 1)));

  @ParameterizedTest
  @ValueSource(
      classes = {
        Declarations.Inserted.class,
        Declarations.Removed.class,
        Declarations.Reordered.class,
        Declarations.Renamed.class,
        Declarations.Retyped.class,
        Declarations.Narrowed.class,
        Declarations.Rescaled.class,
        Declarations.Unscaled.class,
        Declarations.InsertedConstant.class
      })
  void refusesChangedLayoutOfRowArgumentsAndResult(Class<? extends Record> type) {
    Table<?> table = createOrders(type);
    String layout = TableDeclaration.of(table).layout().toString();
    assertConflict(
        catalog,
        builder -> builder.addTable(table),
        "table orders" + layout,
        "table orders" + ORDER_LAYOUT);
    assertConflict(
        catalog,
        builder ->
            builder.addProcessor(Processor.of("book", 1, type, Order.class, (_, _, _) -> {})),
        "arguments " + layout,
        "arguments " + ORDER_LAYOUT);
    assertConflict(
        catalog,
        builder ->
            builder.addProcessor(Processor.of("book", 1, Order.class, type, (_, _, _) -> {})),
        "result " + layout,
        "result " + ORDER_LAYOUT);
    Catalog extended =
        extendCatalog(
            catalog,
            builder -> builder.addProcessor(Processor.of("book", 2, type, type, (_, _, _) -> {})));
    assertEquals(2, extended.getProcessors().size());
  }

  @Test
  void keepsEveryAppendedComponentAndConstantThroughARollback() {
    Catalog extended = catalog;
    for (Class<? extends Record> type :
        List.of(
            Declarations.Appended.class,
            Declarations.AppendedConstant.class,
            Order.class,
            Declarations.Truncated.class)) {
      extended = extendCatalog(extended, builder -> builder.addTable(createOrders(type)));
    }

    assertEquals(
        "(long quantity, @DecimalPlaces(4) long price, enum {BUY, SELL, SELL_SHORT} side, String"
            + " venue)",
        extended.toClusterCatalog().tables().getLast().layout());
    assertConflict(
        extended,
        builder -> builder.addTable(createOrders(Declarations.OtherAppended.class)),
        "long time",
        "String venue");
    assertConflict(
        extended,
        builder -> builder.addTable(createOrders(Declarations.OtherAppendedConstant.class)),
        "BUY_TO_COVER",
        "SELL_SHORT");
  }

  @Test
  void refusesAnotherKindOrRetention() {
    assertConflict(
        catalog,
        builder -> builder.addTable(Table.ofReplicasOnly("orders", Order.class)),
        "replicas-only table orders",
        "table orders");
    for (Duration retention : List.of(Duration.ofHours(1), Duration.ofHours(48))) {
      assertConflict(
          catalog,
          builder -> builder.addTable(createIds(retention)),
          "retention=" + retention.toSeconds() + "s",
          "retention=86400s");
    }
    assertConflict(
        catalog,
        builder -> builder.addTable(Table.ofReplicasOnly("ids", Declarations.Truncated.class)),
        "table ids(long quantity)",
        "retention=86400s");
  }

  @Test
  void restartAdoptsNoRemovalOfCopiedTablesRetention() {
    Catalog expiring =
        createCatalog(
            builder -> builder.addTable(Table.of("quotes", Order.class, Duration.ofHours(1))));
    Consumer<GridConfig.Builder> build =
        builder -> builder.addTable(Table.of("quotes", Order.class));
    Catalog adopted = CatalogMerger.adoptSettings(expiring, createCatalog(build));

    assertEquals(expiring, adopted);
    assertConflict(adopted, build, "table quotes", "retention=3600s");
  }

  @Test
  void refusesTwoNamesWithOneId() {
    List<String> tableNames =
        Declarations.findCollidingNames(name -> Identifiers.computeTableId(name, true));
    assertConflict(
        createCatalog(builder -> builder.addTable(Table.of(tableNames.getFirst(), Order.class))),
        builder -> builder.addTable(Table.of(tableNames.getLast(), Order.class)),
        tableNames.getLast(),
        tableNames.getFirst());
    List<String> processorNames =
        Declarations.findCollidingNames(name -> Identifiers.computeProcessorId(name, 1));
    assertConflict(
        createCatalog(
            builder -> builder.addProcessor(createProcessor(processorNames.getFirst(), 1))),
        builder -> builder.addProcessor(createProcessor(processorNames.getLast(), 1)),
        processorNames.getLast(),
        processorNames.getFirst());
  }

  @Test
  void refusesCatalogAboveLengthLimit() {
    assertConflict(
        catalog,
        builder -> {
          for (int index = 0; index < Catalog.MAX_LENGTH / 170; index++) {
            builder.addProcessor(createProcessor("%0100d".formatted(index), 1));
          }
        },
        "would need length=",
        "limit of 1048576 bytes");
  }

  @Test
  void refusesScaleOfTextAndScaleThatNoLongHolds() {
    assertInvalidArgument(
        "@DecimalPlaces(2) of ScaledText.text", () -> Schema.of(ScaledText.class));
    assertInvalidArgument("between 0 and 18", () -> Schema.of(Overscaled.class));
  }

  /** Data directories hold these bytes, so a change of them needs a new format version. */
  @Test
  void keepsItsStoredFormat() {
    Catalog changed =
        CatalogChange.ignoreTable(1000)
            .applyTo(CatalogChange.setRetired("book", OptionalInt.empty(), true).applyTo(catalog));
    byte[] stored =
        HexFormat.of()
            .parseHex(
                "ec010102040a6475726162696c697479056673796e630d6d61785f726561645f6c6561640230"
                    + "730d6d61785f7374616c656e65737303316d730f6f776e6572735f7065725f686f7374013102"
                    + "03696473008080bc8ac9d21301087175616e74697479000000066f7264657273010003087175"
                    + "616e746974790000000570726963650004000473696465070002034255590453454c4c010462"
                    + "6f6f6b0103087175616e74697479000000057072696365000400047369646507000203425559"
                    + "0453454c4c03087175616e746974790000000570726963650004000473696465070002034255"
                    + "590453454c4c0101e807");
    WireWriter writer = new WireWriter();
    CatalogCodec.write(writer, changed);

    assertEquals(HexFormat.of().formatHex(stored), HexFormat.of().formatHex(writer.toByteArray()));
    Catalog decoded = CatalogCodec.read(new WireReader(stored), Catalog.EMPTY);
    assertEquals(changed.toClusterCatalog(), decoded.toClusterCatalog());
    assertEquals(List.of(1000), decoded.getIgnoredTableIds());
    assertEquals(2, decoded.getRevision());
    assertSame(changed, CatalogCodec.read(new WireReader(stored), changed));
  }

  private static Catalog extendCatalog(Catalog base, Consumer<GridConfig.Builder> configurer) {
    CatalogMerger.Result result = mergeDeclarations(base, configurer);
    assertEquals(List.of(), result.conflicts());
    return result.catalog();
  }

  private static void assertConflict(
      Catalog base,
      Consumer<GridConfig.Builder> configurer,
      String expectedDeclared,
      String expectedRecorded) {
    CatalogMerger.Result result = mergeDeclarations(base, configurer);
    assertEquals(1, result.conflicts().size(), result.conflicts().toString());
    Conflict conflict = result.conflicts().getFirst();
    assertTrue(conflict.declared().contains(expectedDeclared), conflict.toString());
    assertTrue(conflict.recorded().contains(expectedRecorded), conflict.toString());
    assertEquals(base, result.catalog());
  }

  private static CatalogMerger.Result mergeDeclarations(
      Catalog base, Consumer<GridConfig.Builder> configurer) {
    return CatalogMerger.mergeRequest(
        base, new JoinRequest(createCatalog(configurer), List.of(), false));
  }
}
