package io.stategrid.internal.transport;

import java.net.InetSocketAddress;

/**
 * A member as the transport sees it.
 *
 * @param memberId the member's id; never 0
 * @param hostInstanceId equal for the processes that share rings and a clock
 * @param address the advertised address of the member's socket
 * @param isUp false while the member is suspected; it still receives all its traffic
 * @param mayForward false for an operator's command, which is short-lived and may be distant
 */
public record Peer(
    long memberId,
    long hostInstanceId,
    InetSocketAddress address,
    boolean isUp,
    boolean mayForward) {
  /** The start of the host name under which an operator's command joins. */
  public static final String COMMAND_HOST_NAME_PREFIX = "operator-";
}
