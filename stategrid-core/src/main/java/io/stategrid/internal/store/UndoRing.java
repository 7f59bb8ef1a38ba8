package io.stategrid.internal.store;

import org.agrona.UnsafeApi;

/**
 * The replaced versions of rows. Each {@link Slot} and each record links to the version before it.
 *
 * <pre>
 * record: | header i64 | version i64 | releaseTimeNs i64 | value, padded to words |
 * </pre>
 */
final class UndoRing extends RecordRing {
  UndoRing(PoolMemory memory, long address, int capacity) {
    super(memory, address, capacity);
  }

  /**
   * Saves the version in {@code slot}, and returns the link and flags for the header of its
   * successor, which has {@code releaseTimeNs}.
   */
  long append(long slot, long valueAddress, long releaseTimeNs) {
    long header = Slot.getHeader(slot);
    long previousLink = Slot.getLink(header);
    if ((header & Slot.SAME_RELEASE) != 0 && isIntact(previousLink)) {
      // No read time selects the linked version. Skipping it leaves one record per release time
      // in the chain of a hot row.
      header = Slot.replaceLink(header, Slot.getLink(Slot.getHeader(getRecord(previousLink))));
    }
    int valueLength = Slot.getValueLength(header);
    long link = claimWords((Slot.VERSION_FIELDS_LENGTH + Words.pad(valueLength)) / Long.BYTES);
    long record = getOwnRecord(link);
    long previousReleaseTimeNs = Slot.getReleaseTimeNs(slot);
    UnsafeApi.putLong(record, header);
    Slot.setVersion(record, Slot.getVersion(slot), previousReleaseTimeNs);
    Words.copy(valueAddress, getValueAddress(record), valueLength);
    return Slot.replaceLink(previousReleaseTimeNs == releaseTimeNs ? Slot.SAME_RELEASE : 0, link);
  }

  static long getValueAddress(long record) {
    return record + Slot.VERSION_FIELDS_LENGTH;
  }
}
