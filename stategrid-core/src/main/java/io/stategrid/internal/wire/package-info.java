/** Message types, and the readers and writers that encode messages. */
@NullMarked
package io.stategrid.internal.wire;

import org.jspecify.annotations.NullMarked;
