package io.stategrid.acceptance.harness;

/** An operator's action that must cost no acknowledged update, and start no second history. */
public enum OperatorMistake {
  /**
   * Restores one host from a copy of a clean stop, and starts it first, together with a host that
   * has missed the later updates.
   */
  RESTORE_STOPPED_COPY,
  /** Restores one host from a copy that was taken under load, while the other hosts run. */
  RESTORE_LIVE_COPY,
  /** The same after a kill of every process. It may need {@code accept-loss}. */
  RESTORE_LIVE_COPY_AFTER_KILL,
  /** Restarts one host at new addresses. */
  MOVE_HOST,
  /** The same after a kill or a stop of the whole cluster. */
  MOVE_HOST_DURING_RESTART,
  /** The same after all members close, which can leave 2 voters. */
  MOVE_HOST_AFTER_CLOSE,
  /** Restarts every host at new addresses, which needs {@code accept-loss}. */
  MOVE_CLUSTER,
  /** Starts a member on a copy of a running member's directory, and may restart the original. */
  START_COPY,
  /** Starts a second cluster on copies, with its own seeds, and accepts its loss. */
  START_TEST_CLUSTER,
  /** Deletes every lock file, and starts a second process on each running member's directory. */
  SHARE_DIRECTORIES,
  /** Restarts all seeds with empty directories, and repeats {@code init}, which must refuse. */
  REPEAT_INIT,
  /** Deletes the directories of a running host, and later kills it or every process. */
  DELETE_DIRECTORY,
  /** Kills every process, or closes one host after another, and erases one host's disk. */
  LOSE_DISK
}
