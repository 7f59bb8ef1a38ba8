/** Assembles a member from its components, and runs their duty cycle. */
@NullMarked
package io.stategrid.internal.node;

import org.jspecify.annotations.NullMarked;
