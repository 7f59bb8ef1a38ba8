/** Assembles a member from its components, and runs it on a thread inside the application. */
@NullMarked
package io.stategrid.internal.node;

import org.jspecify.annotations.NullMarked;
