/** Parses setting values, checks the JVM options, and holds a member's capacities. */
@NullMarked
package io.stategrid.internal.config;

import org.jspecify.annotations.NullMarked;
