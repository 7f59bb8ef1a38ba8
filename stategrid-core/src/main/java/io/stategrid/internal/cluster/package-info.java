/** Membership, the partition table, and the coordinator that changes both. */
@NullMarked
package io.stategrid.internal.cluster;

import org.jspecify.annotations.NullMarked;
