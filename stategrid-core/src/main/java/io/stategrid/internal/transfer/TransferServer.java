package io.stategrid.internal.transfer;

import io.stategrid.internal.wire.MessageReader;
import org.jspecify.annotations.Nullable;

/** Answers the requests for transfers of one kind. */
@FunctionalInterface
public interface TransferServer {
  /**
   * Returns the records for {@code request}, or null to refuse it. The agent thread calls this.
   *
   * @throws io.stategrid.internal.wire.MalformedMessageException to refuse and report the request
   */
  @Nullable RecordSource openSource(int partitionId, long receiverId, MessageReader request);
}
