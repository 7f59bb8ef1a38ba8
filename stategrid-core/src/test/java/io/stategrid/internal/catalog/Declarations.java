package io.stategrid.internal.catalog;

import io.stategrid.DecimalPlaces;
import io.stategrid.GridConfig;
import io.stategrid.Processor;
import io.stategrid.Table;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;

/** Versions of one record, and the tables and processors that tests declare with them. */
public final class Declarations {
  public enum Side {
    BUY,
    SELL
  }

  public enum AppendedSide {
    BUY,
    SELL,
    SELL_SHORT
  }

  public enum OtherAppendedSide {
    BUY,
    SELL,
    BUY_TO_COVER
  }

  public enum InsertedSide {
    BUY,
    BUY_TO_COVER,
    SELL
  }

  public record Order(long quantity, @DecimalPlaces(4) long price, Side side) {}

  public record Truncated(long quantity) {}

  public record Appended(long quantity, @DecimalPlaces(4) long price, Side side, String venue) {}

  public record OtherAppended(long quantity, @DecimalPlaces(4) long price, Side side, long time) {}

  public record AppendedConstant(long quantity, @DecimalPlaces(4) long price, AppendedSide side) {}

  public record OtherAppendedConstant(
      long quantity, @DecimalPlaces(4) long price, OtherAppendedSide side) {}

  public record Inserted(long quantity, long filled, @DecimalPlaces(4) long price, Side side) {}

  public record Removed(long quantity, Side side) {}

  public record Reordered(@DecimalPlaces(4) long price, long quantity, Side side) {}

  public record Renamed(long lots, @DecimalPlaces(4) long price, Side side) {}

  public record Retyped(double quantity, @DecimalPlaces(4) long price, Side side) {}

  public record Narrowed(int quantity, @DecimalPlaces(4) long price, Side side) {}

  public record Rescaled(long quantity, @DecimalPlaces(6) long price, Side side) {}

  public record Unscaled(long quantity, long price, Side side) {}

  public record InsertedConstant(long quantity, @DecimalPlaces(4) long price, InsertedSide side) {}

  private Declarations() {}

  public static Table<?> createOrders(Class<? extends Record> rowType) {
    return Table.of("orders", rowType);
  }

  public static Table<?> createIds(Duration retention) {
    return Table.ofReplicasOnly("ids", Truncated.class, retention);
  }

  public static Processor<?, ?> createProcessor(String name, int version) {
    return Processor.of(name, version, Order.class, Order.class, (_, _, _) -> {});
  }

  static GridConfig createConfig(Consumer<GridConfig.Builder> configurer) {
    GridConfig.Builder builder = GridConfig.builder().setDataDirectory(Path.of("data"));
    configurer.accept(builder);
    return builder.build();
  }

  static Catalog createCatalog(Consumer<GridConfig.Builder> configurer) {
    return Catalog.of(createConfig(configurer));
  }

  /** Returns two names for which {@code idFunction} is equal. */
  static List<String> findCollidingNames(ToIntFunction<String> idFunction) {
    Map<Integer, String> namesById = new HashMap<>();
    SplittableRandom random = new SplittableRandom(1);
    while (true) {
      String name = Long.toHexString(random.nextLong());
      String other = namesById.put(idFunction.applyAsInt(name), name);
      if (other != null) {
        return List.of(other, name);
      }
    }
  }
}
