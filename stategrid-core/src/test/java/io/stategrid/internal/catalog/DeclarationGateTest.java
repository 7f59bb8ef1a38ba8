package io.stategrid.internal.catalog;

import static io.stategrid.ErrorAssertions.assertInvalidArgument;
import static io.stategrid.internal.catalog.Declarations.createCatalog;
import static io.stategrid.internal.catalog.Declarations.createConfig;
import static io.stategrid.internal.catalog.Declarations.createIds;
import static io.stategrid.internal.catalog.Declarations.createOrders;
import static io.stategrid.internal.catalog.Declarations.createProcessor;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.management.ThreadMXBean;
import io.stategrid.Processor;
import io.stategrid.Row;
import io.stategrid.Table;
import io.stategrid.internal.catalog.Declarations.Order;
import io.stategrid.internal.schema.Identifiers;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

final class DeclarationGateTest {
  private final Table<?> orders = createOrders(Order.class);
  private final Processor<?, ?> book = createProcessor("book", 1);
  private final DeclarationGate gate =
      new DeclarationGate(
          createConfig(builder ->
              builder
                  .addTable(orders)
                  .addTable(createIds(Duration.ofHours(2)))
                  .addProcessor(book)));

  @Test
  void acceptsAppendedComponentOnlyWhileTheCatalogHasIt() {
    Row<?> row = createOrders(Declarations.Appended.class).newRow();
    Catalog original = gate.getCatalog();
    assertInvalidArgument("String venue", () -> gate.requireDeclared(row));

    gate.updateCatalog(createCatalog(builder -> builder.addTable(row.getTable())));
    gate.requireDeclared(row);
    gate.requireDeclared(orders);

    gate.updateCatalog(original);
    assertInvalidArgument("String venue", () -> gate.requireDeclared(row));
  }

  @Test
  void refusesAnotherNameWithTheIdOfADeclaredTable() {
    List<String> names =
        Declarations.findCollidingNames(name -> Identifiers.computeTableId(name, true));
    Table<?> declared = Table.of(names.getFirst(), Order.class);
    gate.updateCatalog(createCatalog(builder -> builder.addTable(declared)));
    gate.requireDeclared(declared.newRow());

    Row<?> colliding = Table.of(names.getLast(), Order.class).newRow();
    assertInvalidArgument(names.getFirst(), () -> gate.requireDeclared(colliding));
    assertInvalidArgument(names.getLast(), () -> gate.requireDeclared(colliding));
  }

  @Test
  void refusesProcessorsTableThatExpectsALongerRetentionThanDeclared() {
    gate.requireRetained(createIds(Duration.ofHours(2)));
    assertInvalidArgument(
        "retention=7200s", () -> gate.requireRetained(createIds(Duration.ofHours(3))));
    assertInvalidArgument(
        "retention=7200s",
        () -> gate.requireRetained(Table.ofReplicasOnly("ids", Declarations.Truncated.class)));

    gate.updateCatalog(
        CatalogChange.setRetention("ids", Duration.ofHours(1)).applyTo(gate.getCatalog()));
    gate.requireRetained(createIds(Duration.ofHours(2)));
  }

  @Test
  void refusesUnregisteredProcessorObjectWithReorderedArguments() {
    assertNull(gate.findError(createProcessor("book", 1)));
    String error =
        gate.findError(
            Processor.of("book", 1, Declarations.Reordered.class, Order.class, (_, _, _) -> {}));
    assertTrue(error.contains("arguments (@DecimalPlaces(4) long price, long quantity"), error);
    assertTrue(error.contains("arguments (long quantity, @DecimalPlaces(4) long price"), error);
  }

  @Test
  void allocatesNothingForObjectsThatHavePassed() {
    Row<?> row = createOrders(Declarations.Truncated.class).newRow();
    gate.requireDeclared(row);
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    int callCount = 100_000;
    long startByteCount = threads.getCurrentThreadAllocatedBytes();
    for (int index = 0; index < callCount; index++) {
      gate.requireDeclared(row);
      gate.requireDeclared(orders);
      assertNull(gate.findError(book));
    }
    assertEquals(0, (threads.getCurrentThreadAllocatedBytes() - startByteCount) / callCount);
  }
}
