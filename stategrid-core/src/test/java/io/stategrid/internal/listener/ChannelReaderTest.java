package io.stategrid.internal.listener;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Subscription;
import io.stategrid.Table;
import io.stategrid.internal.listener.SubscriptionChannel.ScanStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** How a fuzzy scan that has seen version 1000 ends. */
final class ChannelReaderTest {
  record Cell(long value) {}

  private static final long TIMEOUT_NS = 100;
  private static final long SCANNED_VERSION = 1000;

  private final Selection selection =
      new Selection(List.of(Table.of("cells", Cell.class)), OptionalLong.empty());
  private final SubscriptionChannel channel =
      new SubscriptionChannel(selection, List.of(0), Subscription.MIN_BUFFER_SIZE, _ -> {});
  private final FakeView view = new FakeView(1, 0, 0);
  private final List<Long> snapshotVersions = new ArrayList<>();
  private long nowNs;
  private final ChannelReader reader =
      new ChannelReader(
          channel,
          _ -> new CopyScan(() -> view, selection, false),
          () -> nowNs,
          TIMEOUT_NS,
          (_, snapshot, _) -> snapshotVersions.add(snapshot.getVersion()));

  @BeforeEach
  void scanCopy() {
    view.fuzzyVersion = SCANNED_VERSION;
    writeMessage(ChangeRecord.SNAPSHOT_TYPE, 1);
    pollAllMessages();
    assertEquals(SCANNED_VERSION, channel.awaitedVersion);
    assertEquals(ScanStatus.PENDING, channel.scanStatus);
  }

  @Test
  void completesAtTheAwaitedVersionEvenIfThePollIsLate() {
    for (long version = 2; version < SCANNED_VERSION; version++) {
      writeMessage(ChangeRecord.CHANGE_TYPE, version);
    }
    writeMessage(ChangeRecord.PROGRESS_TYPE, SCANNED_VERSION + 1);
    nowNs += 2 * TIMEOUT_NS;
    pollAllMessages();
    assertEquals(List.of(SCANNED_VERSION + 1), snapshotVersions);
    assertEquals(ScanStatus.SUCCEEDED, channel.scanStatus);
  }

  @Test
  void failsAfterTheTimeoutIfTheFeedStaysBehind() {
    writeMessage(ChangeRecord.CHANGE_TYPE, SCANNED_VERSION - 1);
    nowNs += 2 * TIMEOUT_NS;
    assertFailure();
  }

  @Test
  void failsAtAnOverflow() {
    writeMessage(ChangeRecord.OVERFLOW_TYPE, SCANNED_VERSION);
    assertFailure();
  }

  private void assertFailure() {
    pollAllMessages();
    assertEquals(List.of(), snapshotVersions);
    assertEquals(ScanStatus.FAILED, channel.scanStatus);
  }

  private void pollAllMessages() {
    while (channel.ring.size() > 0) {
      reader.poll();
    }
  }

  private void writeMessage(int type, long version) {
    UnsafeBuffer message = new UnsafeBuffer(new byte[ChangeRecord.HEADER_LENGTH]);
    message.putLong(ChangeRecord.VERSION_OFFSET, version);
    assertTrue(channel.writeMessage(type, message, ChangeRecord.HEADER_LENGTH));
  }
}
