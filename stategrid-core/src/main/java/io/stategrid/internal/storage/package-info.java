/**
 * A member's data directory: its identity, its cluster register and one log for all its replicas.
 *
 * <p>The agent thread only copies records into a staging ring in shared memory. Every call that can
 * wait for the disk runs in a {@link io.stategrid.internal.storage.DiskTask}.
 */
@NullMarked
package io.stategrid.internal.storage;

import org.jspecify.annotations.NullMarked;
