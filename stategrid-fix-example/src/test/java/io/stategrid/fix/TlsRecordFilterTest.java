package io.stategrid.fix;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.mina.core.buffer.IoBuffer;
import org.apache.mina.core.service.IoHandlerAdapter;
import org.apache.mina.core.session.DummySession;
import org.apache.mina.core.session.IoSession;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TlsRecordFilterTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 5, 7, 300, 65_536})
  void passesEveryByteAndEndsSliceAtEachRecord(int readLength) {
    ByteBuffer stream = ByteBuffer.allocate(20_000);
    List<Integer> recordEnds = new ArrayList<>();
    for (int length : new int[] {22, 0, 255, 256, 16_640, 1}) {
      stream.put(new byte[] {23, 3, 3}).putShort((short) length);
      for (int index = 0; index < length; index++) {
        stream.put((byte) ~index);
      }
      recordEnds.add(stream.position());
    }
    byte[] bytes = new byte[stream.position()];
    stream.get(0, bytes);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    List<Integer> sliceEnds = new ArrayList<>();
    DummySession session = new DummySession();
    session.getFilterChain().addLast("records", new TlsRecordFilter());
    session.setHandler(
        new IoHandlerAdapter() {
          @Override
          public void messageReceived(IoSession source, Object message) {
            for (IoBuffer slice = (IoBuffer) message; slice.hasRemaining(); ) {
              output.write(slice.get());
            }
            sliceEnds.add(output.size());
          }
        });

    for (int offset = 0; offset < bytes.length; offset += readLength) {
      session
          .getFilterChain()
          .fireMessageReceived(
              IoBuffer.wrap(bytes, offset, Math.min(readLength, bytes.length - offset)));
    }

    assertArrayEquals(bytes, output.toByteArray());
    assertTrue(sliceEnds.containsAll(recordEnds), "recordEnds=" + recordEnds);
  }
}
