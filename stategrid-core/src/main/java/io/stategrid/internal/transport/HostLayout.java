package io.stategrid.internal.transport;

import io.stategrid.FanOut;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/**
 * The arrangement of hosts in rows and columns: a pure function of the members.
 *
 * <p>Hosts fill the rows in the order of their ids. A message goes along its source's row to the
 * target's column, and then along that column. A host of an incomplete last row reaches the missing
 * columns through hosts of other rows. Direct fan-out is the layout with a single column.
 *
 * <p>A host that must not forward is a <em>leaf</em>: it has a column but no row, so it moves no
 * other host when it joins or leaves. The leaves have the last indexes.
 */
public final class HostLayout {
  /** The largest cluster in which automatic fan-out is direct. Leaves do not count. */
  public static final int MAX_DIRECT_HOST_COUNT = 16;

  private final long[] forwarderIds;
  private final long[] leafIds;
  private final int columnCount;

  /** Arranges the local host and the hosts of all {@code peers}, whether up or down. */
  HostLayout(List<Peer> peers, long localHostId, FanOut fanOut) {
    forwarderIds =
        peers.stream()
            .filter(Peer::mayForward)
            .mapToLong(Peer::hostInstanceId)
            .sorted()
            .distinct()
            .toArray();
    leafIds =
        LongStream.concat(
                peers.stream().mapToLong(Peer::hostInstanceId), LongStream.of(localHostId))
            .filter(id -> Arrays.binarySearch(forwarderIds, id) < 0)
            .sorted()
            .distinct()
            .toArray();
    int hostCount = forwarderIds.length;
    boolean isTwoHop =
        switch (fanOut) {
          case DIRECT -> false;
          case TWO_HOP -> true;
          case AUTOMATIC -> hostCount > MAX_DIRECT_HOST_COUNT;
        };
    columnCount = isTwoHop ? Math.max(1, (int) Math.round(Math.sqrt(hostCount))) : 1;
  }

  /** Returns the index of a host of this layout. */
  int getIndex(long hostInstanceId) {
    int index = Arrays.binarySearch(forwarderIds, hostInstanceId);
    return index >= 0 ? index : forwarderIds.length + Arrays.binarySearch(leafIds, hostInstanceId);
  }

  boolean isForwarder(int index) {
    return index < forwarderIds.length;
  }

  /** Returns whether two hosts exchange a packet in every tick anyway. */
  boolean areNeighbourIndexes(int index, int otherIndex) {
    return index != otherIndex
        && (getFirstHop(index, otherIndex) == otherIndex
            || getFirstHop(otherIndex, index) == index);
  }

  boolean isSameColumn(int index, int otherIndex) {
    return getColumn(index) == getColumn(otherIndex);
  }

  /** Returns the index of the host that gets a message first; the target if one hop suffices. */
  int getFirstHop(int sourceIndex, int targetIndex) {
    int sourceColumn = getColumn(sourceIndex);
    int targetColumn = getColumn(targetIndex);
    if (sourceColumn == targetColumn) {
      return targetIndex;
    }
    int rowNeighbour = sourceIndex - sourceColumn + targetColumn;
    if (isForwarder(sourceIndex) && isForwarder(rowNeighbour)) {
      return rowNeighbour;
    }
    int substituteRow = sourceColumn % (forwarderIds.length / columnCount);
    return substituteRow * columnCount + targetColumn;
  }

  private int getColumn(int index) {
    return isForwarder(index)
        ? index % columnCount
        : Math.floorMod(leafIds[index - forwarderIds.length], columnCount);
  }
}
