/** Runs a member inside the application: its threads, futures, callbacks and blocking calls. */
@NullMarked
package io.stategrid.internal.runtime;

import org.jspecify.annotations.NullMarked;
