package io.stategrid.internal.store;

/** A copy of a record of the {@link PendingRing}. Two are equal if they are of the same row. */
record PendingRow(long routingKey, RowData row) {
  /** Copies {@code record}. Safe on any thread and any bytes. */
  static PendingRow copyRecord(PoolMemory memory, long record) {
    RowData row = new RowData();
    long header = Slot.getHeader(record);
    row.setTableId(PendingRing.getTableId(record));
    Slot.copyKey(memory, record, PendingRing.RECORD_STRIDE, row);
    Slot.copyValue(PendingRing.getValueAddress(record, header), header, row);
    row.setVersion(Slot.getVersion(record));
    row.setReleaseTimeNs(Slot.getReleaseTimeNs(record));
    return new PendingRow(Slot.getRoutingKey(record), row);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof PendingRow that
        && routingKey == that.routingKey
        && row.hasSameKey(that.row);
  }

  @Override
  public int hashCode() {
    return (int) KeyHash.getHash(routingKey, row, 0);
  }
}
