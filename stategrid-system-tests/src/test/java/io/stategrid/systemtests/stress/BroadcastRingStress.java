package io.stategrid.systemtests.stress;

import io.stategrid.internal.platform.BroadcastRing;
import io.stategrid.internal.platform.RingReader;
import io.stategrid.internal.platform.RingWriter;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.openjdk.jcstress.annotations.Actor;
import org.openjdk.jcstress.annotations.Expect;
import org.openjdk.jcstress.annotations.JCStressTest;
import org.openjdk.jcstress.annotations.Outcome;
import org.openjdk.jcstress.annotations.State;
import org.openjdk.jcstress.infra.results.II_Result;

/** A reader that races with the overwriting of a record sees it whole or not at all. */
@JCStressTest
@Outcome(id = "[0-3], 0", expect = Expect.ACCEPTABLE, desc = "Every delivered record is whole.")
@Outcome(expect = Expect.FORBIDDEN, desc = "A torn record was delivered.")
@State
public class BroadcastRingStress implements RingReader.RecordHandler {
  /** Holds one record, so each write overwrites the previous one. */
  private static final int CAPACITY = 64;

  private static final int PAYLOAD_LENGTH = 40;

  private final UnsafeBuffer ring =
      new UnsafeBuffer(new byte[BroadcastRing.getBufferLength(CAPACITY)]);
  private final UnsafeBuffer payload = new UnsafeBuffer(new byte[PAYLOAD_LENGTH]);
  private final RingWriter writer = BroadcastRing.createWriter(ring);
  private final RingReader reader = BroadcastRing.createReader(ring);
  private int tornCount;

  @Actor
  public void writeRecords() {
    for (int value = 1; value <= 3; value++) {
      payload.putLong(0, value);
      payload.putLong(PAYLOAD_LENGTH - Long.BYTES, value);
      writer.write(value, value, value, payload, 0, PAYLOAD_LENGTH);
    }
  }

  @Actor
  public void readRecords(II_Result result) {
    for (int attempt = 0; attempt < 3; attempt++) {
      result.r1 += reader.poll(this, CAPACITY);
    }
    result.r2 = tornCount;
  }

  @Override
  public boolean acceptsRecord(int type, long target) {
    return true;
  }

  @Override
  public void onRecord(int type, long source, long target, DirectBuffer buffer, int length) {
    boolean isWhole =
        source == type
            && target == type
            && buffer.getLong(0) == type
            && buffer.getLong(length - Long.BYTES) == type;
    tornCount += isWhole ? 0 : 1;
  }
}
