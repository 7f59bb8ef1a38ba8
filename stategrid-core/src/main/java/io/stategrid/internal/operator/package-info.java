/** Operations that a process performs on a cluster without joining it. They block the caller. */
@NullMarked
package io.stategrid.internal.operator;

import org.jspecify.annotations.NullMarked;
