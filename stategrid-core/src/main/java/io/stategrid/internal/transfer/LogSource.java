package io.stategrid.internal.transfer;

import io.stategrid.internal.log.ConflictingTail;
import io.stategrid.internal.log.LogTail;
import io.stategrid.internal.protocol.TableFilter;
import io.stategrid.internal.storage.SnapshotCursor;

/** A replica, as the {@link FetchServer} sees it. */
public interface LogSource {
  /** Returns the last index that a fetch in {@code epoch} may get, or -1 to refuse the fetch. */
  long getFetchLimit(int epoch, boolean isForCopy);

  /** Returns the log tail. It is a new object whenever the replica's content is replaced. */
  LogTail getLog();

  /** Starts a snapshot. That of a copy has only {@code tables}, and no caller table. */
  SnapshotCursor openSnapshot(boolean isForCopy, TableFilter tables);

  /** Starts a snapshot of the caller table and the rows of {@code tail}. */
  SnapshotCursor openPatch(ConflictingTail tail);

  /** Called for each new chunk of a snapshot for {@code memberId}. */
  default void onChunkWritten(long memberId) {}
}
