package io.stategrid.internal.transport;

import java.util.Arrays;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** The faults of another host's links, as its latest heartbeat lists them. */
final class LinkReports {
  /** The link has timed out in some direction. */
  static final int CUT = 1;

  /** See {@link LinkLateness#isLate}. */
  static final int LATE = 2;

  /** See {@link LinkHealth#isLossy}. */
  static final int LOSSY = 4;

  private long[] hostIds = {};
  private byte[] faults = {};
  private int count;
  private int lossyCount;

  /** Writes the reports of as many {@code hosts} as fit into a head, and returns their count. */
  static int writeReports(List<RemoteHost> hosts, MutableDirectBuffer head) {
    int count = Math.min(hosts.size(), PacketFormat.MAX_REPORT_COUNT);
    for (int index = 0; index < count; index++) {
      int offset = PacketFormat.getReportOffset(index);
      head.putLong(offset, hosts.get(index).hostInstanceId);
      head.putByte(offset + Long.BYTES, (byte) hosts.get(index).getLinkFaults());
    }
    return count;
  }

  /** Replaces the reports by those of {@code packet}, and returns whether they differ. */
  boolean readReports(DirectBuffer packet) {
    int previousCount = count;
    count = packet.getChar(PacketFormat.REPORT_COUNT_OFFSET);
    if (count > hostIds.length) {
      hostIds = Arrays.copyOf(hostIds, PacketFormat.MAX_REPORT_COUNT);
      faults = Arrays.copyOf(faults, PacketFormat.MAX_REPORT_COUNT);
    }
    boolean isChanged = count != previousCount;
    lossyCount = 0;
    for (int index = 0; index < count; index++) {
      int offset = PacketFormat.getReportOffset(index);
      long hostId = packet.getLong(offset);
      byte linkFaults = packet.getByte(offset + Long.BYTES);
      isChanged |= hostIds[index] != hostId || faults[index] != linkFaults;
      hostIds[index] = hostId;
      faults[index] = linkFaults;
      lossyCount += (linkFaults & LOSSY) != 0 ? 1 : 0;
    }
    return isChanged;
  }

  /** Returns the flags of the other host's link to {@code hostInstanceId}; 0 if it works. */
  int getFaults(long hostInstanceId) {
    for (int index = 0; index < count; index++) {
      if (hostIds[index] == hostInstanceId) {
        return faults[index];
      }
    }
    return 0;
  }

  int getLossyCount() {
    return lossyCount;
  }
}
