/** Change streams and local copies: publication, the freshness proof, and the release delay. */
@NullMarked
package io.stategrid.internal.stream;

import org.jspecify.annotations.NullMarked;
