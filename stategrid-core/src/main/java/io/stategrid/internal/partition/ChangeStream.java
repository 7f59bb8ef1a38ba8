package io.stategrid.internal.partition;

import io.stategrid.internal.partition.ResultSender.Route;
import io.stategrid.internal.protocol.MemberContext;
import java.util.ArrayList;
import java.util.List;

/**
 * Decides when the committed entries of this member's primaries are released, and which hosts get
 * them. Every tick broadcasts them with new closed timestamps. Between ticks they are released at
 * once, unless the closed timestamps are so far ahead that the next tick's frame arrives in time. A
 * result always follows the frame that holds its entry, on the same path, so the caller's next read
 * finds that entry in its copy.
 */
final class ChangeStream {
  /** For more callers, one broadcast costs less than repeating their entries in the next tick. */
  private static final int MAX_EARLY_CALLER_COUNT = 2;

  private final MemberContext context;
  private final FramePublisher publisher;
  private final ResultSender results;
  private final List<Primary> releasedPrimaries = new ArrayList<>();

  ChangeStream(PartitionServices services) {
    context = services.context();
    publisher = services.publisher();
    results = services.resultSender();
  }

  /** Broadcasts the frame of a tick. */
  void publishTick(Partition[] partitions, long releaseDelayNs) {
    publisher.beginFrame(true);
    for (Partition partition : partitions) {
      Primary primary = partition.getOpenPrimary();
      if (primary != null) {
        primary.releaseCommittedEntries();
        if (primary.closeTimestamp(releaseDelayNs) || primary.hasUnsentEntries()) {
          primary.broadcastSection();
        }
      }
    }
    publisher.endFrame();
    // A release time that lies over a tick ahead leaves the results time to wait for each poll.
    boolean hasSlack = releaseDelayNs > 2 * context.getTickIntervalNs();
    results.flush(hasSlack ? Route.RELAYS_DEFERRED : Route.RELAYS);
  }

  /** Publishes the entries that would otherwise be late for their release time. */
  void publishEarly(List<Partition> partitions, long nextTickNs) {
    long tickArrivalNs = nextTickNs + context.getTransport().getRoundTripNs();
    releasedPrimaries.clear();
    for (int index = 0; index < partitions.size(); index++) {
      Primary primary = partitions.get(index).getOpenPrimary();
      if (primary != null
          && primary.getClosedTimestampNs() < tickArrivalNs
          && primary.releaseCommittedEntries()) {
        releasedPrimaries.add(primary);
      }
    }
    if (releasedPrimaries.isEmpty()) {
      results.flush(Route.RELAYS);
    } else if (results.getRecipientCount() <= MAX_EARLY_CALLER_COUNT) {
      sendToCallers();
    } else {
      broadcastEntries();
    }
  }

  private void sendToCallers() {
    for (int recipient = 0; recipient < results.getRecipientCount(); recipient++) {
      publisher.beginFrameToRelay(results.getRecipientId(recipient));
      for (int index = 0; index < releasedPrimaries.size(); index++) {
        releasedPrimaries.get(index).writeSection();
      }
      publisher.endFrame();
    }
    results.flush(Route.REMOTE_RELAY);
  }

  private void broadcastEntries() {
    publisher.beginFrame(false);
    for (int index = 0; index < releasedPrimaries.size(); index++) {
      releasedPrimaries.get(index).broadcastSection();
    }
    publisher.endFrame();
    results.flush(Route.RELAYS);
  }
}
