/**
 * Subscriptions, scans and version waits. They only read the local copy, so they work alike whether
 * or not this process writes it. See journal/decisions/listeners.md.
 *
 * <pre>
 * agent:      frames -> ChangeFollower -> PartitionFeed (until released) -> SubscriptionWriter
 * subscriber: one ring for each subscription -> ChannelReader -> SubscriptionReader, PartitionScan
 *                      local copy -> CopyScan -> PendingSnapshot --^
 * </pre>
 */
@NullMarked
package io.stategrid.internal.listener;

import org.jspecify.annotations.NullMarked;
