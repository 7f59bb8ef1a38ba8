/** Change streams: frames, their publication and repair, and the release delay. */
@NullMarked
package io.stategrid.internal.stream;

import org.jspecify.annotations.NullMarked;
