/** Carries a fatal error from any thread of a member to the threads that stop the member. */
@NullMarked
package io.stategrid.internal.failure;

import org.jspecify.annotations.NullMarked;
