package io.stategrid.scenario.order;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;

/**
 * The venue's record of the orders of one start of a process. It is a mapped file, so it survives a
 * kill. One thread writes it: its gateway's, or after a kill the one that reconciles it.
 *
 * <p>The file is an array of records with one long for each {@link Field}. The first is the header.
 */
final class VenueJournal {
  enum Field {
    STATE,
    POSITION,
    QUANTITY,
    PRICE,
    /** Precedes the check. */
    START_NS,
    /** Follows the decision. */
    DECISION_NS,
    /** Precedes the submission of the fill or the close. */
    END_NS,
    /** 1 once the grid is known to hold nothing for the order. */
    IS_SETTLED
  }

  enum State {
    /** The order is being checked, or was refused. It has not reached the venue. */
    UNSENT,
    WORKING,
    FILLED,
    CANCELED
  }

  private static final String PREFIX = "gateway-";
  private static final int RECORD_LENGTH = Field.values().length;
  private static final State[] STATES = State.values();
  private static final int INCARNATION_SHIFT = 17;
  private static final int ORDER_COUNT_INDEX = 0;
  private static final int IS_CLOSED_INDEX = 1;

  private final String name;
  private final long gatewayId;
  private final MemorySegment records;

  private VenueJournal(Path file, long minLength) {
    name = file.getFileName().toString();
    List<String> parts = List.of(name.split("-", -1));
    gatewayId = Long.parseLong(parts.get(2)) << INCARNATION_SHIFT | Long.parseLong(parts.get(1));
    try (FileChannel channel =
        FileChannel.open(
            file, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      long length = Math.max(channel.size(), minLength * RECORD_LENGTH * Long.BYTES);
      records = channel.map(FileChannel.MapMode.READ_WRITE, 0, length, Arena.ofAuto());
    } catch (IOException e) {
      throw new UncheckedIOException("cannot map the venue journal " + file, e);
    }
  }

  /** The file is sparse, so {@code maxOrderCount} costs no memory. */
  static VenueJournal create(
      Path directory, int processIndex, int incarnation, long maxOrderCount) {
    return new VenueJournal(
        directory.resolve(formatPrefix(processIndex) + incarnation), maxOrderCount + 1);
  }

  static List<VenueJournal> openAll(Path directory) {
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .filter(file -> file.getFileName().toString().startsWith(PREFIX))
          .map(file -> new VenueJournal(file, 1))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot list the venue journals in " + directory, e);
    }
  }

  /** Returns the holder's name of its gateway's allowances. */
  String getName() {
    return name;
  }

  boolean belongsTo(int processIndex) {
    return name.startsWith(formatPrefix(processIndex));
  }

  String formatOrderId(int index) {
    return name + "-" + index;
  }

  /** Returns a negative id, which no fill of the update load has. */
  long computeExecutionId(int index) {
    return -1 - (gatewayId << Integer.SIZE) - index;
  }

  int getOrderCount() {
    return (int) records.getAtIndex(ValueLayout.JAVA_LONG, ORDER_COUNT_INDEX);
  }

  /** Returns the index of a new {@link State#UNSENT} order. */
  int addOrder(int position, long quantity, long price) {
    int index = getOrderCount();
    setField(index, Field.POSITION, position);
    setField(index, Field.QUANTITY, quantity);
    setField(index, Field.PRICE, price);
    VarHandle.storeStoreFence();
    records.setAtIndex(ValueLayout.JAVA_LONG, ORDER_COUNT_INDEX, index + 1);
    VarHandle.storeStoreFence();
    return index;
  }

  void acceptOrder(int index, long startNs, long decisionNs) {
    setField(index, Field.START_NS, startNs);
    setField(index, Field.DECISION_NS, decisionNs);
    setState(index, State.WORKING);
  }

  void endOrder(int index, boolean isFilled, long nowNs) {
    setField(index, Field.END_NS, nowNs);
    setState(index, isFilled ? State.FILLED : State.CANCELED);
  }

  State getState(int index) {
    return STATES[(int) getField(index, Field.STATE)];
  }

  long getField(int index, Field field) {
    return records.getAtIndex(ValueLayout.JAVA_LONG, getLongIndex(index, field));
  }

  void markSettled(int index) {
    setField(index, Field.IS_SETTLED, 1);
  }

  /** Returns whether its orders are settled and its allowances are closed or released. */
  boolean isClosed() {
    return records.getAtIndex(ValueLayout.JAVA_LONG, IS_CLOSED_INDEX) != 0;
  }

  void markClosed() {
    records.setAtIndex(ValueLayout.JAVA_LONG, IS_CLOSED_INDEX, 1);
  }

  /** The fences keep the order of the stores, as a reader finds them after a kill. */
  private void setState(int index, State state) {
    VarHandle.storeStoreFence();
    setField(index, Field.STATE, state.ordinal());
    VarHandle.storeStoreFence();
  }

  private void setField(int index, Field field, long value) {
    records.setAtIndex(ValueLayout.JAVA_LONG, getLongIndex(index, field), value);
  }

  private static long getLongIndex(int index, Field field) {
    return (index + 1L) * RECORD_LENGTH + field.ordinal();
  }

  private static String formatPrefix(int processIndex) {
    return PREFIX + processIndex + "-";
  }
}
