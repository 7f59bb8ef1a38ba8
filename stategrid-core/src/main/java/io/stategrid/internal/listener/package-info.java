/**
 * Change subscriptions and version waits, on top of the local copies. See
 * journal/decisions/listeners.md.
 *
 * <pre>
 * agent:      PartitionCopy -> PartitionFeed (until released) -> SubscriptionWriter
 * subscriber:                        one ring for each subscription -> SubscriptionReader
 * </pre>
 */
@NullMarked
package io.stategrid.internal.listener;

import org.jspecify.annotations.NullMarked;
