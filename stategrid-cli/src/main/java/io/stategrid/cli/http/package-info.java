/** The read-only HTTP server of a member. */
@NullMarked
package io.stategrid.cli.http;

import org.jspecify.annotations.NullMarked;
